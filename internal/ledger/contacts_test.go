package ledger_test

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

func onePass(t *testing.T, rate int64) *contacts.Plan {
	p, err := contacts.New(0, []contacts.Contact{{Link: network.LinkID{From: earth, To: mars}, End: contacts.Forever, Rate: rate}})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestTheNewestContactPlanIsKeptThroughARestart(t *testing.T) {
	o := newOutpost(t, earth)
	o.tick(time.Second)
	rate := func() int64 {
		c, _ := o.Summary().Contacts.At(network.LinkID{From: earth, To: mars}, 0)
		return c.Rate
	}
	adopt := func(rate int64, loaded entry.Time) {
		want(t, "the answer", o.control(ledger.Control{AdoptContacts: onePass(t, rate).Replacing(nil, mars, loaded).Encoded()}), nil)
	}
	now := o.Summary().Reading
	adopt(1000, now.Add(time.Hour))
	adopt(2000, now)
	want(t, "the rate after an older plan came", rate(), 1000)

	want(t, "the answer", o.control(ledger.Control{LoadContacts: onePass(t, 3000).Encoded()}), nil)
	adopt(1000, now.Add(time.Hour))
	want(t, "the rate after a load that follows a plan from a faster clock", rate(), 3000)

	want(t, "a damaged plan is refused", errors.Is(o.control(ledger.Control{LoadContacts: []byte{1, 2}}), ledger.ErrControl), true)
	version := o.Summary().Contacts.Version()
	o.untilSnapshot()
	o.crash()
	want(t, "the version after a restart", o.Summary().Contacts.Version(), version)
	want(t, "the rate after a restart", rate(), 3000)
}

func TestAContactPlanNeedsFormat2(t *testing.T) {
	_, err := (&ledger.Control{LoadContacts: onePass(t, 1000).Encoded()}).Command(ledger.Format1, 0)
	want(t, "the error", err, ledger.ErrOldFormat)
}

func TestAPlanThatAllowsLongPromisesWaitsForFormat4(t *testing.T) {
	plan, err := contacts.New(0, nil)
	must(t, err)
	plan, err = plan.Favoring(contacts.Favor{Notice: time.Minute, Longest: 100 * time.Hour})
	must(t, err)
	for _, c := range []ledger.Control{{LoadContacts: plan.Encoded()}, {AdoptContacts: plan.Encoded()}} {
		_, err := c.Command(ledger.Format3, 1)
		want(t, "the error in format 3", err, ledger.ErrOldFormat)
		_, err = c.Command(ledger.Format4, 1)
		must(t, err)
	}
}
