package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/storage/block"
)

const longestOutpostName = "vesta-mining-and-smelting-works2"

func settleDown(all []*Outpost) {
	for range 4 {
		Converge(all)
	}
}

// anyText is often as long as a memo or a name may be, and never empty.
func anyText(chance *rand.Rand) string {
	runes := []int{0, 10, entry.MaxMemoRunes - 3, entry.MaxMemoRunes - 3}[chance.IntN(4)]
	return strings.Repeat("𠮷", runes) + fmt.Sprintf("%03d", chance.IntN(1000))
}

// cover gives an outpost's first account the cover that a restore would have.
func cover(o *Outpost, amount entry.Amount) {
	streams := o.Held()
	streams[o.Self] = append(streams[o.Self], entry.Entry{Stamp: entry.Stamp(o.Clock), AcceptedAt: o.Clock, Kind: entry.Cover, To: Account(o.Self, 1), Amount: amount, Memo: entry.CoverMemo})
	Must(o.T, o.Hooks().Load(streams, o.Summary().Final.Position))
}

// doAnything makes a few requests of random kinds. Some are refused.
func doAnything(o *Outpost, chance *rand.Rand) {
	own, other := Account(o.Self, 1+chance.Uint32N(AccountsEach)), Account(entry.Outpost(chance.IntN(3)), 1+chance.Uint32N(2))
	ask := func(r ledger.Request) *entry.ID {
		if r.Memo == "" {
			r.Memo = anyText(chance)
		}
		return &entry.ID{Stream: o.Self, Number: o.Request(r).Number}
	}
	switch chance.IntN(12) {
	case 0:
		opened := o.Request(ledger.Request{Kind: entry.Open, To: Account(o.Self, 0), Amount: 50, Memo: anyText(chance)}).Account
		if opened.Number() > AccountsEach {
			ask(ledger.Request{Kind: entry.Close, From: opened, To: other})
		}
	case 1:
		ask(ledger.Request{Kind: entry.Deposit, To: own, Amount: 20})
		ask(ledger.Request{Kind: entry.Withdrawal, From: own, Amount: 3})
		ask(ledger.Request{Kind: entry.Withdrawal, From: own, Amount: 1, Memo: entry.SettlementMemo})
	case 2:
		ask(ledger.Request{Kind: entry.Freeze, From: own})
		ask(ledger.Request{Kind: entry.Unfreeze, From: own})
	case 3:
		Must(o.T, o.Control(ledger.Control{Credit: []string{entry.OnArrival, entry.OnceFinal}[chance.IntN(2)]}))
	case 4, 5:
		hold := ask(ledger.Request{Kind: entry.Hold, From: own, To: other, Amount: 5, Release: ledger.ReleaseAfter(Day)})
		if ending := chance.IntN(3); ending < 2 {
			ask(ledger.Request{Kind: []entry.Kind{entry.Void, request.Capture}[ending], From: own, To: other, Amount: entry.Amount(ending), Of: hold})
		}
	case 6:
		ask(ledger.Request{Kind: entry.Rename, From: own})
	case 7:
		ask(ledger.Request{Kind: entry.Limit, From: own, Amount: 500})
	case 8:
		ask(ledger.Request{Kind: entry.Limit, From: own, Memo: entry.NoLimit})
	case 9:
		ask(ledger.Request{From: own, To: other, Amount: 2, Release: ledger.ReleaseAfter(time.Minute)})
	case 10:
		shop := Account(o.Self, 1)
		ask(ledger.Request{Kind: request.Refund, From: shop, To: own, Amount: 1, Of: ask(ledger.Request{From: own, To: shop, Amount: 2})})
	default:
		ask(ledger.Request{From: own, To: other, Amount: 1})
	}
}

func askForMoney(o *Outpost) {
	sender, payer := Account(o.Self, 1), Account(o.Self, 2)
	o.Request(ledger.Request{Kind: entry.Ask, From: sender, To: Account((o.Self+1)%3, 2), Amount: 1, Release: ledger.ReleaseAfter(Day)})
	id := o.Request(ledger.Request{Kind: entry.Ask, From: sender, To: payer, Amount: 1, Release: ledger.ReleaseAfter(Day)}).ID(o.Self)
	o.Request(ledger.Request{Kind: entry.Decline, From: payer, To: sender, Of: &id})
}

func keepBooks(o *Outpost) {
	o.Charter("1-2")
	Must(o.T, o.Control(ledger.Control{CloseDay: &ledger.DayClose{Day: 1}}))
}

// eventfulNetwork has had every kind of entry, a join and a leave, and has come to rest. newer makes the kinds that format 5 lacks.
func eventfulNetwork(t *testing.T, chance *rand.Rand, newer ...func(*Outpost)) []*Outpost {
	all := NewFoundedOutposts(t)
	cover(all[Mars], 900)
	work := func() {
		for range 2 {
			for _, o := range all {
				for range 20 {
					doAnything(o, chance)
				}
				o.Tick(2 * time.Minute)
			}
			Converge(all)
		}
	}
	for _, o := range all {
		for _, do := range newer {
			do(o)
		}
	}
	work()
	all = Seat(all, longestOutpostName)
	all[Earth].LetJoin(all[3])
	settleDown(all)
	all[3].Welcome()
	settleDown(all)
	work()
	Must(t, all[Ceres].Control(ledger.Control{Roster: &roster.Command{Leave: Account(Earth, 1)}}))
	settleDown(all)
	Must(t, all[Ceres].Control(ledger.Control{Roster: &roster.Command{WindUp: true}}))
	settleDown(all)
	settleDown(all)
	return all
}

// cutAtRandom gives an outpost's stream in pieces of any length and order, some of which overlap.
func cutAtRandom(o *Outpost, chance *rand.Rand) (pieces []block.Piece) {
	view, longest := o.Summary().View, []uint64{3, 30, block.Size}[chance.IntN(3)]
	for first := entry.Number(1); first <= view.Count(o.Self); {
		piece, err := view.Piece(o.Self, first-entry.Number(chance.Uint64N(min(uint64(first), 3))), first+entry.Number(chance.Uint64N(longest)), false)
		Must(o.T, err)
		pieces, first = append(pieces, piece), piece.Last()+1
	}
	return pieces
}

// deliver hands pieces over in a random order, a few at a time.
func deliver(pieces []block.Piece, chance *rand.Rand, take func(ledger.Step)) {
	chance.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	for len(pieces) > 0 {
		n := 1 + chance.IntN(len(pieces))
		take(ledger.Step{Pieces: pieces[:n]})
		pieces = pieces[n:]
	}
}

// stateOf lists what must follow from the streams alone.
func stateOf(o *Outpost) (lines []string) {
	s := o.Summary()
	hash, _, err := o.HashAt(s.Final.Position)
	Must(o.T, err)
	lines = append(lines, fmt.Sprintf("roster %+v %+v", s.Roster.Standing, s.Roster.Events), fmt.Sprint("owed ", s.Owed), fmt.Sprint("hash ", s.Final.Position, hash))
	banks, err := o.BankSettlement(ledger.Period{})
	Must(o.T, err)
	lines = append(lines, fmt.Sprintf("banks %+v", banks))
	for _, row := range o.Rows(ledger.Period{}) {
		if row.Kind == entry.Open {
			lines = append(lines, fmt.Sprintf("account %d: %+v", row.To, o.BalanceOf(row.To)))
		}
	}
	return lines
}

func wantState(o *Outpost, want []string) {
	o.T.Helper()
	got := stateOf(o)
	for i := range min(len(got), len(want)) {
		Want(o.T, fmt.Sprint("at outpost ", o.Self), got[i], want[i])
	}
	Want(o.T, "the lines of state", len(got), len(want))
}

func TestStateDoesNotDependOnHowStreamsWereCut(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			chance := rand.New(rand.NewPCG(seed, 64))
			all := eventfulNetwork(t, chance, keepBooks, askForMoney)
			kinds := map[entry.Kind]bool{}
			for _, row := range all[Earth].Rows(ledger.Period{}) {
				kinds[row.Kind] = true
			}
			for kind := entry.Kind(0); kind.Valid(); kind++ {
				Want(t, "whether the history has the kind "+kind.String(), kinds[kind], true)
			}
			Want(t, "who has left", all[Earth].Summary().Roster.Left, 1<<Ceres)
			for _, home := range []entry.Outpost{Earth, Mars, Earth, Mars} {
				again := all[home].Anew()
				deliver(cutAtRandom(all[home], chance), chance, func(s ledger.Step) { Must(t, again.Hooks().ComeBack(s)) })
				for range 2 { // the newcomer's pieces are sent again if they came before its join
					var pieces []block.Piece
					for _, o := range all {
						pieces = append(pieces, cutAtRandom(o, chance)...)
					}
					deliver(pieces, chance, again.Step)
				}
				for _, o := range all {
					again.Step(o.Watermark())
				}
				wantState(again, stateOf(all[home]))
			}
		})
	}
}
