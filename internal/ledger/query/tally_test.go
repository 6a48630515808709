package query_test

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// scanCounter counts how often a read asks whether to go on, which it does after each stretch of entries.
type scanCounter struct {
	interrupter
	scans int
}

func (c *scanCounter) Err() error {
	c.scans++
	return nil
}

func TestKnownIssueTheBooksOfScatteredAccountsReadTheBacklogManyTimes(t *testing.T) {
	const accounts = 20
	scans := func(apart uint32) int {
		earth := NewOutposts(t)[Earth] // it hears nobody, so nothing becomes final
		for i := range uint32(accounts) {
			opened := earth.Request(ledger.Request{Kind: entry.Open, To: Account(Earth, 100+i*apart), Memo: fmt.Sprint("Shop ", i)})
			Want(t, "the opening", opened.Outcome, ledger.Accepted)
			earth.Pay(Account(Earth, 1), Account(Earth, 100+i*apart), 1)
		}
		cursor, err := earth.BooksCursor(ledger.Period{})
		counter := new(scanCounter)
		for Must(t, err); cursor != nil; {
			page, err := earth.For(counter).Books(everyAccount, cursor, true, 1000)
			Must(t, err)
			cursor = page.Next
		}
		return counter.scans
	}
	dense, scattered := scans(1), scans(1<<20)
	knowntest.ExpectFailure(t, scattered <= 2*dense, "the entries were read %d times, and %d times with dense numbers", scattered, dense)
}
