package detailing_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/finding"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/request"
)

func seesAll(*ledger.Row) bool { return true }

func reference(name string) finding.Reference {
	r, _ := finding.Parse(invoice(name).EndToEndID)
	return r
}

// listed gives each row's number and the state of its details.
func listed(page ledger.Page) (list string) {
	for _, row := range page.Rows {
		list += fmt.Sprint(row.Number, " ", row.DetailsState, ";")
	}
	return list
}

func TestAReturnThatOvertookItsPaymentsDetailsHasThem(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars := all[Earth], all[Mars]
	paid := pay(earth, payee, "a")
	Converge(all)
	why, _ := entry.ParseReturnReason("FRAD")
	back := mars.Request(ledger.Request{Kind: request.Return, From: payee, To: payer, Of: &entry.ID{Stream: Earth, Number: paid}, Why: why}).Number
	Converge(all)
	shown := func(o *Outpost, mayRead bool) ledger.Row {
		rows := []ledger.Row{o.Detailed(Mars, back)}
		Must(t, o.BorrowDetails(rows, func(*ledger.Row) bool { return mayRead }))
		return rows[0]
	}
	Want(t, "where it was made", shown(mars, true).DetailsState, entry.DetailsPending)
	Want(t, "at the payer's home", shown(earth, true).Details, *invoice("a"))
	Want(t, "to a stranger", shown(earth, false).Details, entry.Details{})
	mars.HearDetails(earth)
	earth.UntilSnapshot()
	earth.Crash()
	for _, o := range []*Outpost{earth, mars} {
		Want(t, "once they have come", shown(o, true).Details, *invoice("a"))
		page, err := o.FindReference(reference("a"), ledger.Period{}, seesAll, nil)
		Must(t, err)
		Want(t, "what a search finds", listed(page), fmt.Sprintf("%d present;%d present;", back, paid))
	}
}

func between(t *testing.T, o *Outpost, name string, from, to entry.Account) string {
	t.Helper()
	page, whole, err := o.FindBetween(reference(name), from, to, ledger.Period{}, seesAll, nil)
	Must(t, err)
	Want(t, "whether one page has it all", whole && page.Next == nil, true)
	return listed(page)
}

func TestASearchBetweenTwoAccountsListsJustTheirCreditsThatLackDetails(t *testing.T) {
	all := NewFoundedOutposts(t)
	earth, mars, other := all[Earth], all[Mars], Account(Mars, 2)
	first := pay(earth, payee, "a")
	Converge(all)
	mars.HearDetails(earth)
	backup := backUp(earth)
	unseen := pay(earth, other, "b")
	Converge(all)
	check := func(state string) {
		t.Helper()
		Want(t, "a reference that one credit has", between(t, mars, "a", payer, payee), fmt.Sprint(first, " present;"))
		Want(t, "one that none has", between(t, mars, "b", payer, payee), "")
		Want(t, "the other payee's", between(t, mars, "a", payer, other), fmt.Sprint(unseen, " ", state, ";"))
		Want(t, "another payer's", between(t, mars, "a", Account(Earth, 2), other), "")
	}
	check("pending")
	all[Earth] = backup
	beginRestore(backup, mars, unseen)
	endRestore(all, backup)
	mars.HearDetails(backup)
	check("lost")
}

func TestASearchBetweenTwoAccountsPassesOverOthersWithTheReference(t *testing.T) {
	earth := NewFoundedOutposts(t)[Earth]
	wanted := pay(earth, Account(Earth, 2), "wages")
	earth.Request(ledger.Request{Kind: entry.Deposit, To: payer, Amount: 20_000})
	for range 2 {
		b := new(ledger.Batch)
		for range ledger.MaxBatch {
			b.Requests = append(b.Requests, ledger.Request{From: payer, To: payee, Amount: 1, Key: earth.NewKey(), Details: invoice("wages")})
		}
		earth.Submit(b)
	}
	earth.Tick(time.Second)
	Want(t, "the payment", between(t, earth, "wages", payer, Account(Earth, 2)), fmt.Sprint(wanted, " present;"))
}
