package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
)

// LackingContacts lists the other outposts that have not reported this version of the contact plan.
func (r *Replica) LackingContacts(version contacts.Version) (lacking []entry.Outpost) {
	heard := r.links.Status().Outposts
	for o := range r.Network().Active().All() {
		if o != r.home && !slices.ContainsFunc(heard, func(s link.OutpostStatus) bool { return s.Peer.From == o && s.Contacts == version }) {
			lacking = append(lacking, o)
		}
	}
	return lacking
}

// planWarning is how long before a contact plan ends the alarm goes up, so that daily passes can still carry
// the next one. A plan of under eight days has the alarm in its last quarter.
const planWarning = 48 * time.Hour

// contactsWatch raises the alarm of the contact plan.
type contactsWatch struct {
	place
	favor favorWatch
}

func (w *contactsWatch) Alarm(p *contacts.Plan, now entry.Time) string {
	return cmp.Or(w.favor.alarm(p, w.Network(), w.home, now), runningOut(p, now))
}

// runningOut says that a contact plan is about to end or has ended, if so.
func runningOut(p *contacts.Plan, now entry.Time) string {
	from, _ := p.Period()
	end := p.RunsOut()
	if end == contacts.Forever || now < end.Add(-min(planWarning, end.Sub(from)/4)) {
		return ""
	}
	tense, favor := "ends", ""
	if now >= end {
		tense = "ended"
	}
	if _, ok := p.Favor(); ok {
		favor = ", and its favor has no gaps to promise across"
	}
	return fmt.Sprintf("the contact plan %s at %s; from then on its links are expected to be always up%s; run `meridian contacts load` with the next plan, or `meridian contacts clear`",
		tense, words.Time(end.UTC()), favor)
}

// adoptContacts commits a plan that the links have brought. If that fails, they offer it again.
func (r *Replica) adoptContacts(p *contacts.Plan) {
	r.controller.commit(ledger.Control{AdoptContacts: p.Encoded()}, func(error) {})
}
