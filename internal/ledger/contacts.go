package ledger

import (
	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
)

// loadContacts makes an operator's contact plan the newest. Its version is chosen here, so that it follows
// even one that arrived from another outpost while the command was on its way.
func (l *Ledger) loadContacts(encoded []byte) error {
	decoded, err := contacts.Decode(encoded)
	if err == nil {
		l.contacts = decoded.Replacing(l.contacts, l.Home, l.order.Reading)
	}
	return err
}

// adoptContacts takes a contact plan from another outpost or from a snapshot, if it is the newer.
func (l *Ledger) adoptContacts(encoded []byte) error {
	decoded, err := contacts.Decode(encoded)
	if err == nil && decoded.Version().After(l.contacts.Version()) {
		l.contacts = decoded
	}
	return err
}

// forgetContacts drops the contacts that were booked for the site which an outpost has moved from.
func (l *Ledger) forgetContacts(moved entry.Outpost) {
	if l.streams.CommonFormat >= Format6 { // earlier formats can't read a plan that outlasts its contacts
		l.contacts = l.contacts.Without(moved)
	}
}

// followFavor applies a step's lead and promise, unless the favor was withdrawn while the step was on its way.
func (l *Ledger) followFavor(s *Step) {
	if _, ok := l.contacts.Favor(); !ok {
		l.order.PlannedLead = 0
		return
	}
	l.order.FollowContacts(s.PlannedLead, s.Promise, l.streams.OwnCount())
}
