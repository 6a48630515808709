package link

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/link/pace"
)

// Config is what Start needs.
type Config struct {
	Runtime loop.Runtime
	// Network is as it is at the start. Holdings bring any change to its outposts and links.
	Network *network.Network
	// Addresses, if set, gives the network file as it is now. Only its addresses may have changed.
	Addresses func() *network.Network
	Home      entry.Outpost
	Slot      network.Slot
	Keys      *keyring.Ring
	Ledger    Ledger
	// Shards of unfinished groups are kept in Dir, which holds nothing else, and the folders "relayed" and "sheaves" lie beside it.
	// SpareDisk, if set, is how many more bytes they may take, or if it is negative, how many they should give up.
	FS        vfs.FS
	Dir       string
	SpareDisk func() int64
	// Clock reads the outpost's clock, which the replicas share and which outlasts a failover. It
	// gives zero while the time is unknown, and must be safe for concurrent use.
	Clock func() entry.Time
	// Send is given each datagram, and may keep it. It returns the datagram's size with its IP and
	// UDP headers. Flush, if set, is called after each run of datagrams, on the same loop.
	Send  func(link network.LinkID, to network.Destination, datagram []byte) (wireBytes int)
	Flush func()
	// Muffled, if set, reports whether Send is dropping every datagram on purpose.
	Muffled func() bool
	// Entrance, if set, reads from another outpost's Holdings.Status where it can be reached.
	Entrance func(status []byte) Entrance
	// Wake, if set, tells the leader that Take has something.
	Wake func()
	// Forward, if set, should pass a payload to the leader's AcceptForwarded. Delivery need not be
	// reliable.
	Forward func(payload []byte)
	// AdoptContacts, if set, should commit a newer contact plan that the leader has heard. It is
	// called again until Holdings show that plan.
	AdoptContacts func(*contacts.Plan)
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
	// The control loop owns the fields below the blank line. Making shards and
	// pacing datagrams each have a loop of their own, so that neither delays it.
	control, building loop.Loop
	pacer             *pace.Pacer
	founders          int
	ends              atomic.Pointer[ends]
	inbox             *inbox
	keeper            *keeper
	carrier           *carrier
	groupBuffer       []byte // the build loop owns it
	stopped           atomic.Bool
	unpacking         *memory.Share // the bytes of complete stripes, over all links
	surveying         *memory.Share // those of groupBuffer
	waitingForwards   atomic.Int32
	absences          absences
	relayed           relayedNotices
	refused           refusals
	warnings          warnings
	status            atomic.Pointer[Status]
	hint              atomic.Pointer[cursor]

	in           []*receiver // by the far outpost; nil where there is no link
	out          []*sender
	announcer    *announcer
	routes       *routes
	schedule     schedule // as of the last tick
	verdicts     verdicts
	learned      map[network.LinkID]*learned
	source       liveSource
	streams      Streams // as of the last call of refreshHeld
	labels       []byte  // the records that name its incarnations
	sheavesRead  bool
	labelled     bool
	withheld     []bool
	usable       []StreamWatermark // of other streams, in those Holdings
	held         []spans.Set       // in streams, by stream, with what is behind a gap
	openings     []spans.Set       // by stream: what every outpost has from genesis
	aged, aging  []spans.Set       // what was held two rounds and one round ago
	incarnations Incarnations      // as of the last call of followIncarnations
	leading      bool
	ticking      bool
	started      time.Duration
	nextReport   time.Duration
	nextRound    time.Duration
	committed    seenCursor

	committedContacts *contacts.Plan // as of the last tick
	heardContacts     heardContacts
	advices           advices
	stock             parcelStock
	noticed           [entry.MaxOutposts]sentNotice // by the far outpost
}

const relayedDir, sheavesDir = "relayed", "sheaves"

func (c *Config) beside(name string) string { return c.FS.PathJoin(c.FS.PathDir(c.Dir), name) }

// DiskBytes adds up the folders that SpareDisk limits. It reads the disk.
func (c *Config) DiskBytes() int64 {
	return disk.BytesUnder(c.FS, c.Dir) + disk.BytesUnder(c.FS, c.beside(relayedDir)) + disk.BytesUnder(c.FS, c.beside(sheavesDir))
}

// Start starts the links of a replica, as a follower.
func Start(c Config) *Links {
	c.Options = c.Options.withDefaults()
	if c.Log == nil {
		c.Log = slog.New(slog.DiscardHandler)
	}
	n := len(c.Network.Outposts)
	l := &Links{
		Config: c, timing: newTiming(c.Network),
		control: c.Runtime.NewLoop("link"), building: c.Runtime.NewLoop("link-build"),
		founders: c.Network.Founders(), inbox: newInbox(n, c.Options.InboxBytes, c.Options.Memory),
		unpacking: c.Options.Memory.Share(memory.Repairs), surveying: c.Options.Memory.Share(memory.Surveying),
		learned: map[network.LinkID]*learned{}, announcer: newAnnouncer(n), aged: make([]spans.Set, n), aging: make([]spans.Set, n),
	}
	keeping := c.Runtime.NewLoop("link-keep")
	l.started, l.keeper = l.now(), l.newKeeper(keeping)
	l.carrier = &carrier{loop: keeping, fs: c.FS, dir: c.beside(relayedDir), spareDisk: l.spareDisk, waiting: l.keeper.waiting, failed: func(err error) {
		l.warn("cannot keep parcels for other outposts on disk, so their details may come late", "err", err)
	}}
	l.pacer = pace.New(pace.Config{Runtime: c.Runtime, Network: c.Network, Send: c.Send, Flush: c.Flush, Control: l.control, Stopped: &l.stopped})
	l.status.Store(&Status{Network: c.Network})
	l.openLinks(c.Network)
	return l
}

// Stop ends all sending and receiving.
func (l *Links) Stop() { l.stopped.Store(true) }

// SetLeading starts or stops sending. When the replica becomes the leader, Take offers again
// everything that it has heard and that Holdings still lack.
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
		l.source, l.nextReport = liveSource{}, 0
		l.wake()
	})
}

// Take returns what the leader should commit next: the watermarks and statuses that it has not yet
// been given, and about maxBytes of pieces, live ones first. When pieces pile up it returns more
// than maxBytes, up to 4 MiB. If maxBytes is zero it returns no pieces.
func (l *Links) Take(maxBytes int) Inbound {
	l.inbox.followIncarnations(l.Ledger.Holdings())
	return l.withNews(l.taken(l.inbox.take(maxBytes, l.now())))
}

// TakeLive is Take without the backlog's pieces. It gives parcels of both lanes.
func (l *Links) TakeLive(maxBytes int) Inbound {
	l.inbox.followIncarnations(l.Ledger.Holdings())
	return l.withNews(l.taken(l.inbox.takeWith(maxBytes, l.now(), (*heardPiece).live, (*heardPiece).isParcel)))
}

// TakeBacklog is Take with only the backlog's pieces, and their LastClosing.
func (l *Links) TakeBacklog(maxBytes int) Inbound {
	l.inbox.followIncarnations(l.Ledger.Holdings())
	return l.taken(l.inbox.takeBacklog(maxBytes, l.now()))
}

func (l *Links) withNews(in Inbound) Inbound {
	in.Advices = l.advices.take()
	return in
}

// taken has the inbox refilled, and the leader woken if more is waiting.
func (l *Links) taken(in Inbound, more bool) Inbound {
	if len(in.Pieces)+len(in.Parcels) > 0 {
		l.keeper.nudge()
	}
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
