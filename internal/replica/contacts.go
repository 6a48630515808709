package replica

import (
	"slices"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link"
)

// LackingContacts lists the other outposts that have not reported this version of the contact plan.
func (r *Replica) LackingContacts(version contacts.Version) (lacking []entry.Outpost) {
	heard := r.links.Status().Outposts
	for o := range entry.Outpost(len(r.net.Outposts)) {
		if o != r.home && !slices.ContainsFunc(heard, func(s link.OutpostStatus) bool { return s.Peer.From == o && s.Contacts == version }) {
			lacking = append(lacking, o)
		}
	}
	return lacking
}

// adoptContacts commits a plan that the links have brought. If that fails, they offer it again.
func (r *Replica) adoptContacts(p *contacts.Plan) {
	r.controller.commit(ledger.Control{AdoptContacts: p.Encoded()}, func(error) {})
}

// formatRead is the newest link format that an outpost's status says it reads, or 0 if it doesn't say.
func (r *Replica) formatRead(status []byte) byte {
	peer, err := decodePeerStatus(status, len(r.net.Outposts))
	if err != nil {
		return 0
	}
	return peer.ReadsFormat
}
