package link

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
)

// Entrance is what an outpost's status says about where datagrams can reach it.
type Entrance struct {
	Leader       int // a slot, or -1
	ReceiverDown bool
}

// aim is one link's state for choosing where its datagrams go. Every copy is charged against the
// rate, so one address is used whenever one is known to work (journal/one-copy.md).
type aim struct {
	everyReplica []network.Destination
	entrance     Entrance
	entranceOf   *report // the report that entrance was read from
	nextDirect   time.Duration
}

func (s *sender) startAiming() {
	for slot := range s.Network.Outposts[s.link.To].Replicas {
		s.everyReplica = append(s.everyReplica, network.Destination(slot))
	}
	s.entrance.Leader = -1
	s.paced.To.Store(new(s.destinations(false)))
}

// takeAim points the link at wherever the far end's newest report says that it can be reached.
func (s *sender) takeAim(now time.Duration) {
	far := s.far()
	if far != s.entranceOf && far != nil && s.Entrance != nil {
		s.entrance, s.entranceOf = s.Entrance(far.status), far
	}
	// Reports come at least once in each flood, over any path that works.
	inTouch := far != nil && s.belief.lit && now-s.announcer.arrived[s.link.To] <= s.timing.flood+s.timing.silence
	// A leader whose calls are missed may not hear us either, and its followers must learn that.
	if in, leader := s.in[s.link.To], s.entrance.Leader; in != nil && leader >= 0 && in.inboundState(now).missed&(1<<leader) != 0 {
		inTouch = false
	}
	to := s.destinations(inTouch)
	s.paced.To.Store(&to)
	if s.leading && !inTouch && to[0] == network.ToReceiver && s.link.Via == "" {
		s.reportDirectly(now)
	}
}

// destinations is the far end's receiver if it has one that works. Otherwise it is the far leader,
// which copies to its followers. Out of touch, any replica may be the leader and any may be dead,
// so each gets a copy, and they share the link's rate.
func (s *sender) destinations(inTouch bool) []network.Destination {
	leader := s.entrance.Leader
	switch {
	case s.link.Via != "": // the emulator has one address for each link, and always delivers to a receiver
		return []network.Destination{network.ToReceiver}
	case s.Network.Outposts[s.link.To].Receiver != "" && !s.entrance.ReceiverDown:
		return []network.Destination{network.ToReceiver}
	case inTouch && leader >= 0 && leader < len(s.everyReplica):
		return s.everyReplica[leader : leader+1]
	default:
		return s.everyReplica
	}
}

// widenAim sends a live stripe to every replica if only the leader would get it, and a long link has
// room. Otherwise the death of that one machine would stop finality for a round trip.
func (s *sender) widenAim(st *pace.Job) {
	toReceiver := (*s.paced.To.Load())[0] == network.ToReceiver
	if !toReceiver && st.Lane == frame.Live && s.long() && !s.busy() && s.airtime(st.Shards()*len(s.everyReplica)) <= s.timing.tick {
		st.To = s.everyReplica
	}
}

// reportDirectly tells the far end that our own receiver is down, by a report sent straight to its
// replicas. Two outposts whose receivers had both died could otherwise never tell each other so.
func (s *sender) reportDirectly(now time.Duration) {
	own := s.announcer.reports[s.Home]
	if own == nil || s.Entrance == nil || now < s.nextDirect {
		return
	}
	s.nextDirect = now + s.timing.report + 10*s.airtime(len(s.everyReplica)) // at most a tenth of a slow link
	if !s.Entrance(own.status).ReceiverDown {
		return
	}
	st := &pace.Job{Stripe: s.Cut(frame.Live, own.append([]byte{tagReport}, now), 0)}
	st.To = s.everyReplica
	s.launch(st, nil, func() {})
}
