package link

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/kept"
	"meridian.example/meridian/internal/link/sheaf"
)

const (
	// Shards wait in memory until the next tick or until there are flushBytes of them, unless their group is small. Beyond
	// their share of memory the disk has fallen behind, and they are dropped.
	flushBytes = 1 << 20
	// firstChunkBytes holds the largest shard. An idle keeper gives its chunk up, so most are never filled.
	firstChunkBytes = 4 << 10
	// Kept shards take at most maxKeptBytes of the disk, which holds a whole conjunction twice over. On
	// a disk that is nearly full they shrink to minKeptBytes, which still holds a weave.
	maxKeptBytes, minKeptBytes = 4 << 30, 128 << 20
	// While whole groups of entries wait, a large group of parcels is taken in only once in yieldFloods. That is about their share of the link.
	yieldFloods = 5
)

// keeper is this replica's end of all groups. It keeps their shards on a loop of its own, and hands
// each group to the inbox once it is whole and there is room.
type keeper struct {
	*Links
	wake       func()
	working    atomic.Bool  // it has groups, or has not yet looked for any
	handing    atomic.Bool  // a group is on its way to the inbox
	sheafBytes atomic.Int64 // as of the last flush
	view       atomic.Pointer[keeperView]
	waiting    *memory.Share // the shards that have yet to reach the store

	mu            sync.Mutex
	arrivals      arrivals
	progress      []groupProgress
	sheafProgress []sheafProgress
	// uncounted is when the oldest shard came that progress leaves out, or pending if there is none.
	uncounted time.Duration

	// The keeper's loop owns these.
	store   *kept.Store
	sheaves thresher
	spare   arrivals
	heldAt  time.Duration // when a group was last found to be committed
	// parcelsDue is when a large group of parcels may next go before waiting entries.
	parcelsDue time.Duration
}

// keeperView is what the control loop last showed the keeper.
type keeperView struct {
	inventory
	streams Streams
	labels  []byte
	leading bool
	// reports show which parcels have reached their destinations, under these closings.
	reports  []*report
	closings closing.Closings
}

// useless reports whether all that a cell has is here or where it was going, or the cell is of an outpost that is unknown.
func (v *keeperView) useless(c group.Cell) bool {
	if int(max(c.Stream, c.To)) >= len(v.entries) || v.of(c.Track).Covers(c.Entries()) {
		return true
	}
	return c.Parcels && int(c.To) < len(v.reports) && v.reports[c.To].has(c.Route(), v.closings).Covers(c.Entries())
}

type arrivals struct {
	shards []frame.Shard
	// chunk has the newest shards' bytes. It never grows, since each earlier array would live on in its shards.
	chunk []byte
	bytes int
	since time.Duration
}

func (a *arrivals) add(shard frame.Shard) {
	if cap(a.chunk)-len(a.chunk) < len(shard.Bytes) {
		a.chunk = make([]byte, 0, min(max(2*cap(a.chunk), firstChunkBytes), 2*flushBytes))
	}
	a.chunk, a.bytes = append(a.chunk, shard.Bytes...), a.bytes+len(shard.Bytes)
	shard.Bytes = a.chunk[len(a.chunk)-len(shard.Bytes):]
	a.shards = append(a.shards, shard)
}

// emptied keeps only the last chunk, for the next turn.
func (a *arrivals) emptied() arrivals {
	clear(a.shards)
	return arrivals{shards: a.shards[:0], chunk: a.chunk[:0]}
}

func (l *Links) newKeeper(on loop.Loop) *keeper {
	k := &keeper{Links: l, uncounted: -maxAge, waiting: l.Options.Memory.Share(memory.Shards)}
	k.wake = loop.Trigger(on, k.work)
	k.working.Store(true)
	return k
}

// add takes a copy of a shard. Any goroutine may call it.
func (k *keeper) add(shard frame.Shard, now time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	a := &k.arrivals
	if !k.waiting.Take(int64(len(shard.Bytes))) {
		k.refused.overflow.Add(1)
		k.warn("dropping shards, since the disk has fallen behind")
		return
	}
	if len(a.shards) == 0 {
		a.since, k.uncounted = now, min(k.uncounted, now)
		k.working.Store(true)
	}
	if a.add(shard); a.bytes > flushBytes || shard.Group.Blocks() == 1 {
		k.wake()
	}
}

// nudge has the keeper do what is due, if it has any groups.
func (k *keeper) nudge() {
	if k.working.Load() {
		k.wake()
	}
}

func (k *keeper) work() {
	view, now := k.view.Load(), k.now()
	if k.stopped.Load() || view == nil {
		return
	}
	if k.store == nil {
		k.store = kept.Open(k.FS, k.Dir, k.Options.Memory, now)
		k.sheaves = thresher{Store: sheaf.Open(k.FS, k.sheafDir("in"), now), closing: view.closings.ID(), memory: k.Options.Memory.Share(memory.Rebuilding)}
		_ = k.FS.RemoveAll(k.sheafDir("out")) // an earlier process made them
	}
	useless := view.useless
	k.store.Drop(func(g *kept.Group) bool {
		if useless(g.Cell) {
			k.heldAt = now
		}
		return useless(g.Cell) || g.Handed >= maxOffers && k.lostFromInbox(g, now)
	})

	k.mu.Lock()
	a := k.arrivals
	k.arrivals = k.spare
	k.mu.Unlock()
	unwritten := 0
	for i, shard := range a.shards {
		if shard.Group.Sheaf {
			k.sheaves.add(shard, now)
			unwritten += len(shard.Bytes)
		} else if !useless(shard.Group.Cell) {
			k.store.Add(shard.Group, shard.Index, shard.Bytes, now)
			unwritten += len(shard.Bytes)
		}
		// The store takes a copy, so what has piled up goes a part at a time, and is let go as it does.
		if a.shards[i] = (frame.Shard{}); unwritten > 4*flushBytes {
			k.flush(now)
			unwritten = 0
		}
	}
	k.spare = a.emptied()
	k.flush(now)
	k.waiting.Add(-int64(a.bytes))
	sheaves, stepped, err := k.sheaves.work(k.store, view, now)
	if err != nil {
		k.warn("a sheaf could not be decoded, so more must be sent", "err", err)
	}
	if k.sheafBytes.Store(k.sheaves.Bytes()); stepped {
		k.wake()
	}
	if !k.handing.Load() {
		k.handOn(view, now)
	}
	k.publish(sheaves)
}

func (k *keeper) flush(now time.Duration) {
	if err := k.store.Flush(k.diskLimit(), now); err != nil {
		k.warn("cannot keep shards on disk, so a few are kept in memory and a backlog may take longer", "err", err)
	}
	k.sheafBytes.Store(k.sheaves.Bytes())
	if err := k.sheaves.Flush(k.sheafRoom()); err != nil {
		k.warn("cannot keep a sheaf on disk, so a backlog may take longer", "err", err)
	}
}

// sheafRoom is the bytes that sheaves may take. Any goroutine may call it.
func (k *keeper) sheafRoom() int64 {
	return min(max(k.sheafBytes.Load()+min(k.spareDisk(), maxSheafBytes), 0), maxSheafBytes)
}

func (k *keeper) diskLimit() int64 {
	return min(max(k.store.Bytes()+min(k.spareDisk(), maxKeptBytes), minKeptBytes), maxKeptBytes)
}

// lostFromInbox reports whether a group that was handed on has left the inbox without being committed.
func (k *keeper) lostFromInbox(g *kept.Group, now time.Duration) bool {
	return now-g.HandedAt > k.timing.commitTimeout && !k.inbox.hasAny(g.Track, g.Entries())
}

// wanted reports whether a whole group should be rebuilt. A follower leaves that work to the leader,
// unless the leader has passed the group over or stopped, and so seems to lack it. Each replica carries parcels for others by itself.
func (k *keeper) wanted(g *kept.Group, view *keeperView, now time.Duration) bool {
	if g.Handed > 0 {
		return k.lostFromInbox(g, now)
	}
	if view.leading || g.Parcels && g.To != k.Home {
		return true
	}
	after := g.Entries().Last + 1
	passed := view.of(g.Track).Covers(entry.Range{First: after, Last: after})
	return now-g.Touched > k.timing.commitTimeout && (passed || now-k.heldAt > k.timing.commitTimeout)
}

// yields reports whether a group has so many details for this ledger that entries should go first. Finality waits for
// those, and a ledger that is behind its link would otherwise give most of its time to details (journal/references.md).
func (k *keeper) yields(g *kept.Group) bool { return g.Parcels && g.To == k.Home && g.Shards > minRun }

// handOn rebuilds one group. Woven groups finish at about the same time, and the store must park any
// that comes early. So each of several blocks waits a little for earlier ones of its stream that are still arriving.
// A small group behind large ones probably has live entries, and goes first.
func (k *keeper) handOn(view *keeperView, now time.Duration) {
	first := map[group.Track]*kept.Group{}
	var ready []*kept.Group
	for _, g := range k.store.Groups {
		whole := g.Lacks == 0 && k.wanted(g, view, now)
		if whole {
			ready = append(ready, g)
		}
		arriving := g.Lacks > 0 && now-g.Touched < 2*k.timing.report
		if f := first[g.Track]; (whole || arriving) && (f == nil || g.Entries().First < f.Entries().First) {
			first[g.Track] = g
		}
	}
	if now < k.parcelsDue && slices.ContainsFunc(ready, func(g *kept.Group) bool { return !g.Parcels }) {
		ready = slices.DeleteFunc(ready, k.yields)
	}
	i := slices.IndexFunc(ready, func(g *kept.Group) bool {
		return g.Blocks() <= freshBlocks && first[g.Track].Blocks() > freshBlocks && k.inbox.hasRoom(g.Cell)
	})
	if i < 0 {
		i = slices.IndexFunc(ready, func(g *kept.Group) bool {
			return (g == first[g.Track] || g.Blocks() == 1 || first[g.Track].Lacks > 0 && now-g.Touched > k.timing.flood) && k.inbox.hasRoom(g.Cell)
		})
	}
	if i < 0 {
		return
	}
	g := ready[i]
	if k.yields(g) {
		k.parcelsDue = now + yieldFloods*k.timing.flood
	}
	data, err := k.store.Rebuild(g)
	if err != nil {
		k.warn("a group's kept shards were damaged, so more must be sent", "stream", k.net().Name(g.Stream), "first", g.Entries().First)
		return
	}
	g.Handed, g.HandedAt = g.Handed+1, now
	p, err := readPayload(data, k.founders, now)
	if err != nil {
		k.refuse(err)
		return
	}
	k.handing.Store(true)
	entries, levelled := levellingOf(g.Cell, p.pieces)
	k.control.Post(func() {
		if k.accept(payload{pieces: p.pieces, parcels: p.parcels, labels: p.labels}, frame.Backlog); levelled {
			k.inbox.level(entries)
		}
		k.handing.Store(false)
		k.wake()
	})
}

func (k *keeper) publish(sheaves []sheafProgress) {
	progress := make([]groupProgress, len(k.store.Groups))
	for i, g := range k.store.Groups {
		progress[i] = groupProgress{hash: g.Hash, lacks: g.Lacks, cell: g.Cell, share: 1 - float64(g.Lacks)/float64(g.Shards)}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	switch k.progress, k.sheafProgress, k.uncounted = progress, sheaves, pending; {
	case len(k.arrivals.shards) > 0:
		k.uncounted = k.arrivals.since
	case len(progress)+len(k.sheaves.Piles) == 0:
		k.working.Store(false)
		k.store.Rest()
		k.arrivals, k.spare = arrivals{}, arrivals{}
	}
}

// keptReport is what a report says of the groups that its outpost has begun and not committed.
type keptReport struct {
	// age is how long before the report the count was made. It is maxAge while the disk is being read.
	age     time.Duration
	groups  []groupProgress
	sheaves []sheafProgress // they travel in a record of their own
	// cramped, in the same record, is by how many bytes its room for sheaves is less than maxSheafBytes.
	cramped int64
}

type groupProgress struct {
	hash  uint32
	lacks int
	// share is how much of the cell has come. Neither travels.
	cell  group.Cell
	share float64
}

func (k *keeper) report(now time.Duration) keptReport {
	k.mu.Lock()
	defer k.mu.Unlock()
	r := keptReport{age: min(max(now-k.uncounted, 0), maxAge), groups: k.progress, sheaves: k.sheafProgress}
	if k.sheavesRead {
		r.cramped = maxSheafBytes - k.sheafRoom()
	}
	return r
}

// byHash gives a function from any group to the shards that it lacks.
func (r keptReport) byHash() func(group.Name) int {
	lacks := make(map[uint32]int, len(r.groups))
	for _, g := range r.groups {
		lacks[g.hash] = g.lacks
	}
	return func(n group.Name) int {
		if shards, ok := lacks[n.Hash]; ok {
			return min(shards, n.Shards)
		}
		return n.Shards
	}
}

// gainedOn reports whether any group has had more shards since an earlier report.
func (r keptReport) gainedOn(old keptReport) bool {
	lacked, parity := old.byHash(), func(r keptReport) (all int) {
		for _, s := range r.sheaves {
			all += s.parity
		}
		return all
	}
	return parity(r) > parity(old) || slices.ContainsFunc(r.groups, func(g groupProgress) bool {
		return g.lacks < lacked(group.Name{Hash: g.hash, Shards: group.MaxShards})
	})
}

// append adds the record that follows a report, if there is anything to say.
func (r keptReport) append(dst []byte) []byte {
	if r.age == 0 && len(r.groups) == 0 {
		return dst
	}
	dst = wire.Uint(appendAge(append(dst, tagKept), r.age), len(r.groups))
	for _, g := range r.groups {
		dst = wire.Uint(binary.LittleEndian.AppendUint32(dst, g.hash), g.lacks)
	}
	return dst
}

func readKeptReport(in *wire.Reader) keptReport {
	r := keptReport{age: readAge(in)}
	for range in.Below(kept.MaxGroups + 1) {
		r.groups = append(r.groups, groupProgress{hash: readHash(in), lacks: int(in.Below(group.MaxShards + 1))})
	}
	return r
}

func readHash(in *wire.Reader) uint32 {
	var hash [4]byte
	copy(hash[:], in.Fixed(len(hash)))
	return binary.LittleEndian.Uint32(hash[:])
}
