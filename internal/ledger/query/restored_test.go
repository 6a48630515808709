package query_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func TestAStatementEndsAtARestore(t *testing.T) {
	for kept := range entry.Number(3) { // with two, only the first page loses a payment
		o := NewOutposts(t)[Mars]
		payAmounts(o, 5, 6, 7)
		page, err := o.Statement(Account(Mars, 2), ledger.Period{}, nil, 1)
		Must(t, err)
		Want(t, "the first page", amountsOf(page.Rows), "[7]")
		o.CutMars(AccountsEach+kept, 0xa)
		payAmounts(o, 16)
		page, err = o.Statement(Account(Mars, 2), ledger.Period{}, page.Next, 10)
		Want(t, "whether the next page is refused", errors.Is(err, ledger.ErrRestored), true)
		Want(t, "its entries", len(page.Rows), 0)
	}
}

func TestASearchEndsAtARestoreThatCutsIt(t *testing.T) {
	for lost, want := range []error{nil, ledger.ErrRestored} {
		o := NewOutposts(t)[Mars]
		payAmounts(o, 5, 5, 5)
		q := ledger.Search{Stream: Mars, Sees: func(entry.Account) bool { return true }}
		q.Like(Account(Mars, 1), Account(Mars, 2), 5)
		page, err := o.FindPayments(q, nil, 1)
		Must(t, err)
		o.CutMars(entry.Number(AccountsEach+3-lost), 0xa)
		_, err = o.FindPayments(q, page.Next, 10)
		Want(t, "the next page's error", err, want)
	}
}

func TestAFeedForgetsTheReleasesThatARestoreTookBack(t *testing.T) {
	for _, pages := range []int{1, 100} { // after one, the cursor is among the releases
		all, shop := NewFoundedOutposts(t), Account(Mars, 1)
		mars := all[Mars]
		first, second := payDated(mars, shop, 2*time.Hour), payDated(mars, shop, 2*time.Hour)
		Converge(all)
		f := newTill(mars, ledger.Bound{})
		backup := mars.Anew()
		for _, command := range mars.Log {
			backup.Commit(command, nil)
		}
		backup.Clock, backup.Keys = mars.Clock, mars.Keys
		f.read(shop, 1, 100)
		mars.Tick(10 * time.Hour)
		f.read(shop, 1, pages)
		Want(t, "how often the first credit came before the loss", f.final[first], 1)

		all[Mars], f.at = backup, backup
		for _, o := range all {
			o.CutMars(second.Number, 0xa)
		}
		later := payDated(backup, shop, 3*time.Hour)
		Converge(all)
		f.read(shop, 1, 100) // it fails at a credit that waits
		backup.Tick(4 * time.Hour)
		f.read(shop, 1, 100)
		Want(t, "how often each credit came as final", [...]int{f.final[first], f.final[second], f.final[later]}, [...]int{1, 1, 1})
	}
}
