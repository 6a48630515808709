// Package link carries streams, marks and reports between outposts over
// one-way datagram links (R11), and repairs loss without round trips (R12).
//
// All that is sent goes in groups: a parcel of records, cut into shards, with
// parity sized to the link's loss. Two lanes share each link. The live lane
// floods what is new, once. The backlog lane sends whatever the far end has not
// reported and is not on its way, so it is also the retransmission that never
// gives up.
//
// Every replica runs a Links and hears every datagram, but only the leader
// sends. The caller must:
//
//   - show only committed state in Holdings, which is polled;
//   - call Lead as it gains and loses the lead;
//   - while it leads, commit what Take returns, and commit Cursor about every
//     ten mission seconds.
//
// Durations in this package are mission time unless they say otherwise.
package link

import (
	"log/slog"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/spans"
	"meridian.example/meridian/internal/storage/block"
)

// Format is the newest format that this release reads on links. It stands for
// the versions of all that crosses them. docs/formats/README.md has the rule
// for when a sender may move on to a new one.
const Format = 2

// Ledger is what the links see of their outpost.
type Ledger interface {
	// Holdings must be cheap and safe for concurrent use. It may give nil
	// while the replica has no state.
	Holdings() *Holdings
}

// Holdings is committed state. It never changes.
type Holdings struct {
	Streams Streams
	// Watermarks has the outpost's own watermark, and its promise if one is out.
	// Watermarks of other streams are relayed too, so they outlive a restart.
	Watermarks []StreamWatermark
	Names Names
	// Withheld is by stream, or nil. It marks those of which nothing held may be sent yet.
	Withheld   []bool
	Rank       uint64 // rises when the outpost is restored from backup
	Seq        uint64 // rises within a rank
	Recovering bool   // the outpost wants its own stream back
	Status       []byte // opaque, a few hundred bytes, flooded with reports
	Cursor     []byte // the last committed result of Links.Cursor
}

// Streams is a view of every stream, safe for concurrent use.
type Streams interface {
	// Count is how many entries are held without a gap.
	Count(s entry.Outpost) entry.Number
	// CountAt is how many of those have stamps up to stamp.
	CountAt(s entry.Outpost, stamp entry.Stamp) (entry.Number, error)
	// Ahead is what is held behind a gap, merged and in order.
	Ahead(s entry.Outpost) []entry.Range
	// StampNear is a stamp close to entry n's, found without I/O.
	StampNear(s entry.Outpost, n entry.Number) entry.Stamp
	// Chain is the chained hash after n entries.
	Chain(s entry.Outpost, n entry.Number) ([16]byte, error)
	// Piece gives a piece that contains first, and goes no further than it
	// must to reach last. It serves what is behind a gap too.
	Piece(s entry.Outpost, first, last entry.Number, plain bool) (block.Piece, error)
}

// StreamWatermark is a watermark as it travels.
type StreamWatermark struct {
	Stream    entry.Outpost
	Watermark entry.Watermark
	Clock     entry.Time // the sender's clock when it made the mark
	Promise   bool       // the watermark lies in the future
}

// PeerStatus is another outpost's Holdings.PeerStatus.
type PeerStatus struct {
	From       entry.Outpost
	Rank, Seq  uint64
	Recovering bool
	Data       []byte
	// Holds is what From holds of each stream, behind a gap too.
	Holds []spans.Set
}

// Inbound is what has been heard and should be committed.
type Inbound struct {
	Pieces []block.Piece
	Watermarks  []StreamWatermark
	Statuses  []PeerStatus
	// Outranked is notes of a lower rank than one heard before. Either of the two may be from a life that has ended.
	Outranked []PeerStatus
	// Lineage is the ID of the lineage by which the pieces and marks were admitted.
	Lineage uint64
}

// Config is what Start needs.
type Config struct {
	Runtime loop.Runtime
	Network *network.Network
	Home    entry.Outpost
	Keys    map[network.LinkID][32]byte // for each link to or from Home
	Ledger  Ledger
	// Send is given each datagram to keep. Flush, if set, is called after a
	// run of them, on the same loop.
	Send  func(link network.LinkID, datagram []byte)
	Flush func()
	// Wake, if set, tells the leader that Take has something.
	Wake func()
	// Forward, if set, should pass a parcel to the leader's Borrow. It may lose it.
	Forward func(parcel []byte)
	// Damaged, if set, is given errors from reading held entries.
	Damaged func(error)
	Log     *slog.Logger
	Options Options
}

// Links is one replica's end of all its outpost's links. Its methods are safe
// for concurrent use.
type Links struct {
	Config
	timing timing
	// control owns the fields below the blank line. Reading blocks, repairing
	// groups and pacing each have a loop, so that none holds up the others.
	control, building, repairing loop.Loop
	pacer                        *pacer
	in                           []*receiver // by the far outpost; nil where there is no link
	inbox                        *inbox
	stopped                      atomic.Bool
	waitingLoans                 atomic.Int32
	refused                      refusals
	warnings                     warnings
	status                       atomic.Pointer[Status]
	hint                         atomic.Pointer[cursor]

	out         []*sender
	news        *news
	routes      *routes
	live        liveSource
	streams     Streams // as of the last survey
	labels      []byte  // the records that name its incarnations
	labelled    bool
	withheld    []bool
	held        []spans.Set // in streams, by stream, with what is behind a gap
	openings    []spans.Set // by stream: what every outpost has from genesis
	aged, aging []spans.Set // what was held two rounds and one round ago
	names       Names       // as last followed
	leading     bool
	nextReport  time.Duration
	nextRound   time.Duration
	committed   seenCursor
}

// Start begins as a follower.
func Start(c Config) *Links {
	c.Options = c.Options.withDefaults()
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	n := len(c.Network.Outposts)
	l := &Links{
		Config: c, timing: newTiming(c.Network),
		control: c.Runtime.NewLoop("link"), building: c.Runtime.NewLoop("link-build"), repairing: c.Runtime.NewLoop("link-repair"),
		in: make([]*receiver, n), inbox: newInbox(n, c.Options.InboxBytes),
		news: newNews(n), aged: make([]spans.Set, n), aging: make([]spans.Set, n),
	}
	l.pacer = &pacer{links: l, loop: c.Runtime.NewLoop("link-pace")}
	for _, link := range c.Network.Links {
		if link.From != c.Home && link.To != c.Home {
			continue
		}
		secret, ok := c.Keys[link.ID()]
		if !ok {
			c.Log.Error("no key for a link, so it stays unused", "from", c.Network.Name(link.From), "to", c.Network.Name(link.To))
			continue
		}
		key := frame.Key{Network: c.Network.ID, Link: link.ID(), Secret: secret}
		if link.To == c.Home {
			l.in[link.From] = l.newReceiver(link, key)
		} else {
			l.out = append(l.out, l.newSender(link, key))
		}
	}
	l.status.Store(&Status{})
	if len(c.Network.Links) > 0 {
		l.control.Post(l.tick)
	}
	return l
}

// Stop ends all sending and receiving.
func (l *Links) Stop() { l.stopped.Store(true) }

// SetLeading starts or stops sending. A new leader is offered again all that this
// replica has heard and Holdings lack.
func (l *Links) SetLeading(leading bool) {
	if leading {
		l.inbox.offerAgain()
	}
	l.control.Post(func() {
		if leading == l.leading {
			return
		}
		l.leading = leading
		l.hint.Store(nil)
		for _, s := range l.out {
			s.reset()
		}
		l.live = liveSource{}
		l.wake()
	})
}

// Take returns what the leader should commit next: marks and notes that it has
// not yet been given, and about maxBytes of pieces, live ones first. When pieces
// pile up it gives more, up to 4 MiB, unless maxBytes is zero.
func (l *Links) Take(maxBytes int) Inbound {
	l.inbox.followNames(l.Ledger.Holdings())
	in, more := l.inbox.take(maxBytes, l.now())
	if more {
		l.control.Post(l.wake)
	}
	return in
}

func (l *Links) wake() {
	if l.leading && l.Wake != nil && l.inbox.ready() {
		l.Wake()
	}
}

func (l *Links) now() time.Duration { return l.Network.Mission(l.Runtime.Now()) }

// survey notes what is held, clears it from the inbox, and makes a report. It
// is not done at every commit, since a catch-up parks tens of thousands of pieces.
func (l *Links) survey(h *Holdings, now time.Duration) {
	l.labels, l.labelled, l.withheld = h.Names.appendLabels(nil, len(l.in)), h.Names.labelled(), h.Withheld
	l.streams, l.held = h.Streams, make([]spans.Set, len(l.in))
	for s := range l.held {
		stream := entry.Outpost(s)
		l.held[s] = spans.Set(h.Streams.Ahead(stream)).With(entry.Range{First: 1, Last: h.Streams.Count(stream)})
	}
	l.inbox.sweep(l.held, now-l.timing.patience)
	l.news.hearReport(l.report(h, now), now)
}

// findOpenings notes the entries that need cross no link. Those of a stream
// that can't be read are sent like any others.
func (l *Links) findOpenings(streams Streams) {
	l.openings = make([]spans.Set, len(l.in))
	for s := range l.openings {
		count, err := streams.CountAt(entry.Outpost(s), entry.OpeningsEnd(entry.TimeOf(l.Network.Genesis)))
		if err != nil {
			l.damaged(err)
			continue
		}
		l.openings[s] = spans.Of(entry.Range{First: 1, Last: count})
	}
}

// tick is the heartbeat of the control loop.
func (l *Links) tick() {
	if l.stopped.Load() {
		return
	}
	l.control.After(l.Network.Wall(l.timing.tick), l.tick)
	h, now := l.Ledger.Holdings(), l.now()
	if h == nil {
		return
	}
	if l.openings == nil {
		l.findOpenings(h.Streams)
	}
	l.committed.observe(h.Cursor, now)
	l.followNames(h)
	takingOver := l.leading && !l.live.started
	if takingOver {
		l.resume(h, now)
	}
	if takingOver || now >= l.nextReport {
		l.nextReport = now + l.timing.report - l.timing.tick/2
		l.survey(h, now)
		l.lend(now)
	}
	changed := false
	for _, s := range l.out {
		changed = s.observe(now) || changed
	}
	round := now >= l.nextRound
	if round {
		l.nextRound = now + l.timing.round
		l.aged, l.aging = l.aging, l.held
		l.inbox.repeatMarks()
		l.wake()
		l.reportAbandoned()
	}
	if round || changed {
		l.routes = l.newRoutes(now)
		l.publishStatus(now)
	}
	if !l.leading {
		return
	}
	for _, m := range h.Watermarks {
		l.news.hearMark(m)
	}
	l.cutLive(h, now)
	for _, s := range l.out {
		s.flushLive(now)
		s.feedBacklog(now, round || changed)
	}
	if round {
		l.publishCursor()
	}
}
