package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/wire"
)

// A contact plan spreads from neighbour to neighbour. Every report says which version its outpost
// has committed. A sender with a newer one sends it in chunks, and repeats them until a report shows
// that the far end has it. journal/contact-plans.md compares this with other designs.

// chunkBytes is small enough to cross the slowest link in seconds. It is part of the format.
const chunkBytes = 1024

// contactsShares lets the first copy of a plan cross quickly, and keeps its repeats cheap.
var contactsShares = chunkShares{round: 10, repeat: 100, ticks: 60}

// chunk is a part of an encoded contact plan.
type chunk struct {
	version contacts.Version
	total   int // the whole plan's bytes
	index   int
	data    []byte
}

func chunksIn(bytes int) int { return (bytes + chunkBytes - 1) / chunkBytes }

func appendChunk(dst []byte, plan *contacts.Plan, index int) []byte {
	rest := plan.Encoded()[index*chunkBytes:]
	dst = plan.Version().Append(append(dst, tagContactsChunk))
	return append(wire.Uint(wire.Uint(dst, len(plan.Encoded())), index), rest[:min(len(rest), chunkBytes)]...)
}

func readChunk(r *wire.Reader) chunk {
	c := chunk{version: contacts.ReadVersion(r), total: int(r.Below(contacts.MaxEncodedBytes + 1))}
	c.index = int(r.Below(uint64(chunksIn(c.total))))
	c.data = slices.Clone(r.Fixed(min(c.total-c.index*chunkBytes, chunkBytes)))
	return c
}

// appendContactsVersion adds the record that follows a report whose outpost has a plan.
func (r *report) appendContactsVersion(dst []byte) []byte {
	if r.contacts == (contacts.Version{}) {
		return dst
	}
	return r.contacts.Append(append(dst, tagContactsVersion))
}

// contactsCopy is how far one link has come with sending a plan. It outlasts a gap, since a plan may need many passes.
type contactsCopy struct {
	version contacts.Version
	first   int // the chunk with which rounds begin. It is random, so that leaders that each last less than one send them all
	rotation
}

// appendContactsChunks adds the chunks that are due to a live payload, if the far end lacks our plan.
func (s *liveLane) appendContactsChunks(payload []byte, now time.Duration) []byte {
	plan, c := s.committedContacts, &s.contactsCopy
	if plan == nil || s.far() == nil || !plan.Version().After(s.far().contacts) {
		return payload
	}
	count := chunksIn(len(plan.Encoded()))
	if c.version != plan.Version() {
		*c = contactsCopy{version: plan.Version(), first: int(s.Runtime.Uint64() % uint64(count))}
	}
	return s.rotate(&c.rotation, contactsShares, count, func(dst []byte, i int) []byte {
		return appendChunk(dst, plan, (c.first+i)%count)
	}, payload, now)
}

// heardContacts collects the chunks of the newest plan that this replica has heard of.
type heardContacts struct {
	version contacts.Version
	data    []byte
	have    []bool         // by chunk
	plan    *contacts.Plan // once all have come
	offerAt time.Duration
}

func (l *Links) acceptChunk(c chunk) {
	h := &l.heardContacts
	if !c.version.After(l.committedContacts.Version()) {
		return
	}
	if c.version.After(h.version) {
		*h = heardContacts{version: c.version, data: make([]byte, c.total), have: make([]bool, chunksIn(c.total))}
	}
	if c.version != h.version || c.total != len(h.data) || h.have[c.index] {
		return
	}
	copy(h.data[c.index*chunkBytes:], c.data)
	if h.have[c.index] = true; slices.Contains(h.have, false) {
		return
	}
	plan, err := contacts.Decode(h.data)
	if err != nil || plan.Version() != h.version {
		l.refused.malformed.Add(1)
		l.warn("dropping a contact plan that can't be read", "err", err)
		*h = heardContacts{}
		return
	}
	h.plan = plan
}

// followContacts notes the committed plan, and has the leader commit a newer one that it has heard.
func (l *Links) followContacts(h *Holdings, now time.Duration) {
	l.committedContacts = h.Contacts
	switch heard := &l.heardContacts; {
	case !heard.version.After(h.Contacts.Version()):
		*heard = heardContacts{}
	case heard.plan != nil && l.leading && now >= heard.offerAt && l.AdoptContacts != nil:
		heard.offerAt = now + l.timing.commitTimeout
		l.AdoptContacts(heard.plan)
	}
}
