package link

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/policy"
)

const (
	// An address is given up once the far end has heard the knocks at the others, but none of leastBeacons or more
	// beacons in a row. Heavy loss asks for more, up to knockLoss: a dead address looks like loss too.
	leastBeacons, knockLoss = 16, 0.75
	// Knocks take at most 1/knockShare of a link, and so do reports that go straight to every address.
	knockShare = 10
)

// Entrance is what an outpost's status says about where datagrams can reach it.
type Entrance struct {
	Leader       network.Slot // a slot, or -1
	ReceiverDown bool
}

// aim is one link's state for choosing where its datagrams go. Every copy is charged against the
// rate, so one address is used whenever one is known to work (journal/one-copy.md). Beacons go only
// there, so reports show whether it does.
type aim struct {
	listed       network.SlotSet
	everyReplica []network.Destination
	entrance     Entrance
	entranceOf   *report // the report that entrance was read from
	// first is the address that should be best, and givenUp counts the addresses that have failed since it became so.
	first   address
	givenUp int
	// doubtedSince is since when the address in use has not been known to work, or pending.
	doubtedSince time.Duration
	// searching means that the address in use seems dead, and that no other is known to work yet.
	searching             bool
	nextKnock, nextDirect time.Duration
}

// address is a receiver's host and port, or else a leader's slot.
type address struct {
	receiver string
	leader   network.Slot
}

func (s *channel) startAiming() {
	s.followReplicas()
	s.entrance.Leader, s.doubtedSince = -1, pending
	s.first = s.bestAddress()
	s.paced.To.Store(new(s.destinations(false)))
}

// outpost is as the network file has it now.
func (l *Links) outpost(o entry.Outpost) *network.Outpost {
	if l.Addresses == nil {
		return &l.net().Outposts[o]
	}
	return &l.Addresses().Outposts[o]
}

func (s *channel) followReplicas() {
	if listed := s.outpost(s.link.To).Listed(); listed != s.listed {
		s.listed, s.everyReplica = listed, nil
		for slot := range listed.All() {
			s.everyReplica = append(s.everyReplica, network.Destination(slot))
		}
	}
}

// farReceiver is the far end's receiver, or "". Of several it is the one in the leader's building, which outlasts any loss that the leader does.
func (s *channel) farReceiver() string { return s.outpost(s.link.To).ReceiverOf(s.entrance.Leader) }

func (s *channel) toReceiver() network.Destination {
	if len(s.outpost(s.link.To).Receivers) == 0 {
		return network.ToReceiver
	}
	return network.ToReceiverOf(s.entrance.Leader)
}

func (s *channel) bestAddress() address {
	if receiver := s.farReceiver(); receiver != "" && !s.entrance.ReceiverDown {
		return address{receiver: receiver}
	}
	return address{leader: s.entrance.Leader}
}

func (s *channel) everyAddress() []network.Destination {
	if s.farReceiver() == "" {
		return s.everyReplica
	}
	return slices.Concat(s.everyReplica, []network.Destination{s.toReceiver()}, s.otherReceivers())
}

// otherReceivers are those of the other buildings. They may be all that is still true of an old network file.
func (s *channel) otherReceivers() (others []network.Destination) {
	far := s.outpost(s.link.To)
	for _, r := range far.Receivers {
		if slots := far.In(r.Building); slots != 0 && r.Address != s.farReceiver() {
			others = append(others, network.ToReceiverOf(slots.Last()))
		}
	}
	return others
}

// takeAim points the link at wherever the far end's newest report says that it can be reached, unless
// that has proved wrong.
func (s *channel) takeAim(now time.Duration) {
	s.followReplicas()
	far := s.far()
	if far != s.entranceOf && far != nil && s.Entrance != nil {
		// A full queue on the way can drop every beacon. But groups go only to the address in use, so their progress vouches for it.
		if s.doubtedSince != pending && !s.searching && s.entranceOf != nil && far.kept.gainedOn(s.entranceOf.kept) {
			s.doubtedSince = now
		}
		s.entrance, s.entranceOf = s.Entrance(far.status), far
	}
	if best := s.bestAddress(); best != s.first {
		s.first, s.givenUp, s.doubtedSince = best, 0, pending
	}
	// Reports come at least once in each flood, over any path that works.
	inTouch := far != nil && s.belief.lit && now-s.announcer.arrived[s.link.To] <= s.timing.flood+s.timing.silence
	// A leader whose calls are missed may not hear us either, and its followers must learn that.
	if in, leader := s.in[s.link.To], s.entrance.Leader; in != nil && leader >= 0 && in.misses(leader) {
		inTouch = false
	}
	if s.link.Via != "" {
		s.paced.To.Store(&[]network.Destination{s.emulatedDestination(inTouch)})
		return
	}
	s.judgeAddress(inTouch, now)
	to := s.destinations(inTouch)
	if s.searching { // beacons take a round trip to try each address, and entries need not wait for that
		to = s.everyAddress()
	}
	s.paced.To.Store(&to)
	if s.leading && s.doubtedSince != pending && len(s.everyAddress()) > 1 {
		s.knock(now)
	}
	if s.leading && s.state != resting && s.first.receiver != "" {
		s.reportDirectly(inTouch, now)
	}
}

// emulatedDestination asks for a replica only to go round a dead receiver. The emulator has one address for each
// link, and finds the replicas itself. While our own receiver is dead, we may not hear that the far one is.
func (s *channel) emulatedDestination(inTouch bool) network.Destination {
	own := s.announcer.reports[s.Home]
	if s.entrance.ReceiverDown || !inTouch && own != nil && s.Entrance != nil && s.Entrance(own.status).ReceiverDown {
		return 0
	}
	return network.ToReceiver
}

// missesBeacons reports whether a link is heard, but not at the address that its sender counts on.
func (h inboundState) missesBeacons() bool { return h.lit && h.seen == 0 }

// misaimed reports whether the far end says so of this link. No beacons are sent while the time is unknown.
func (s *channel) misaimed() bool {
	h, _ := s.far().inboundState(s.Home)
	return h.missesBeacons() && s.far().measured && s.Clock() != 0
}

// judgeAddress moves on to the next address once a report shows that the one in use is dead while others work.
// Followers do so too, since their calls go the same way.
func (s *channel) judgeAddress(inTouch bool, now time.Duration) {
	if s.state == resting || inTouch && !s.misaimed() {
		s.doubtedSince, s.searching = pending, s.searching && s.misaimed()
		return
	}
	if s.doubtedSince = min(s.doubtedSince, now); !s.misaimed() {
		return
	}
	h, _ := s.far().inboundState(s.Home)
	// Each round of the addresses takes longer, in case the delay is longer than is thought.
	beacons := max(leastBeacons, missedCallsAt(min(h.loss.Rate, knockLoss))) * (1 + s.givenUp/len(s.everyAddress()))
	unheard := int(min(h.lasted, s.arrivedBy(s.far(), now)-s.doubtedSince) / s.knockPeriod())
	s.searching = s.searching || unheard >= leastBeacons
	if unheard >= beacons {
		if s.givenUp, s.doubtedSince = s.givenUp+1, now; s.leading {
			s.Log.Warn("an outpost is not reached at the address in use, so the next is tried; check the network file and the firewall", "to", s.net().Name(s.link.To))
		}
	}
}

// destinations is the first address that has not been given up, of the far end's receiver, its leader, its
// other replicas and its other receivers. Each copies to the rest. Out of touch, any replica may be the leader and any may be dead,
// so each gets a copy, and they share the link's rate.
func (s *channel) destinations(inTouch bool) []network.Destination {
	leader, replicas := slices.Index(s.everyReplica, network.Destination(s.entrance.Leader)), len(s.everyReplica)
	others := s.otherReceivers()
	round := replicas + len(others)
	afterLeader := s.givenUp % max(round, 1)
	if s.first.receiver != "" {
		afterLeader = s.givenUp%(round+1) - 1
	}
	switch {
	case s.link.Via != "" || afterLeader < 0:
		return []network.Destination{s.toReceiver()}
	case afterLeader >= replicas && len(others) > 0:
		return others[afterLeader-replicas:][:1]
	case inTouch && leader >= 0:
		return s.everyReplica[(leader+afterLeader)%replicas:][:1]
	default:
		return s.everyReplica
	}
}

func (s *channel) knockPeriod() time.Duration {
	bytes := callBytes * (len(s.everyAddress()) + 2) // a beacon is about twice as long
	return max(s.timing.silenceOn(s.link)/probesPerSilence, s.timing.tick, pace.Transmission(knockShare*bytes, s.paced.Rate()))
}

// knock sends a few bytes to every address, which light the link if any works, and a beacon to the one in use.
func (s *channel) knock(now time.Duration) {
	if now >= s.nextKnock {
		s.nextKnock, s.nextBeacon = now+s.knockPeriod()-s.timing.tick/2, 0
		s.paced.SendAtOnce(frame.Knock(), s.everyAddress()...)
	}
}

// widenAim sends a stripe to every address if the link has room, unless a receiver works. The far leader may
// have died or moved since it was last heard of, and that would stop finality for a round trip or more.
func (s *channel) widenAim(st *pace.Job) {
	if s.link.Via != "" || st.To != nil || s.state == resting || (*s.paced.To.Load())[0].IsReceiver() && !s.misaimed() {
		return
	}
	room := s.timing.tick
	if !s.long() { // its stripes are closer together
		room /= 2
	}
	if to := s.everyAddress(); pace.Transmission(len(to)*st.Shards()*(st.Size+frame.Overhead+network.HeaderBytes), s.paced.Rate()) <= room {
		st.To = to
	}
}

// reportDirectly sends every address the reports that say that an outpost can't be reached in the usual way.
// They may have to go round a ring, or back to a sender, along links that have the same trouble.
func (s *channel) reportDirectly(inTouch bool, now time.Duration) {
	own := s.announcer.reports[s.Home]
	if now < s.nextDirect || own == nil || s.Entrance == nil || inTouch && !s.misaimed() && now-s.announcer.arrived[s.link.To] <= 2*s.timing.round {
		return
	}
	var payload []byte
	for _, r := range s.announcer.reports {
		if r != nil && r.from != s.link.To && (s.Entrance(r.status).ReceiverDown || r.measured && slices.ContainsFunc(r.inbound, inboundState.missesBeacons)) {
			payload = s.appendReport(payload, r, now)
		}
	}
	to := s.everyAddress()
	if s.nextDirect = now + s.timing.report + knockShare*s.airtime(max(s.ShardsFor(len(payload)), 1)*len(to)); len(payload) > 0 {
		s.paced.Enqueue(&pace.Job{Stripe: s.Cut(frame.Live, payload, 0), To: to, Sent: func(policy.Span, int) {}})
	}
}
