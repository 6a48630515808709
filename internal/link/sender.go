package link

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/link/stripes"
)

// sender decides what goes out on one link. It belongs to the control loop.
type sender struct {
	*channel
	live   *liveLane
	repair *repairLane
	// briefPass means that the last pass may have been over before a group could be read.
	briefPass bool
}

// channel is what is known of one link out, and where its datagrams go. Followers keep it too.
type channel struct {
	*Links
	stripes.Size
	aim
	link         network.Link
	index        int // in Network.Links
	paced        *pace.Link
	part         int // its rank among the links to the far end
	use          usage
	current      conditions   // as of the last tick
	pace         int64        // bits a second: the stated rate, within what an emulator can carry
	measuredLoss erasure.Loss // as of the last tick
	past         pastLoss
	trust
	overdrive
	caller
	contactsCopy contactsCopy
	missedAt     atomic.Int64 // see Unanswered
	nextBeacon   time.Duration
	laneEnds     pace.Ends // as the pacer was last told
	// These are the memory of the live lane's queue, and of the runs that the repair lane has made.
	liveShare, weaveShare *memory.Share
}

func (l *Links) newSender(link network.Link, key frame.Key) *sender {
	s := &sender{channel: &channel{Links: l, Size: stripes.SizeOn(link), link: link, laneEnds: pace.Endless}}
	s.findPlace()
	s.liveShare, s.weaveShare = l.Options.Memory.Share(memory.Live), l.Options.Memory.Share(memory.Weave)
	s.belief.lit, s.paced = true, l.pacer.NewLink(key)
	s.openLanes()
	s.startAiming()
	s.followConditions(l.now())
	s.followLoss(l.now())
	return s
}

func (s *sender) openLanes() {
	s.liveShare.Hold(0)
	s.weaveShare.Hold(0)
	s.live = &liveLane{channel: s.channel}
	s.repair = &repairLane{channel: s.channel, live: s.live, planDue: true}
	s.repair.backlog = backlog{grid: group.Grid{Most: s.groupBlocksTo(s.link.To)}, shardSize: (s.link.DatagramBytes() - frame.GroupOverhead) &^ 1}
	s.repair.parcels = backlog{grid: group.Grid{Most: parcelBlocks}, shardSize: s.repair.backlog.shardSize}
	s.live.busy = s.repair.busy
}

// reset discards both lanes, when leadership changes.
func (s *sender) reset() {
	s.live.retired = true
	s.repair.forget()
	s.paced.Clear(frame.Live)
	s.paced.Clear(frame.Group)
	s.openLanes()
}

// breakOff drops what is queued, at either end of a planned gap. What waits through the gap is no longer live.
// The shards that a brief pass has made are kept for the next, or else every pass might make them and none send them.
func (s *sender) breakOff(now time.Duration) {
	if s.state != resting {
		id := s.link.ID()
		end := s.schedule.began(id, now)
		s.briefPass = end-s.schedule.began(id, end-1) < s.timing.edge
	}
	if s.paced.Clear(frame.Live); !s.briefPass {
		s.paced.Clear(frame.Group)
		s.repair.job = nil
	}
	s.live.breakOff()
	s.repair.backlog.policy.Interrupt()
	s.repair.parcels.policy.Interrupt()
	s.repair.timeline, s.repair.restTill = timeline{}, 0
}

func (s *channel) long() bool { return s.delay() >= longDelay }

// oneWay reports whether the link has no opposite, so that the far end's reports come only by way of other outposts.
func (s *channel) oneWay() bool {
	_, ok := s.net().Link(network.LinkID{From: s.link.To, To: s.Home})
	return !ok
}

// far is the far end's newest report, or nil.
func (s *channel) far() *report { return s.announcer.reports[s.link.To] }

// farHolds is what the far end is known to hold of a stream.
func (s *channel) farHolds(stream entry.Outpost) spans.Set {
	if far := s.far(); far != nil {
		return far.held[stream]
	}
	return s.openings[stream]
}

// beyond is the numbers of a track that need not cross the link.
func (s *channel) beyond(t group.Track) spans.Set {
	if t.Parcels {
		return s.parcelsBeyond(t.Route())
	}
	return s.farHolds(t.Stream)
}

// wanted reports whether the far end accepts a stream. An outpost accepts its own stream only
// while it is recovering.
func (s *channel) wanted(stream entry.Outpost) bool {
	return stream != s.link.To || s.far() != nil && s.far().recovering
}

func (s *channel) maySend(stream entry.Outpost) bool {
	return s.wanted(stream) && (s.withheld == nil || !s.withheld[stream])
}

// airtime is how long the link takes to send this many full datagrams.
func (s *channel) airtime(shards int) time.Duration {
	return pace.Transmission(shards*s.WireBytes(), s.paced.Rate())
}

// findPlace notes where the link stands among the network's.
func (s *channel) findPlace() {
	links := s.net().Links
	s.index, s.part = slices.Index(links, s.link), 0
	for _, other := range links[:s.index] {
		if other.To == s.link.To {
			s.part++
		}
	}
}
