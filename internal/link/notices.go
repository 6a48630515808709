package link

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
)

// A notice of keys (package keyring) is not sealed, since it must get through when a link's ends have no key in common.
// These are the bytes of its header.
const (
	noticeVersionAt = iota
	noticeFromAt
	noticeToAt
	noticeHopsAt // how many more outposts may relay it
	noticeHeader

	noticeVersion = 4
	// While a rotation is under way, a notice goes at each tick, within 1/urgentShare of the link. That is how long
	// a link stays shut for each lost notice after `keys rotate --now`. Later notices only serve a far end that has been restored.
	urgentShare = 200
	quietShare  = 5000
)

// keyOf follows the ring's keys for a link to or from this outpost.
func (l *Links) keyOf(link network.Link) frame.Key {
	key, from, to := frame.Key{Network: l.Network.ID, Link: link.ID()}, l.net().Name(link.From), l.net().Name(link.To)
	if link.From == l.Home {
		key.Secrets = func() []keyring.Secret { return l.Keys.View().Link(to).Sealing }
	} else {
		key.Secrets = func() []keyring.Secret { return l.Keys.View().Link(from).Opening }
	}
	return key
}

// sentNotice is the last notice for one outpost.
type sentNotice struct {
	body []byte
	at   time.Duration
}

// sendNotices sends the notices that are due, and those that this outpost relays. A link need not have
// an opposite one, so a notice for an outpost that no link from here leads to is flooded.
func (l *Links) sendNotices(now time.Duration) {
	for _, datagram := range l.relayed.take() {
		sendNotice(l.out, datagram, true) // a relay can't tell which are urgent
	}
	if l.Keys.View().Sum == 0 {
		return
	}
	for _, far := range l.net().Neighbours(l.Home) {
		body, urgent := l.Keys.Notice(l.net().Name(far))
		ways, hops := l.out, len(l.in)-2
		if i := slices.IndexFunc(ways, func(s *sender) bool { return s.link.To == far }); i >= 0 {
			ways, hops = ways[i:i+1], 0
		}
		if last := &l.noticed[far]; body != nil && (!bytes.Equal(body, last.body) || now >= last.at+l.noticePeriod(ways, urgent)) {
			*last = sentNotice{body, now}
			sendNotice(ways, append([]byte{noticeVersion, byte(l.Home), byte(far), byte(hops)}, body...), !urgent)
		}
	}
}

func (l *Links) noticePeriod(ways []*sender, urgent bool) time.Duration {
	period, share := l.timing.round, quietShare
	if urgent && slices.ContainsFunc(ways, func(s *sender) bool { return s.state != resting }) {
		period, share = l.timing.tick, urgentShare
	}
	for _, s := range ways {
		period = max(period, pace.Transmission(share*(noticeHeader+keyring.NoticeBytes+network.HeaderBytes), s.paced.Rate()))
	}
	return period - l.timing.tick/2
}

// sendNotice sends in a planned gap too. If the plan is wrong, no other datagram can show that until the ends have a key.
//
// With toAll, each address of the outpost that it is for gets a copy. A replica passes on only a notice that is new to it,
// so one that was down during `keys rotate --now`, and that its peers shut out, would otherwise never hear that its keys have ended.
func sendNotice(ways []*sender, datagram []byte, toAll bool) {
	for _, s := range ways {
		var to []network.Destination
		if toAll && s.link.To == entry.Outpost(datagram[noticeToAt]) && s.link.Via == "" { // the emulator finds the replicas itself
			to = s.everyAddress()
		}
		s.paced.SendUnsealed(datagram, to...)
	}
}

func isNotice(datagram []byte) bool {
	return len(datagram) == noticeHeader+keyring.NoticeBytes && datagram[noticeVersionAt] == noticeVersion
}

// hearNotice reports whether a notice was authentic and new. It lights no link, since anyone can repeat one.
func (l *Links) hearNotice(datagram []byte) bool {
	from, to := entry.Outpost(datagram[noticeFromAt]), entry.Outpost(datagram[noticeToAt])
	if int(max(from, to)) >= len(l.net().Outposts) || from == to {
		l.refuse(wire.ErrMalformed)
		return false
	}
	if to == l.Home {
		return l.Keys.Hear(l.net().Name(from), datagram[noticeHeader:])
	}
	_, direct := l.net().Link(network.LinkID{From: from, To: to})
	if _, back := l.net().Link(network.LinkID{From: to, To: from}); back && !direct && datagram[noticeHopsAt] > 0 {
		onward := slices.Clone(datagram)
		onward[noticeHopsAt] = min(onward[noticeHopsAt], byte(len(l.net().Outposts))) - 1
		l.relayed.add(onward)
	}
	return false
}

// relayedNotices has at most one notice for each pair of outposts, which bounds what a flood costs in a tick.
type relayedNotices struct {
	mu      sync.Mutex
	waiting map[string][]byte
}

// add prefers the notice that has come the shortest way, since the others are older.
func (r *relayedNotices) add(datagram []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting == nil {
		r.waiting = map[string][]byte{}
	}
	pair := string(datagram[noticeFromAt:noticeHopsAt])
	if other := r.waiting[pair]; other == nil || other[noticeHopsAt] <= datagram[noticeHopsAt] {
		r.waiting[pair] = datagram
	}
}

func (r *relayedNotices) take() [][]byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer clear(r.waiting)
	return slices.SortedFunc(maps.Values(r.waiting), bytes.Compare)
}
