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
	"meridian.example/meridian/internal/ledger/roster"
)

func inFormat5(all ...*Outpost) []*Outpost {
	for _, o := range all {
		o.Founded, o.Writes = ledger.Format5, ledger.Format5
	}
	for i, o := range all {
		all[i] = o.Anew()
	}
	return all
}

// upgrade raises an outpost's format just after a snapshot, and restarts it on each side of the next.
func upgrade(o *Outpost) {
	o.UntilSnapshot()
	o.Crash()
	o.Writes = ledger.Format6
	o.Tick(0)
	o.Crash()
	o.UntilSnapshot()
	o.Crash()
}

func TestFormat6MendsWhatFormat5LostWithMemos(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			all := eventfulNetwork(t, rand.New(rand.NewPCG(seed, 5)))
			want, old := stateOf(all[Mars]), inFormat5(all[Mars])[0]
			Must(t, old.Hooks().ComeBack(all[Mars].Entries(AccountsEach+1)))
			old.Step(all[[]entry.Outpost{Earth, Ceres}[seed%2]].Entries(1)) // the other holds finality back, or it would fork
			Want(t, "the events in format 5", len(old.Summary().Roster.Events), 0)
			Want(t, "what is owed in format 5", old.Summary().Owed, 900)
			upgrade(old)
			old.Hear(all...)
			wantState(old, want)
			Want(t, "the fork", old.Summary().Fork, "")
		})
	}
}

func TestARefusalForALostNameStaysARefusal(t *testing.T) {
	all := inFormat5(NewOutposts(t)...)
	earth, mars, name := all[Earth], all[Mars], strings.Repeat("Я", 50)
	earth.Request(ledger.Request{Kind: entry.Rename, From: Account(Earth, 1), Memo: name})
	Converge(all)
	Want(t, "the name in format 5", mars.BalanceOf(Account(Earth, 1)).Name, "")
	payment := ledger.Request{From: Account(Mars, 1), To: Account(Earth, 1), Amount: 1, PayeeName: name, Key: "first"}
	Want(t, "the answer in format 5", mars.Request(payment).Reason, ledger.PayeeNameMismatch)
	mars.Crash()
	upgrade(mars)
	Want(t, "the answer to the same key", mars.Request(payment).Reason, ledger.PayeeNameMismatch)
	Want(t, "the name", mars.BalanceOf(payment.To).Name, name)
	payment.Key = "second"
	Want(t, "the answer to a new key", mars.Request(payment).Reason, 0)
}

// missJoin gives a network in format 5, in which Mars and Ceres hold the newcomer's join and have not read it.
func missJoin(t *testing.T) (all []*Outpost, newcomer *Outpost) {
	all = Seat(inFormat5(NewOutposts(t)...), longestOutpostName)
	newcomer = all[3]
	upgrade(newcomer)
	all[Earth].LetJoin(newcomer)
	settleDown(all)
	Want(t, "who is vacant at Mars", all[Mars].Summary().Roster.Vacant, 1<<newcomer.Self)
	return all, newcomer
}

// admit welcomes a newcomer as its registrar would, once some members report its join, and has it make an entry at once.
func admit(all []*Outpost, newcomer *Outpost, members ...*Outpost) ledger.Row {
	for _, o := range members {
		for hours := 0; o.Summary().Answer.Roster.Vacant.Has(newcomer.Self); hours++ {
			Want(o.T, "whether the join is reported in time", hours < 100, true)
			newcomer.Tick(time.Hour)
			Converge(all)
		}
	}
	newcomer.Welcome()
	settleDown(all)
	number := newcomer.Request(ledger.Request{Kind: entry.Open, To: Account(newcomer.Self, 1), Memo: "Vesta Mine"}).Number
	settleDown(all)
	return newcomer.Row(newcomer.Self, number)
}

func TestANewcomerStampsAboveAllThatWasMadeFinalWithoutIt(t *testing.T) {
	for name, stampAhead := range map[string]func(now entry.Time) ledger.Control{
		"with leads": func(entry.Time) ledger.Control { return ledger.Control{Lead: new(30 * time.Minute)} },
		"with planned conjunctions": func(now entry.Time) ledger.Control {
			return ledger.Control{Plan: &ledger.Plan{PromiseAt: now, Start: now, End: now.Add(Day), Until: now.Add(Day)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			all, newcomer := missJoin(t)
			mars := all[Mars]
			Must(t, mars.Control(stampAhead(mars.Clock)))
			mars.Tick(time.Second)
			paid := mars.Pay(Account(Mars, 1), Account(Earth, 1), 1).Number
			settleDown(all)
			for _, o := range []*Outpost{all[Earth], all[Ceres]} {
				Must(t, o.Control(stampAhead(o.Clock)))
			}
			settleDown(all)
			ahead := mars.Row(Mars, paid)
			Want(t, "the payment's state", ahead.State, ledger.StateFinal)
			for _, o := range all[:3] {
				upgrade(o)
			}
			settleDown(all)
			Want(t, "whether it is ahead of the newcomer", ahead.Stamp > newcomer.Summary().Watermark.Time, true)
			Want(t, "whether the newcomer stamps above it", admit(all, newcomer, all[:3]...).Stamp > ahead.Stamp, true)
			for _, o := range all {
				Want(t, "the fork", o.Summary().Fork, "")
				Want(t, "the history", o.Summary().Final.Hash(), newcomer.Summary().Final.Hash())
			}
		})
	}
}

func TestANewcomerStampsAboveALeaverThatMissedItsJoin(t *testing.T) {
	all, newcomer := missJoin(t)
	ceres := all[Ceres]
	upgrade(all[Earth])
	upgrade(all[Mars])
	for _, o := range all[:3] {
		Must(t, o.Control(ledger.Control{Lead: new(30 * time.Minute)}))
	}
	for _, c := range []roster.Command{{Leave: Account(Earth, 1)}, {WindUp: true}} {
		Must(t, ceres.Control(ledger.Control{Roster: &c}))
		settleDown(all)
	}
	Want(t, "who is gone at Ceres", ceres.Summary().Answer.Roster.Gone, 1<<Ceres)
	Want(t, "whether the newcomer stamps above its history", admit(all, newcomer, all[:2]...).Stamp > ceres.Summary().Final.Stamp, true)
}

func TestAnOutpostThatLacksAMembersEntriesSaysSoAndARestoreTakesThemIn(t *testing.T) {
	all, newcomer := missJoin(t)
	mars := all[Mars]
	admit(all, newcomer) // as if Mars had joined later
	sound := mars.Summary().Final.Position
	paid := mars.Pay(Account(Mars, 1), Account(Earth, 1), 1).Number
	settleDown(all)
	upgrade(mars)
	settleDown(all)
	Want(t, "whether the fork is explained", strings.Contains(mars.Summary().Fork, "restore mars from its own data"), true)
	Want(t, "the final position", mars.Summary().Final.Position, sound+1)
	Must(t, mars.Control(ledger.Control{Restore: &ledger.Restore{Life: 2}}))
	mars.Tick(time.Second)
	Want(t, "the final position in the restore", mars.Summary().Final.Position, sound)
	Want(t, "its own entries", mars.Summary().View.Count(Mars), paid)
}
