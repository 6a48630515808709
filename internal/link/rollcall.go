package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
)

// Every replica, leader or not, calls its slot on each link, and the far end reports the slots that it
// misses while it hears others. So a leader that alone can't reach an outpost finds out, and can hand
// over (R19). Calls neither light a link nor count towards its loss.
const (
	callBytes = frame.Overhead + 2 + network.HeaderBytes
	// Calls are at least callWall of wall time apart, so that emulation doesn't multiply their cost, nor make
	// a short stall look like a cut. All replicas' together take at most 1/callShare of a link, which fits in the pace's headroom.
	callWall  = time.Second
	callShare = 1000
	// A slot is missed once a peer has been heard minMissedCalls times since, or as many more as keep
	// the chance that loss alone explains it below falseMiss.
	minMissedCalls = 4
	falseMiss      = 1e-6
)

// slots has a bit for each replica of an outpost.
type slots uint8

// missedCallsAt allows for one call that is not lost but only follows the peer's.
func missedCallsAt(loss float64) int {
	return max(1+int(math.Ceil(math.Log(falseMiss)/math.Log(min(loss, 0.99)))), minMissedCalls)
}

// caller is one replica's state for calling on a link.
type caller struct {
	nextCall time.Duration
	// callingSince is when this process last began to call without a break.
	callingSince time.Duration
	// muffled is Config.Muffled, as of the last tick.
	muffled bool
	// checked is the far end's newest report, and missedInReport is its verdict on this process's calls up to checkedUpTo.
	checked        *report
	checkedUpTo    time.Duration
	missedInReport bool
}

// absenceCalls is how many calls repeat an absence that has stopped coming. One call may be lost.
const absenceCalls = 4

// callShard begins with what this outpost misses of the far end's calls, which only the previous release reads.
func (s *channel) callShard(now time.Duration) frame.Shard {
	own, _ := s.announcer.reports[s.Home].inboundState(s.link.To)
	call, absences := []byte{byte(s.Slot), byte(own.missed)}, s.absences.append(nil, now-absenceCalls*s.callPeriod(), now)
	if own.missed != 0 || len(absences) > 0 {
		call = append(appendAge(call, own.callAge+now-s.announcer.reports[s.Home].made), absences...)
	}
	return frame.Shard{Lane: frame.Call, Data: 1, Bytes: append(call, make([]byte, len(call)%2)...)}
}

// hearCall needs r.mu.
func (r *receiver) hearCall(call []byte, now time.Duration) error {
	if r.lastHeard >= r.lastCall {
		r.rollInTheDark = roll{}
	}
	if r.lastCall = now; len(call) > 2 {
		rest := &wire.Reader{Rest: call[2:]}
		readAge(rest)
		r.absences.read(rest, r.sentAt(now), now)
	}
	if err := cmp.Or(r.roll.hear(call[0]), r.rollInTheDark.hear(call[0])); err != nil {
		return err
	}
	a := absence{link: r.link.ID(), lastCall: r.sentAt(now), heard: now}
	if loss := r.opener.Loss().Rate; now-r.lastHeard > r.silence {
		a.missed = r.rollInTheDark.missed(r.callers(), loss)
	} else if now-r.litSince > r.silence { // only a follower can be missed, which stops nothing, so no outpost relays that
		a.missed, a.hops = r.roll.missed(r.callers(), loss), int(r.absences.outposts.Load())-2
	}
	if a.missed != 0 {
		r.rollInTheDark = roll{}
		r.absences.add(a)
	}
	return nil
}

func (s *channel) callPeriod() time.Duration {
	period := s.timing.tick
	if s.long() {
		period = s.timing.round
	}
	bytes := callBytes * s.outpost(s.Home).Listed().Count() * len(*s.paced.To.Load())
	return max(period, s.Network.Mission(callWall), pace.Transmission(callShare*bytes, s.paced.Rate()))
}

// call sends this replica's call if one is due, and notes whether the far end hears them.
func (s *channel) call(now time.Duration) {
	period, wasMuffled := s.callPeriod(), s.muffled
	// A muffled replica is missed, so that it hands over if it leads. That verdict must not outlast its cause by a round trip.
	if s.muffled = s.Muffled != nil && s.Muffled(); wasMuffled && !s.muffled {
		s.callingSince, s.missedInReport = 0, false
	}
	if s.outpost(s.Home).Listed().Count() <= 1 {
		s.callingSince, s.missedInReport = 0, false // it makes no calls, so none can be missed
	} else if s.state != resting && now >= s.nextCall {
		if now > s.nextCall+period || s.callingSince == 0 {
			s.callingSince = now
		}
		s.nextCall = now + period - s.timing.tick/2
		s.paced.SendAtOnce(s.callShard(now))
	}
	far := s.far()
	h, _ := far.inboundState(s.Home)
	// Calls that this process never made, as before a restart, say nothing of its way to the far end. A verdict
	// stands still while no calls arrive, so it dates from the last that did.
	among := func(missed slots, arrivedBy, callAge time.Duration) bool {
		if callAge < maxAge {
			arrivedBy -= callAge
		}
		return missed&(1<<s.Slot) != 0 && s.callingSince > 0 && arrivedBy > s.callingSince+time.Duration(missedCallsAt(h.loss.Rate))*period
	}
	if far != s.checked {
		s.checked, s.checkedUpTo = far, s.arrivedBy(far, now)
		s.missedInReport = among(h.missed, s.checkedUpTo, h.callAge)
	}
	a := s.absences.on(s.link.ID())
	if s.missedInReport || (far == nil || a.lastCall > s.checkedUpTo) && among(a.missed, a.lastCall, 0) {
		s.missedAt.CompareAndSwap(0, int64(now))
	} else {
		s.missedAt.Store(0)
	}
}

// Unanswered is the mission time for which an outpost has said that it misses this replica's calls, or 0 if its
// newest word did not. This outpost must have a link to that one. Any goroutine may call it.
func (l *Links) Unanswered(to entry.Outpost) time.Duration {
	for _, s := range l.ends.Load().out {
		if since := s.missedAt.Load(); s.link.To == to && since != 0 {
			return l.now() - time.Duration(since)
		}
	}
	return 0
}

// roll has, for each slot and each of its peers, the calls of the peer since the slot's own last.
type roll [network.MaxReplicas][network.MaxReplicas]int

func (r *roll) hear(slot byte) error {
	if int(slot) >= len(r) {
		return wire.ErrMalformed
	}
	for other := range r {
		r[other][slot]++
	}
	clear(r[slot][:])
	return nil
}

// behind is the most calls that one of the replicas has made since a slot's last.
func (r *roll) behind(slot network.Slot, replicas network.SlotSet) (calls int) {
	for peer := range replicas.All() {
		calls = max(calls, r[slot][peer])
	}
	return calls
}

func (r *roll) missed(replicas network.SlotSet, loss float64) (missed slots) {
	for slot := range replicas.All() {
		if r.behind(slot, replicas) >= missedCallsAt(loss) {
			missed |= 1 << slot
		}
	}
	return missed
}

// misses reports whether the far leader seems unheard while its peers call. It takes one call less than a
// report does, since a mistake costs a few copies here, and an election there.
func (r *receiver) misses(leader network.Slot) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	callers := r.callers()
	return callers.Has(leader) && r.roll.behind(leader, callers) >= max(missedCallsAt(r.opener.Loss().Rate)-1, minMissedCalls)
}

// appendMissed adds the record that follows a report that misses any slot.
func (r *report) appendMissed(dst []byte) []byte {
	if !slices.ContainsFunc(r.inbound, func(h inboundState) bool { return h.missed != 0 }) {
		return dst
	}
	dst = append(dst, tagMissed)
	for _, h := range r.inbound {
		dst = append(dst, byte(h.missed))
	}
	return dst
}

func (r *report) readMissed(in *wire.Reader) {
	for i := range r.inbound {
		r.inbound[i].missed = slots(in.Byte())
	}
}
