package link

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/pace"
	"meridian.example/meridian/internal/storage/block"
)

// conjunction is a blackout of Mars and the catch-up after it.
type conjunction struct {
	// shrink divides the long links' light times and rates, and so the backlog
	// by its square, to make a test quick.
	shrink float64
	// thin divides only the rates, the load and the backlog, and leaves out the links that don't come back.
	thin        float64
	payments    float64 // at full size
	outOfMars   bool    // the large backlog is Mars's own
	loss, burst float64
	rate        int64           // of the long links, if not the reference
	returning   []entry.Outpost // whose channels with Mars come back; earth-1 if nil
	seed        uint64
	// lightTimes is how long each of the stages before the return lasts, if not 3.
	lightTimes  float64
	farOnly     bool // the catch-up ends when the far end of the busy link holds what the near end held
	options     Options
	detailBytes int            // of each payment between outposts
	during      func(w *world) // called as the links come back
	// file changes the network file, atStart the truth from the start, and inBlackout the truth
	// while Mars is dark.
	file                func(*network.Network)
	atStart, inBlackout func(*world)
}

const fullConjunction = 483_840_000

type outcome struct {
	took, floor time.Duration
	wireBytes   float64 // for each entry delivered on the busy link
	overCoded   float64 // wire bytes over coded bytes, until the last entry that was needed had left
	live        time.Duration
	livePercent float64
	// trueFloor allows for the true rate, loss and darkness, IP headers and the live entries' coded bytes.
	trueFloor time.Duration
	// ideal is when a perfect code, which needs no reports and no margins, would have finished in our datagrams and beside our live lane.
	ideal   time.Duration
	inOrder float64 // the share of the backlog that could be final after three quarters of the time
	// standstill is the longest that this share stayed the same, once entries could have arrived.
	standstill time.Duration
	lag        time.Duration // the mean time by which an entry came in order later than at the floor
	details    time.Duration // until Mars had all of the backlog's
}

func (o outcome) String() string {
	return fmt.Sprintf("%.1f min, %.3f times the floor of %.1f, %.0f%% in order, still for %.0f min, lag %.0f min, %.2f B an entry, %.3f times the coded bytes, live p99 %v on %.1f%% of the bytes",
		o.took.Minutes(), o.overFloor(), o.trueFloor.Minutes(), 100*o.inOrder, o.standstill.Minutes(), o.lag.Minutes(), o.wireBytes, o.overCoded, o.live, o.livePercent)
}

func (o outcome) overFloor() float64 { return float64(o.took) / float64(o.trueFloor) }

// capacity is the bytes of datagrams that a link would deliver in the next second.
func (w *world) capacity(id network.LinkID) float64 {
	m := w.models[id]
	if now := m.At(w.now()); now.Lit {
		return float64(now.Rate) / 8 * (1 - m.Weather.Loss) * network.MaxDatagram / (network.MaxDatagram + network.HeaderBytes)
	}
	return 0
}

// idealSender follows a code with no waste over the links to Mars.
type idealSender struct {
	unsent float64
	live   map[entry.Outpost]uint64 // the bytes of the other lanes, by sender
}

func newIdealSender(w *world, coded float64, senders []entry.Outpost) *idealSender {
	piece := fakePiece(earth1, 1, block.Size)
	s := &idealSender{coded * float64(len(appendPiece(nil, piece))) / blockBytes / block.Size, map[entry.Outpost]uint64{}}
	for _, from := range senders {
		s.live[from] = w.outposts[from].sentBesideGroups(mars)
	}
	return s
}

func (s *idealSender) done() bool { return s.unsent <= 0 }

func (s *idealSender) second(w *world) {
	for from, before := range s.live {
		id, sent := network.LinkID{From: from, To: mars}, w.outposts[from].sentBesideGroups(mars)
		link, _ := w.net.Link(id)
		share := pace.Headroom - float64(max(sent, before)-before)*8/float64(link.Rate)
		s.live[from], s.unsent = sent, s.unsent-w.capacity(id)*share*(1-float64(frame.GroupOverhead)/network.MaxDatagram)
	}
}

func (o *outpost) sentBesideGroups(to entry.Outpost) (bytes uint64) {
	if o.leader == nil {
		return 0
	}
	for _, s := range o.leader.out {
		if s.link.To == to {
			bytes = s.paced.Sent[frame.Live].Load() + s.paced.Sent[frame.Beacon].Load() + s.paced.Sent[frame.Call].Load()
		}
	}
	return bytes
}

// shrunk is the reference network with its long links scaled down.
func shrunk(shrink, loss, burst float64) *network.Network {
	net := network.Reference()
	for i := range net.Links {
		if l := &net.Links[i]; isLong(*l) {
			l.Delay, l.Rate = time.Duration(float64(l.Delay)/shrink), int64(float64(l.Rate)/shrink)
			l.Loss, l.Burst = loss, burst
		}
	}
	return net
}

// returned runs until the links have come back. It gives the payments that were made in the dark.
func (c conjunction) returned(t testing.TB) (*world, float64) {
	net, thin := shrunk(c.shrink, c.loss, c.burst), cmp.Or(c.thin, 1)
	for i := range net.Links {
		if l := &net.Links[i]; isLong(*l) {
			l.Rate = int64(float64(cmp.Or(c.rate, l.Rate)) / thin)
		}
	}
	if c.thin > 0 {
		c.options.GroupBlocks, c.options.Intake = int(256/min(thin, 4)), Options{}.withDefaults().Intake/thin
		net.Links = slices.DeleteFunc(net.Links, func(l network.Link) bool { return l.From+l.To == mars+ceres && !slices.Contains(c.returning, ceres) })
	}
	if c.file != nil {
		c.file(net)
	}
	w := newWorld(t, net, 1, c.seed, c.options)
	if w.detailBytes = c.detailBytes; c.atStart != nil {
		c.atStart(w)
	}
	w.rate = peakRate / c.shrink / thin
	for _, o := range w.outposts {
		o.holdings.Status = o.holdings.Status[:len(o.holdings.Status)/int(thin)]
	}
	light := net.LightTime(earth1, mars)
	stage := scale(light, cmp.Or(c.lightTimes, 3))
	w.run(stage)
	w.setDark(true, mars, earth1, ceres)
	w.run(stage)
	if c.inBlackout != nil {
		c.inBlackout(w)
	}

	payments := cmp.Or(c.payments, fullConjunction) / c.shrink / c.shrink / thin
	inner := []entry.Outpost{earth1, earth2, luna, ceres}
	if c.outOfMars {
		w.grow(mars, payments*(1-share(mars)))
	} else {
		w.grow(mars, payments*share(mars))
		for _, s := range inner {
			w.grow(s, payments*share(s), inner...)
		}
	}
	w.run(stage - light + time.Duration(w.sim.Rand.Int64N(int64(light)))) // anywhere in the dark cycle

	w.setDark(false, mars, c.returning...)
	w.watch()
	if c.during != nil {
		c.during(w)
	}
	return w, payments
}

func (c conjunction) run(t testing.TB) outcome {
	if c.returning == nil {
		c.returning = []entry.Outpost{earth1}
	}
	w, payments := c.returned(t)
	net, busy := w.net, network.LinkID{From: earth1, To: mars}
	light := net.LightTime(earth1, mars)
	if c.outOfMars {
		busy = network.LinkID{From: mars, To: earth1}
	}
	far := w.outposts[busy.To]
	held := func() (n entry.Number) {
		for s, set := range far.streams() {
			if entry.Outpost(s) != far.id {
				n += set.Size()
			}
		}
		return n
	}
	link, _ := net.Link(busy)
	sending := time.Duration(payments * (1 - share(mars)) * blockBytes * 8 / float64(link.Rate) * float64(time.Second))
	o := outcome{floor: light + sending}
	if c.outOfMars {
		o.floor += net.LightTime(earth1, ceres)
	}
	liveSent := func() uint64 {
		for _, l := range w.outposts[busy.From].leader.Status().Links {
			if l.ID == busy {
				return l.SentLive
			}
		}
		return 0
	}
	heldBefore, sentBefore, liveBefore := held(), w.models[busy].Counters.Sent.Bytes, liveSent()
	var sentBy []uint64 // each second
	caughtUp := w.caughtUp()
	if c.farOnly {
		caughtUp = far.caughtUpWith(w.outposts[busy.From])
	}
	detailed := w.detailed(mars)
	slowed := map[network.LinkID]bool{}
	var ordered []float64 // each second
	start, unsent := w.now(), sending.Seconds()*float64(link.Rate)/8
	all := unsent
	before, whole := far.streams(), w.outposts[busy.From].streams()
	ideal := newIdealSender(w, all, c.returning)
	o.took = w.until(40*o.floor, func() bool {
		if unsent > 0 {
			o.lag -= scale(time.Second, unsent/all)
			unsent += w.rate * (1 - share(mars)) * blockBytes
			for _, o := range c.returning {
				unsent -= w.capacity(network.LinkID{From: o, To: mars})
			}
			o.trueFloor = w.now() - start + w.models[busy].At(w.now()).Delay
		}
		if !ideal.done() {
			ideal.second(w)
			o.ideal = w.now() - start + w.models[busy].At(w.now()).Delay
		}
		least := 1.0
		for s := range far.streams() {
			if s := entry.Outpost(s); s != far.id && whole.Count(s) > before.Count(s) {
				least = min(least, float64(far.streams().Count(s)-before.Count(s))/float64(whole.Count(s)-before.Count(s)))
			}
		}
		ordered, o.lag = append(ordered, least), o.lag+scale(time.Second, 1-least)
		for id, m := range w.models {
			slowed[id] = slowed[id] || m.Weather.Rate != 0
		}
		sentBy = append(sentBy, w.models[busy].Counters.Sent.Bytes-sentBefore)
		return caughtUp()
	})
	o.lag -= light
	o.inOrder = ordered[len(ordered)*3/4]
	for i, moved := int(light.Seconds()), int(light.Seconds()); i < len(ordered); i++ {
		if ordered[i] > ordered[moved] {
			moved = i
		}
		o.standstill = max(o.standstill, time.Duration(i-moved)*time.Second)
	}
	lastLeft := max(len(sentBy)-1-int((o.floor-sending).Seconds()), 0)
	o.overCoded = float64(sentBy[lastLeft]) / float64(held()-heldBefore) / blockBytes
	sent := float64(w.models[busy].Counters.Sent.Bytes - sentBefore)
	o.wireBytes, o.live = sent/float64(held()-heldBefore), far.lateness(far.seen, 0.99)
	o.livePercent = 100 * float64(max(liveSent(), liveBefore)-liveBefore) / sent
	if c.detailBytes > 0 {
		o.details = o.took + w.until(40*o.floor, detailed)
	}
	for id, m := range w.models {
		if m.Counters.Overflow.Datagrams > 0 && !slowed[id] {
			t.Errorf("%v overflowed its queue %d times", id, m.Counters.Overflow.Datagrams)
		}
	}
	return o
}

// Things that happen during a catch-up, at a share of a light time.
func killAt(at entry.Outpost, lightTimes float64) func(*world) {
	return func(w *world) {
		o := w.outposts[at]
		o.replicas = append(o.replicas, o.start()) // a follower, which would only slow the test until now
		w.after(w.lightTimes(lightTimes), func() { o.killLeader(failoverGap) })
	}
}

func blackoutAt(lightTimes, lasting float64) func(*world) {
	return func(w *world) {
		w.after(w.lightTimes(lightTimes), func() { w.setDark(true, mars, earth1) })
		w.after(w.lightTimes(lightTimes+lasting), func() { w.setDark(false, mars, earth1) })
	}
}

// failoverGap is 150 ms of wall time at 60x.
const failoverGap = 9 * time.Second

func (w *world) lightTimes(n float64) time.Duration {
	return time.Duration(n * float64(w.net.LightTime(earth1, mars)))
}

// caughtUpWith gives a test of whether an outpost holds all that another holds now.
func (o *outpost) caughtUpWith(other *outpost) func() bool {
	var counts []entry.Number
	for _, held := range other.streams() {
		counts = append(counts, held.Prefix())
	}
	return func() bool { return o.holdsAll(counts) }
}
