package link

import (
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
// over (R19). Only leaders send reports, and the far one may be cut off too, so the
// calls in the other direction also carry those slots. Calls neither light a link nor count towards its loss.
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
	// checked is the far end's newest report, and missedInReport is its verdict on this process's calls.
	checked        *report
	missedInReport bool
}

// answer is the slots of this outpost that a far replica's call said it misses, and when that call came.
type answer struct {
	missed      slots
	callAge, at time.Duration
}

// appendAnswer ends a call with what this outpost misses of the far end's. A datagram's length must be even.
func appendAnswer(call []byte, h inboundState) []byte {
	if call = append(call, byte(h.missed)); h.missed != 0 {
		call = appendAge(call, h.callAge)
	}
	return append(call, make([]byte, len(call)%2)...)
}

func readAnswer(data []byte, now time.Duration) answer {
	a := answer{missed: slots(data[0]), callAge: maxAge, at: now}
	if len(data) > 1 {
		a.callAge = readAge(&wire.Reader{Rest: data[1:]})
	}
	return a
}

func (s *sender) callPeriod() time.Duration {
	period := s.timing.tick
	if s.long() {
		period = s.timing.round
	}
	bytes := callBytes * len(s.Network.Outposts[s.Home].Replicas) * len(*s.paced.To.Load())
	return max(period, s.Network.Mission(callWall), pace.Transmission(callShare*bytes, s.paced.Rate()))
}

// call sends this replica's call if one is due, and notes whether the far end hears them.
func (s *sender) call(now time.Duration) {
	period := s.callPeriod()
	if s.state != resting && now >= s.nextCall && len(s.Network.Outposts[s.Home].Replicas) > 1 {
		if now > s.nextCall+period || s.callingSince == 0 {
			s.callingSince = now
		}
		s.nextCall = now + period - s.timing.tick/2
		own, _ := s.announcer.reports[s.Home].inboundState(s.link.To)
		if own.missed != 0 {
			own.callAge += now - s.announcer.reports[s.Home].made
		}
		s.paced.SendAtOnce(frame.Shard{Lane: frame.Call, Data: 1, Bytes: appendAnswer([]byte{byte(s.Slot)}, own)})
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
		s.checked, s.missedInReport = far, among(h.missed, s.arrivedBy(far, now), h.callAge)
	}
	// An answer never overrules a report that misses this replica, since a zero may only mean that the far replica has just started.
	a, made := s.in[s.link.To].answerInTheDark()
	if s.missedInReport || a.at > s.announcer.arrived[s.link.To] && among(a.missed, made-s.delay(), a.callAge) {
		s.missedAt.CompareAndSwap(0, int64(now))
	} else {
		s.missedAt.Store(0)
	}
}

// answerInTheDark is the newest call's answer, and when it was made, if the link is dark but for calls. A nil receiver has none.
func (r *receiver) answerInTheDark() (a answer, made time.Duration) {
	if r == nil {
		return answer{}, 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answer.at-r.lastHeard <= r.silence {
		return answer{}, 0
	}
	return r.answer, r.sentAt(r.answer.at)
}

// Unanswered is the mission time for which an outpost has said that it misses this replica's calls, or 0 if its
// newest word did not. This outpost must have a link to that one. Any goroutine may call it.
func (l *Links) Unanswered(to entry.Outpost) time.Duration {
	for _, s := range l.out {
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

func (r *roll) missed(replicas int, loss float64) (missed slots) {
	for slot := range replicas {
		if slices.Max(r[slot][:]) >= missedCallsAt(loss) {
			missed |= 1 << slot
		}
	}
	return missed
}

// misses reports whether the far leader seems unheard while its peers call. It takes one call less than a
// report does, since a mistake costs a few copies here, and an election there.
func (r *receiver) misses(leader int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return leader < r.callers && slices.Max(r.roll[leader][:]) >= max(missedCallsAt(r.opener.Loss().Rate)-1, minMissedCalls)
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
