package link

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring/keyringtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/storage/block"
)

// The reference network's outposts and their shares of the traffic.
const (
	earth1, earth2, luna, mars, ceres = network.Earth1, network.Earth2, network.Luna, network.Mars, network.Ceres

	peakRate        = 400
	blockBytes      = 4.2 // an entry in a whole block
	plainBlockBytes = 5.0 // in one without a model
	plainBytes      = 8.0 // and in a shorter piece
	commitLatency   = time.Second
	// clockOrigin is what the outposts' clocks read at the start.
	clockOrigin entry.Time = 1e18
)

var shares = []float64{0.35, 0.30, 0.15, 0.15, 0.05}

// noise stands in for encoded entries, so that a wrong repair shows.
var noise = func() []byte {
	b := make([]byte, 1<<16)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// world is a network of Links over emulated links, in simulated time. Its
// outposts commit instantly to every replica, and hold no real entries.
type world struct {
	t        testing.TB
	sim      *loop.Sim
	net      *network.Network
	open     *network.Network // the links that lateness is measured against
	options  Options
	models   map[network.LinkID]*emulator.Model
	outposts []*outpost
	rate     float64          // entries a second, over all outposts
	wordy    int              // how many times more bytes than usual its entries take, for their memos
	moved    *network.Network // the network file, once it has changed
	// If detailBytes is set, payments between outposts have details of that size, or one in rareDetails does.
	detailBytes, rareDetails int
	tap                      func(network.LinkID, []byte)
	tapTo                    func(network.LinkID, network.Destination, []byte)
	noSheaves                bool // as beside the previous release
	shortest                 int  // shorter datagrams are lost
}

type outpost struct {
	*world
	id          entry.Outpost
	holdings    Holdings
	replicas    []*replica
	leader      *replica
	share       float64 // of the traffic
	owed        float64
	watermarks  map[int]StreamWatermark
	relayed     map[StreamWatermark]bool // every usable watermark of a neighbour that it has taken
	statuses    map[entry.Outpost]PeerStatus
	advices     []advice.Chunk
	parcels     routeSets // committed
	parcelBytes int
	forks       int
	spareDisk   func() int64
	skew        time.Duration // of its clock
	stalled     bool          // it takes nothing in
	births      []birth       // of its own entries
	readable    []spans.Set   // by stream: all that is held, but for the blocks that wait behind a gap for their model
	seen        []progress    // by stream: held and readable
	usable      []progress    // by stream: held without a gap

	mute         slots // the replicas whose datagrams are all lost
	receiverDown bool
	blocked      []network.Destination // the addresses that no link reaches, unknown to the outpost
}

type replica struct {
	*Links
	process *loop.Process
	slot    network.Slot
	disk    vfs.FS
}

type birth struct {
	entries entry.Range
	at      time.Duration
}

// progress is how late each of a stream's births was, beyond light time.
type progress struct {
	waiting []birth
	held    spans.Set
	next    int
	late    []time.Duration
}

func newWorld(t testing.TB, net *network.Network, replicas int, seed uint64, options Options) *world {
	w := &world{t: t, sim: loop.NewSim(seed), net: net, open: net, options: options, models: map[network.LinkID]*emulator.Model{}, rate: peakRate}
	net.ID = "test"
	if net.Genesis.IsZero() {
		net.Genesis = time.Unix(-1, 0) // so that no entry is an opening
	}
	for _, link := range net.Links {
		w.models[link.ID()] = emulator.NewModel(link, net.Speed, seed)
	}
	for i := range net.Outposts {
		if net.Outposts[i].Replicas[0].Link == "" { // a test that gives addresses chooses its own set-up
			net.Outposts[i].Receiver = "simulated"
		}
		n := len(net.Outposts)
		o := &outpost{
			world: w, id: entry.Outpost(i), share: share(entry.Outpost(i)), holdings: Holdings{Streams: make(fakeStreams, n), Status: noise[:400]},
			watermarks: map[int]StreamWatermark{}, relayed: map[StreamWatermark]bool{}, statuses: map[entry.Outpost]PeerStatus{}, seen: make([]progress, n), usable: make([]progress, n), readable: make([]spans.Set, n),
		}
		w.outposts = append(w.outposts, o)
		for range replicas {
			o.replicas = append(o.replicas, o.start())
		}
		o.elect()
		w.after(time.Duration(w.sim.Rand.Int64N(int64(time.Second))), o.step)
	}
	return w
}

func (w *world) now() time.Duration              { return w.net.Mission(w.sim.Now()) }
func (w *world) after(d time.Duration, f func()) { w.sim.After(w.net.Wall(d), f) }
func (w *world) run(d time.Duration)             { w.sim.Run(w.net.Wall(d)) }

// until runs until done holds, and says how long that took.
func (w *world) until(limit time.Duration, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now()
	for !done() {
		if w.now()-start > limit {
			w.t.Fatalf("not done after %v", limit)
		}
		w.run(time.Second)
	}
	return (w.now() - start).Round(time.Second)
}

func (o *outpost) start() *replica { return o.startOn(newDisk(), network.Slot(len(o.replicas))) }

func (o *outpost) startOn(fs vfs.FS, slot network.Slot) *replica {
	p := o.sim.NewProcess()
	send := func(id network.LinkID, to network.Destination, datagram []byte) int {
		if o.mute&(1<<slot) != 0 {
			return len(datagram) + network.HeaderBytes
		}
		return o.send(id, to, datagram)
	}
	return &replica{disk: fs, process: p, slot: slot, Links: Start(Config{
		Runtime: p, FS: fs, Dir: "shards", Network: o.net, Home: o.id, Slot: slot, Keys: keyringtest.Ring(o.net, o.id, nil), Ledger: o, Send: send, Entrance: readEntrance, Options: o.options,
		Addresses: func() *network.Network { return cmp.Or(o.moved, o.net) },
		Clock:     func() entry.Time { return clockOrigin.Add(o.now() + o.skew) },
		Damaged:   func(err error) { o.t.Errorf("asked for what is not held: %v", err) },

		AdoptContacts: o.adoptContacts,
		SpareDisk: func() int64 {
			if o.spareDisk == nil {
				return math.MaxInt64
			}
			return o.spareDisk()
		},
	})}
}

func (w *world) send(id network.LinkID, to network.Destination, datagram []byte) int {
	if w.tap != nil {
		w.tap(id, datagram)
	}
	if w.tapTo != nil {
		w.tapTo(id, to, datagram)
	}
	if len(datagram) < w.shortest {
		return len(datagram) + network.HeaderBytes
	}
	var arrivals [2]emulator.Arrival
	for _, a := range w.models[id].Send(arrivals[:0], w.now(), len(datagram)) {
		d := datagram
		if a.Bit >= 0 {
			d = a.Copy(datagram)
		}
		w.after(a.At-w.now(), func() { w.outposts[id.To].arrive(to, d) })
	}
	return len(datagram) + network.HeaderBytes
}

func (o *outpost) Holdings() *Holdings {
	h := o.holdings
	h.Status, h.Sheaves = o.withEntrance(h.Status), !o.noSheaves
	if o.detailBytes > 0 {
		h.Details = o.details()
	}
	if o.wordy > 1 {
		h.Streams = wordyStreams{o.streams(), o.wordy}
	}
	return &h
}

func (o *outpost) streams() fakeStreams { return o.holdings.Streams.(fakeStreams) }

func (o *outpost) elect() {
	o.leader = o.replicas[0]
	o.leader.SetLeading(true)
}

// killLeader restarts the leader's process, and has the next replica take over after gap.
func (o *outpost) killLeader(gap time.Duration) {
	o.leader.process.Kill()
	o.leader.Stop()
	restarted := o.startOn(o.leader.disk, o.leader.slot)
	o.leader, o.replicas = nil, append(o.replicas[1:], restarted)
	o.after(gap, o.elect)
}

// step does what a leader does every second.
func (o *outpost) step() {
	o.after(time.Second, o.step)
	leader := o.leader
	if leader == nil {
		return
	}
	var in Inbound
	if !o.stalled {
		in = leader.Take(4 << 20)
	}
	var cursor []byte
	if o.holdings.Seq%10 == 0 {
		cursor = leader.Cursor()
	}
	o.after(commitLatency, func() {
		if o.leader == leader {
			if cursor != nil {
				o.holdings.Cursor = cursor
			}
			o.commit(in)
		}
	})
}

func (o *outpost) commit(in Inbound) {
	streams, now := slices.Clone(o.streams()), o.now()
	for _, p := range in.Pieces {
		plain := !block.NeedsModel(p.Data)
		want := fakeEncoding(p.Stream, p.First, p.Last(), plain)
		if !bytes.Equal(p.Data, bytes.Repeat(want.Data, max(o.wordy, 1))) {
			o.t.Fatalf("%d got a damaged piece of stream %d", o.id, p.Stream)
		}
		if p.Chain != want.Chain {
			o.forks++
			continue
		}
		if streams[p.Stream] = streams[p.Stream].With(p.Range()); plain {
			o.readable[p.Stream] = o.readable[p.Stream].With(p.Range())
		}
	}
	for _, m := range in.Watermarks {
		if o.watermarks[m.slot()] = m; m.Clock == 0 {
			o.relayed[m] = true
		}
	}
	o.commitParcels(in)
	o.advices = append(o.advices, in.Advices...)
	for _, n := range in.Statuses {
		o.statuses[n.From] = n
	}
	count := streams.Count(o.id)
	if o.owed += o.rate * o.share; o.owed >= 1 && !o.holdings.Recovering {
		born := entry.Range{First: count + 1, Last: count + entry.Number(o.owed)}
		o.owed -= float64(born.Last - count)
		streams[o.id], o.births, count = streams[o.id].With(born), append(o.births, birth{born, now}), born.Last
	}
	watermark := StreamWatermark{Stream: o.id, Watermark: entry.Watermark{Count: count, Time: entry.Stamp(now)}, Clock: entry.Time(now)}
	o.holdings.Watermarks = append([]StreamWatermark{watermark}, o.holdings.Watermarks[min(1, len(o.holdings.Watermarks)):]...)
	o.holdings.Streams = streams
	o.holdings.Seq++
	for s, held := range streams {
		if home := o.outposts[s]; home != o {
			due := now - o.open.LightTime(home.id, o.id)
			o.readable[s] = o.readable[s].With(held.UpTo(held.Prefix())...)
			o.seen[s].advance(home.births, o.readable[s], due)
			o.usable[s].advance(home.births, held.UpTo(held.Prefix()), due)
		}
	}
}

func (p *progress) advance(births []birth, held spans.Set, due time.Duration) {
	known := len(p.waiting)
	for ; p.next < len(births) && births[p.next].at <= due; p.next++ {
		p.waiting = append(p.waiting, births[p.next])
	}
	if len(p.waiting) == 0 {
		return
	}
	// Thousands may wait for hours, and most seconds bring only the newest.
	gained := held.Minus(p.held)
	if p.held = held; len(gained) > 0 {
		known = min(known, sort.Search(known, func(i int) bool { return p.waiting[i].entries.Last >= gained[0].First }))
	}
	rest := slices.DeleteFunc(p.waiting[known:], func(b birth) bool {
		if !held.Covers(b.entries) {
			return false
		}
		p.late = append(p.late, due-b.at)
		return true
	})
	p.waiting = p.waiting[:known+len(rest)]
}

// watch starts measuring lateness afresh, against the links that are lit now and their true delays.
func (w *world) watch() {
	w.open = w.net.Clone()
	w.open.Links = slices.DeleteFunc(w.open.Links, func(l network.Link) bool { return w.models[l.ID()].Weather.Dark })
	for i, l := range w.open.Links {
		w.open.Links[i].Delay = w.models[l.ID()].At(w.now()).Delay
	}
	for _, o := range w.outposts {
		for s, home := range w.outposts {
			o.seen[s], o.usable[s] = progress{next: len(home.births)}, progress{next: len(home.births)}
		}
	}
}

// lateness is a quantile of the worst stream's delays. What is overdue counts
// as late as it is so far.
func (o *outpost) lateness(streams []progress, quantile float64) (worst time.Duration) {
	for s, p := range streams {
		late := slices.Clone(p.late)
		for _, b := range p.waiting {
			late = append(late, o.now()-o.open.LightTime(entry.Outpost(s), o.id)-b.at)
		}
		if slices.Sort(late); len(late) > 0 {
			worst = max(worst, late[int(quantile*float64(len(late)-1))])
		}
	}
	return worst.Round(100 * time.Millisecond)
}

// finalityLateness is the worst outpost's p99 wait for a stream, beyond light time.
func (w *world) finalityLateness() (worst time.Duration) {
	for _, o := range w.outposts {
		worst = max(worst, o.lateness(o.usable, 0.99))
	}
	return worst
}

func (w *world) setDark(dark bool, a entry.Outpost, others ...entry.Outpost) {
	for _, b := range others {
		if w.model(a, b) != nil {
			w.model(a, b).Weather.Dark, w.model(b, a).Weather.Dark = dark, dark
		}
	}
}

func (w *world) model(from, to entry.Outpost) *emulator.Model {
	return w.models[network.LinkID{From: from, To: to}]
}

// grow adds entries to a stream at once, at its home and at the given outposts.
func (w *world) grow(s entry.Outpost, entries float64, holders ...entry.Outpost) {
	all := entry.Range{First: 1, Last: w.outposts[s].streams().Count(s) + entry.Number(entries)}
	for _, id := range append(holders, s) {
		streams := slices.Clone(w.outposts[id].streams())
		streams[s] = streams[s].With(all)
		w.outposts[id].holdings.Streams = streams
	}
}

// caughtUp gives a test of whether every outpost holds all that exists now.
func (w *world) caughtUp() func() bool {
	var counts []entry.Number
	for _, o := range w.outposts {
		counts = append(counts, o.streams().Count(o.id))
	}
	return func() bool {
		for _, o := range w.outposts {
			for s, count := range counts {
				if o.streams().Count(entry.Outpost(s)) < count {
					return false
				}
			}
		}
		return true
	}
}

func share(s entry.Outpost) float64 {
	if int(s) < len(shares) {
		return shares[s]
	}
	return 0.01
}
