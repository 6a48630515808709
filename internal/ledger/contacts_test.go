package ledger_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

func onePass(t *testing.T, rate int64) *contacts.Plan {
	p, err := contacts.New(0, []contacts.Contact{{Link: network.LinkID{From: Earth, To: Mars}, End: contacts.Forever, Rate: rate}})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestTheNewestContactPlanIsKeptThroughARestart(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Tick(time.Second)
	rate := func() int64 {
		c, _ := o.Summary().Contacts.At(network.LinkID{From: Earth, To: Mars}, 0)
		return c.Rate
	}
	adopt := func(rate int64, loaded entry.Time) {
		Want(t, "the answer", o.Control(ledger.Control{AdoptContacts: onePass(t, rate).Replacing(nil, Mars, loaded).Encoded()}), nil)
	}
	now := o.Summary().Reading
	adopt(1000, now.Add(time.Hour))
	adopt(2000, now)
	Want(t, "the rate after an older plan came", rate(), 1000)

	Want(t, "the answer", o.Control(ledger.Control{LoadContacts: onePass(t, 3000).Encoded()}), nil)
	adopt(1000, now.Add(time.Hour))
	Want(t, "the rate after a load that follows a plan from a faster clock", rate(), 3000)

	Want(t, "a damaged plan is refused", errors.Is(o.Control(ledger.Control{LoadContacts: []byte{1, 2}}), ledger.ErrControl), true)
	version := o.Summary().Contacts.Version()
	o.UntilSnapshot()
	o.Crash()
	Want(t, "the version after a restart", o.Summary().Contacts.Version(), version)
	Want(t, "the rate after a restart", rate(), 3000)
}
