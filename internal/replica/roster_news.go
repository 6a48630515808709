package replica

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

// rosterStatusVersion begins a status that has rosterNews before its own version. None has until the roster changes.
const rosterStatusVersion = 0x80

// rosterNews is what an outpost's status says of its roster (R22).
type rosterNews struct {
	closing.Roster
	// editions has that of each slot's site.
	editions []network.Edition
	// sites are some that a neighbour lacks, as JSON.
	sites []byte
}

func newsOf(s *ledger.Summary, sites []roster.Site) (n rosterNews) {
	n.Roster = s.Answer.Roster
	for slot := range entry.Outpost(len(s.Roster.Members)) {
		n.editions = append(n.editions, s.Roster.Site(slot).Edition)
	}
	if sites != nil {
		n.sites, _ = json.Marshal(sites) // every field has a JSON form
	}
	return n
}

func (n *rosterNews) append(dst []byte) []byte {
	dst = wire.Uint(append(dst, rosterStatusVersion), len(n.editions))
	for _, edition := range n.editions {
		dst = wire.Uint(dst, edition)
	}
	return wire.Bytes(wire.Bool(wire.Uint(wire.Uint(dst, n.Vacant), n.Gone), n.Aside), n.sites)
}

// readRosterNews reads the start of a status. The caller checks r for errors.
func readRosterNews(r *wire.Reader, founders int) (n rosterNews) {
	if len(r.Rest) == 0 || r.Rest[0] != rosterStatusVersion {
		return rosterNews{editions: unchanged[:founders]}
	}
	r.Byte()
	for range r.Below(entry.MaxOutposts + 1) {
		n.editions = append(n.editions, network.Edition(r.Uint()))
	}
	n.Roster = closing.Roster{Vacant: entry.Outposts(r.Uint()), Gone: entry.Outposts(r.Uint()), Aside: r.Bool()}
	n.sites = r.Bytes()
	return n
}

var unchanged [entry.MaxOutposts]network.Edition

func (n *rosterNews) lacks(s *roster.Site) bool {
	return int(s.Slot) >= len(n.editions) || n.editions[s.Slot] < s.Edition
}

var errWiderRoster = errors.New("the status is of more outposts than this one has heard of")

// readStatus decodes another outpost's status, for a roster of so many slots. Of one from a wider roster it gives only the ranks,
// with errWiderRoster. A restored outpost needs those first, since no peer sends it the sites until its reports are heard.
func (p place) readStatus(data []byte, slots int) (peerStatus, error) {
	r := wire.Reader{Rest: data}
	news := readRosterNews(&r, p.net.Founders())
	o, err := decodePeerStatus(r.Rest, len(news.editions))
	if err == nil && len(news.editions) > slots {
		return peerStatus{answer: closing.Answer{Ranks: entry.Fit(o.answer.Ranks, slots)}}, errWiderRoster
	}
	if o.answer.Roster = news.Roster; err == nil && len(news.editions) < slots {
		o.answer.Widen(len(news.editions), slots)
		o.chains = entry.Fit(o.chains, slots)
		o.fit(slots)
	}
	o.Roster, o.LastClosing, o.Frozen = o.answer.Roster, o.answer.LastClosing, o.answer.Frozen()
	return o, err
}

// fit makes the lists by stream those of a roster of so many slots.
func (o *OutpostStatus) fit(slots int) {
	o.Held, o.Watermarks, o.OnArrival = entry.Fit(o.Held, slots), entry.Fit(o.Watermarks, slots), entry.Fit(o.OnArrival, slots)
}
