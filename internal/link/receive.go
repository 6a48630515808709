package link

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
)

// Bounds on one link's groups.
const (
	maxAssemblies    = 64
	maxAssemblyBytes = 36 << 20 // three of the largest, in progress or waiting for a loop
)

// receiver is the near end of one inbound link.
type receiver struct {
	link    network.Link
	silence time.Duration
	waiting atomic.Int64 // bytes of complete groups that are not yet unpacked

	mu         sync.Mutex
	opener     *frame.Opener
	litSince   time.Duration
	lastHeard  time.Duration // starts as now: a new process has no reason to think a link dark
	assemblies []*assembly   // roughly by last use
	abandoned  []shortfall   // not yet logged
}

// assembly collects one group. It stays behind, empty, to swallow spare shards.
type assembly struct {
	first   frame.Shard // without its bytes
	size    int
	began   time.Duration
	touched time.Duration
	missing int // how many more shards it takes
	shards
}

type shards struct {
	data   []byte
	have   []bool
	parity [][]byte
}

func (l *Links) newReceiver(link network.Link, key frame.Key) *receiver {
	now := l.now()
	return &receiver{
		link: link, silence: l.timing.silence, litSince: now, lastHeard: now,
		opener: frame.NewOpener(key, priorLoss(link), 2*link.Jitter+l.timing.edge),
	}
}

func priorLoss(link network.Link) erasure.Loss {
	return erasure.Loss{Rate: link.Loss, Burst: link.Burst}
}

func (r *receiver) hearing(now time.Duration) hearing {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now-r.lastHeard > r.silence {
		r.abandon(len(r.assemblies))
		return hearing{from: r.link.From, lasted: now - r.lastHeard, loss: priorLoss(r.link).Clamp()}
	}
	return hearing{from: r.link.From, lit: true, lasted: now - r.litSince, loss: r.opener.Loss()}
}

// Deliver takes a datagram from the network. It keeps no reference to it.
func (l *Links) Deliver(datagram []byte) {
	if l.stopped.Load() {
		return
	}
	from, err := frame.Sender(datagram)
	if err == nil && (int(from) >= len(l.in) || l.in[from] == nil) {
		err = frame.ErrForged
	}
	if err != nil {
		l.refuse(err)
		return
	}
	r := l.in[from]
	group, err := r.receive(datagram, l.now())
	if err != nil {
		l.refuse(err)
	} else if group != nil {
		l.unpack(r, group)
	}
}

// receive returns the group that a datagram completes, if any.
func (r *receiver) receive(datagram []byte, now time.Duration) (*assembly, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	shard, err := r.opener.Open(datagram, now)
	if err != nil {
		return nil, err
	}
	if now-r.lastHeard > r.silence {
		r.litSince = now
		r.opener.Outage()
	}
	r.lastHeard = now

	a := r.assemblyOf(shard, now)
	a.touched = now
	if a.missing == 0 || !a.add(shard) || a.missing > 0 {
		return nil, nil
	}
	complete := *a
	a.shards = shards{}
	return &complete, nil
}

func (r *receiver) assemblyOf(shard frame.Shard, now time.Duration) *assembly {
	for _, a := range slices.Backward(r.assemblies) {
		f := &a.first
		if f.Stripe == shard.Stripe && f.Session == shard.Session && f.Data == shard.Data && f.Parity == shard.Parity && a.size == len(shard.Bytes) {
			return a
		}
	}
	a := &assembly{first: shard, size: len(shard.Bytes), began: now, missing: shard.Data}
	a.first.Bytes = nil
	r.makeRoom(shard.Data*a.size, now)
	a.shards = shards{make([]byte, shard.Data*a.size), make([]bool, shard.Data), make([][]byte, shard.Parity)}
	r.assemblies = append(r.assemblies, a)
	return a
}

// makeRoom drops the groups that have gone longest without a shard.
func (r *receiver) makeRoom(bytes int, now time.Duration) {
	slices.SortStableFunc(r.assemblies, func(a, b *assembly) int { return cmp.Compare(a.touched, b.touched) })
	for _, a := range r.assemblies {
		bytes += len(a.data)
	}
	drop := 0
	for _, a := range r.assemblies {
		if bytes <= maxAssemblyBytes && len(r.assemblies)-drop < maxAssemblies && now-a.touched <= r.silence {
			break
		}
		bytes -= len(a.data)
		drop++
	}
	r.abandon(drop)
}

// abandon drops the first n groups.
func (r *receiver) abandon(n int) {
	for _, a := range r.assemblies[:n] {
		if a.missing > 0 && a.first.Lane == frame.Backlog && len(r.abandoned) < maxAssemblies {
			r.abandoned = append(r.abandoned, shortfall{a.first.Data, a.first.Parity, a.missing})
		}
	}
	r.assemblies = slices.Delete(r.assemblies, 0, n)
}

// shortfall is a backlog group that never got enough shards.
type shortfall struct{ data, parity, lacked int }

// reportAbandoned logs lost groups. An outage or a failover cuts one short too.
func (l *Links) reportAbandoned() {
	for _, r := range l.in {
		if r == nil {
			continue
		}
		r.mu.Lock()
		lost := r.abandoned
		r.abandoned = nil
		r.mu.Unlock()
		for _, g := range lost {
			l.warn("a backlog group stayed incomplete", "from", l.Network.Name(r.link.From), "data", g.data, "parity", g.parity, "lacked", g.lacked)
		}
	}
}

func (a *assembly) add(s frame.Shard) (fresh bool) {
	if i := s.Index - s.Data; i >= 0 {
		if a.parity[i] != nil {
			return false
		}
		a.parity[i] = slices.Clone(s.Bytes)
	} else {
		if a.have[s.Index] {
			return false
		}
		a.have[s.Index] = true
		copy(a.data[s.Index*a.size:], s.Bytes)
	}
	a.missing--
	return true
}

// unpack repairs and reads a complete group. Only the backlog's are large
// enough to need the repair loop, and live ones must not queue behind them.
func (l *Links) unpack(r *receiver, a *assembly) {
	bytes := int64(len(a.data))
	if r.waiting.Add(bytes) > maxAssemblyBytes {
		r.waiting.Add(-bytes)
		l.refused.overflow.Add(1)
		l.warn("dropping a group, since repair has fallen behind", "from", l.Network.Name(r.link.From))
		return
	}
	worker := l.control
	if a.first.Lane == frame.Backlog {
		worker = l.repairing
	}
	worker.Post(func() {
		if slices.Contains(a.have, false) {
			erasure.Repair(a.data, a.have, a.parity)
		}
		p, err := readParcel(a.data, len(l.in), a.began-r.link.Delay)
		l.control.Post(func() {
			r.waiting.Add(-bytes)
			if err != nil {
				l.refuse(err)
				return
			}
			l.accept(p, a.first.Lane)
		})
	})
}

func (l *Links) accept(p parcel, lane frame.Lane) {
	h, now := l.Ledger.Holdings(), l.now()
	recovering := h != nil && h.Recovering
	l.followNames(h)
	for _, piece := range p.pieces {
		if !l.names.admits(p.labels, piece.Stream) {
			continue
		}
		if piece.Stream != l.Home || recovering {
			l.acceptPiece(h, heardPiece{Piece: piece, lane: lane, heard: now}, p.labels)
		}
		if l.leading && lane == frame.Live && piece.Stream != l.Home {
			l.flood(piece)
		}
	}
	for _, m := range p.marks {
		if !l.names.admits(p.labels, m.Stream) {
			continue
		}
		if m.Stream != l.Home && l.news.hearMark(m) {
			l.inbox.addMark(m, p.labels)
		}
	}
	for _, r := range p.reports {
		old := l.news.reports[r.from]
		if r.from != l.Home && old != nil && r.rank < old.rank {
			l.inbox.addOutranked(r.asNote())
		}
		if r.from == l.Home || !l.news.hearReport(r, now) {
			continue
		}
		l.inbox.addNote(r.asNote())
		if old != nil && old.rank != r.rank {
			l.forgetFlightsTo(r.from)
		}
	}
	l.wake()
}

// acceptPiece keeps a piece that Holdings lack. Of those that they have, it
// checks a sample, and keeps one whose chain differs so that the store can call
// the fork. A fork that grows is caught anyway, by its first new piece.
func (l *Links) acceptPiece(h *Holdings, p heardPiece, by labels) {
	if h != nil && p.Last() <= h.Streams.Count(p.Stream) {
		if !l.leading || !l.inbox.sampleDue(p.Stream, p.heard, l.timing.round) {
			return
		}
		if chain, err := h.Streams.Chain(p.Stream, p.Last()); err != nil || chain == p.Chain {
			return
		}
		p.suspect = true
	}
	if dropped := l.inbox.addPiece(p, by, l.leading); dropped > 0 {
		l.refused.overflow.Add(uint64(dropped))
		l.warn("dropping heard entries, which are not committed as fast as they come", "leading", l.leading)
	}
}

type refusals struct{ forged, repeated, version, malformed, overflow atomic.Uint64 }

func (l *Links) refuse(err error) {
	switch {
	case errors.Is(err, frame.ErrForged):
		l.refused.forged.Add(1)
	case errors.Is(err, frame.ErrRepeated):
		l.refused.repeated.Add(1)
	case errors.Is(err, disk.ErrVersion):
		if l.refused.version.Add(1) == 1 {
			l.Log.Warn("refusing datagrams; upgrade this outpost if another runs a newer release", "err", err)
		}
	default:
		l.refused.malformed.Add(1)
	}
}
