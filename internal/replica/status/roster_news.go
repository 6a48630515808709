package status

import (
	"encoding/json"
	"errors"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/roster"
)

// rosterStatusVersion begins a status that has RosterNews before its own version. None has until the roster changes.
const rosterStatusVersion = 0x80

// RosterNews is what an outpost's status says of its roster (R22).
type RosterNews struct {
	closing.Roster
	// Editions has that of each slot's site.
	Editions []network.Edition
	// Sites are some that a neighbour lacks, as JSON.
	Sites []byte
}

// NewsOf gives the news of an outpost's own roster, with some sites to pass on.
func NewsOf(s *ledger.Summary, sites []roster.Site) (n RosterNews) {
	n.Roster = s.Answer.Roster
	for slot := range entry.Outpost(len(s.Roster.Members)) {
		n.Editions = append(n.Editions, s.Roster.Site(slot).Edition)
	}
	if sites != nil {
		n.Sites, _ = json.Marshal(sites) // every field has a JSON form
	}
	return n
}

// Append encodes the news, which the rest of the status must follow.
func (n *RosterNews) Append(dst []byte) []byte {
	dst = wire.Uint(append(dst, rosterStatusVersion), len(n.Editions))
	for _, edition := range n.Editions {
		dst = wire.Uint(dst, edition)
	}
	return wire.Bytes(wire.Bool(wire.Uint(wire.Uint(dst, n.Vacant), n.Gone), n.Aside), n.Sites)
}

// ReadRosterNews reads the start of a status. The caller checks r for errors.
func ReadRosterNews(r *wire.Reader, founders int) (n RosterNews) {
	if len(r.Rest) == 0 || r.Rest[0] != rosterStatusVersion {
		return RosterNews{Editions: unchanged[:founders]}
	}
	r.Byte()
	for range r.Below(entry.MaxOutposts + 1) {
		n.Editions = append(n.Editions, network.Edition(r.Uint()))
	}
	n.Roster = closing.Roster{Vacant: entry.Outposts(r.Uint()), Gone: entry.Outposts(r.Uint()), Aside: r.Bool()}
	n.Sites = r.Bytes()
	return n
}

var unchanged [entry.MaxOutposts]network.Edition

// Lacks reports whether the sender has yet to hear of this edition of a site.
func (n *RosterNews) Lacks(s *roster.Site) bool {
	return int(s.Slot) >= len(n.Editions) || n.Editions[s.Slot] < s.Edition
}

// ErrWiderRoster comes from ReadPeer.
var ErrWiderRoster = errors.New("the status is of more outposts than this one has heard of")

// ReadPeer decodes another outpost's status, for a roster of so many slots. Of one from a wider roster it gives only the ranks,
// with ErrWiderRoster. A restored outpost needs those first, since no peer sends it the sites until its reports are heard.
func ReadPeer(data []byte, founders, slots int) (Peer, error) {
	r := wire.Reader{Rest: data}
	news := ReadRosterNews(&r, founders)
	o, err := DecodePeer(r.Rest, len(news.Editions))
	if err == nil && len(news.Editions) > slots {
		return Peer{Answer: closing.Answer{Ranks: entry.Fit(o.Answer.Ranks, slots)}}, ErrWiderRoster
	}
	if o.Answer.Roster = news.Roster; err == nil && len(news.Editions) < slots {
		o.Answer.Widen(len(news.Editions), slots)
		o.Chains = entry.Fit(o.Chains, slots)
		o.Fit(slots)
	}
	o.Roster, o.LastClosing, o.Frozen = o.Answer.Roster, o.Answer.LastClosing, o.Answer.Frozen()
	return o, err
}
