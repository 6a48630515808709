package restoring_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/storage/block"
)

// wages is an atomic batch from Mars's second account.
func wages(key string, amount entry.Amount, payees ...entry.Account) *ledger.Batch {
	b := &ledger.Batch{Atomic: true, Key: key}
	for _, to := range payees {
		b.Requests = append(b.Requests, ledger.Request{From: Account(Mars, 2), To: to, Amount: amount})
	}
	return b
}

// closeAll has a restored Mars learn a closing that keeps only the opening balances.
func closeAll(o *Outpost, life entry.Incarnation, remade entry.Number) {
	decided := closingOfAll(o, life)
	decided.Cuts[Mars].Remade = remade
	Must(o.T, o.Control(ledger.Control{Move: &closing.Move{Learn: decided}}))
	o.Tick(time.Second)
}

func closingOfAll(o *Outpost, life entry.Incarnation) *closing.Closing {
	floor := entry.Stamp(o.Clock)
	decided := &closing.Closing{ID: 2, Needs: make([]closing.Prefix, 3), Shown: floor}
	for s := range entry.Outpost(3) {
		decided.Cuts = append(decided.Cuts, closing.Cut{Stream: s, Count: AccountsEach, Opens: life, Floor: floor})
	}
	return decided
}

// marks spells Mars's stream after its openings: p for a payment and c for a cover, in capitals if its batch goes on.
func marks(o *Outpost) (text string) {
	for n := entry.Number(AccountsEach + 1); n <= o.Count(Mars); n++ {
		row := o.Row(Mars, n)
		letter := row.Kind.String()[0]
		if row.Extras.More() {
			letter -= 'a' - 'A'
		}
		text += string(letter)
	}
	return text
}

// Earth pays Mars and opens an account, and both are lost.
func TestATailIsMadeAgainInWholeBatches(t *testing.T) {
	old, opened := Account(Earth, 1), Account(Earth, 77)
	for want, batches := range map[string][]*ledger.Batch{
		"PpPPp": {wages("a", 1, old, old), wages("b", 1, old, old, old)},
		"Pp":    {wages("a", 1, old, old), wages("b", 1, old, old, opened)},
		"PCPCp": {wages("a", OpeningBalance*2/3, old, old, old)},
	} {
		t.Run(want, func(t *testing.T) {
			all := NewFoundedOutposts(t)
			e, o := all[Earth], all[Mars]
			e.Pay(old, Account(Mars, 2), OpeningBalance)
			e.Request(ledger.Request{Kind: entry.Open, To: opened, Memo: "New", Key: e.NewKey()})
			Converge(all)
			o.Commit(ledger.TailMark(), nil)
			for _, b := range batches {
				Want(t, "the batch", o.Receipt(b).Batch.Outcome, ledger.Accepted)
			}
			rows := o.Count(Mars) - AccountsEach
			Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
			o.UntilSnapshot()
			o.Crash()
			closeAll(o, 7, rows)
			Want(t, "the stream", marks(o), want)
		})
	}
}

// The other replicas committed another batch in the tail's place, of which a peer holds only the first row.
func TestATailThatPartOfABatchContradictedIsNotMadeAgain(t *testing.T) {
	o, others := NewFoundedOutposts(t)[Mars], NewFoundedOutposts(t)[Mars]
	others.Receipt(wages("committed", 5, Account(Earth, 1), Account(Earth, 2)))
	others.Tick(time.Second)
	first, err := others.Summary().View.Piece(Mars, AccountsEach+1, AccountsEach+1, true)
	Must(t, err)
	o.Commit(ledger.TailMark(), nil)
	o.Pay(Account(Mars, 1), Account(Earth, 1), 9)
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	o.Step(ledger.Step{Pieces: []block.Piece{first}})
	Want(t, "what the closer is told of the tail", o.Summary().Answer.Tail.Last, 0)
	closeAll(o, 7, 0)
	Want(t, "the stream", marks(o), "")
}

// No clock dates a cover, so it doesn't show that the doubt before it had ended.
func TestAFeedHasAPaymentInDoubtThatACoverFollows(t *testing.T) {
	o := NewFoundedOutposts(t)[Mars]
	began := o.Clock
	p, err := ledger.Prepare(wages("a", 1, Account(Mars, 1)), Mars)
	Must(t, err)
	p.Done = func() { Must(t, p.Err) }
	o.Commit(ledger.WithDoubt(ledger.Proposals{p}.Command(o.Writes, o.Clock), true), ledger.Proposals{p})
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))

	covered := began.Add(time.Hour)
	decided := &closing.Closing{ID: 2, Needs: make([]closing.Prefix, 3), Shown: entry.Stamp(began)}
	decided.Cuts = []closing.Cut{{Stream: Mars, Count: o.Count(Mars), Opens: 7, Covers: 1, OpensAfter: entry.Stamp(covered) - 1, Floor: entry.Stamp(covered)}}
	cover := entry.Entry{Kind: entry.Cover, Stamp: entry.Stamp(covered), AcceptedAt: covered, To: Account(Mars, 3), Amount: 1, Memo: entry.CoverMemo}
	Must(t, o.Control(ledger.Control{Move: &closing.Move{Learn: decided, Covers: []entry.Entry{cover}}}))
	o.Tick(48 * time.Hour)
	Want(t, "the stream", marks(o), "pc")

	for after, want := range map[time.Duration]int{47 * time.Hour: 1, 49 * time.Hour: 0} {
		cursor, err := o.FeedCursor(ledger.Bound{Accepted: began.Add(after)})
		Must(t, err)
		page, err := o.Feed(Account(Mars, 1), cursor, 10)
		Must(t, err)
		Want(t, "the feed's rows", len(page.Rows), want)
	}
}
