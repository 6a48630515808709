package link

import (
	"encoding/binary"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/kept"
	"meridian.example/meridian/internal/link/sheaf"
)

const (
	// Sheaves take at most maxSheafBytes of a receiver's disk, which holds the largest with all its parity.
	maxSheafBytes = 6 << 30
	// A decoded sheaf gives no more groups while sheafLead whole ones of entries wait, so that those take little more of the disk.
	sheafLead = 4
	// A pile whose list of members has not come by listPatience after its last shard is given up. That outlasts the outages
	// of a link with a rhythm, which gets a few hundred shards through at the edges of each.
	listPatience = 3 * time.Hour
	// Any other is given up after pilePatience, which outlasts a conjunction. It may have come after a restore that cut its members.
	pilePatience = 16 * 24 * time.Hour
)

// members is the keeper as a sheaf.Holder. What is committed it reads from the ledger, as a sender would.
type members struct {
	store  *kept.Store
	view   *keeperView
	buffer *[]byte
	now    time.Duration
}

func (h members) Has(m group.Name, shardSize int) (int, func(int) bool) {
	switch g := h.store.Find(kept.Key{Name: m, ShardSize: shardSize}); {
	case h.view.useless(m.Cell) || g != nil && g.Lacks == 0:
		return m.Shards, nil
	case g == nil:
		return 0, nil
	default:
		return g.Data, g.Holds
	}
}

func (h members) Read(m group.Name, shardSize int) ([]byte, func(int) bool) {
	switch g := h.store.Find(kept.Key{Name: m, ShardSize: shardSize}); {
	case g != nil && g.Lacks == 0:
		data, _ := h.store.Rebuild(g)
		return data, nil
	case g != nil:
		return h.store.DataShards(g, h.buffer), g.Holds
	case int(m.Stream) < len(h.view.entries) && h.view.useless(m.Cell):
		source := group.Source{Record: recordsOf(h.view.streams, false), Trailer: h.view.labels, ShardSize: shardSize, Buffer: h.buffer}
		if layout, err := source.Survey(m.Cell); err == nil && layout.Name == m {
			return *h.buffer, nil
		}
	}
	return nil, nil
}

func (h members) Give(m group.Name, shardSize int, data []byte) {
	for i := range m.Shards {
		h.store.Add(m, i, data[i*shardSize:][:shardSize], h.now)
	}
}

// thresher is a replica's end of all sheaves. It belongs to the keeper's loop.
type thresher struct {
	*sheaf.Store
	buffer  []byte
	closing uint64 // under which the piles came
	memory  *memory.Share
	// done has the last sheaves whose members were all committed. Their parity goes on arriving for a round trip.
	done []uint32
}

func (t *thresher) add(shard frame.Shard, now time.Duration) {
	if !slices.Contains(t.done, shard.Group.Hash) {
		t.Add(group.Place{Name: shard.Group, Position: shard.Index}, shard.Bytes, now)
	}
}

// work drops the piles that are of no more use, and has the leader take a step with one that is whole. It
// returns what reports say of the piles, and whether it took a step, after which another is due.
func (t *thresher) work(groups *kept.Store, view *keeperView, now time.Duration) (progress []sheafProgress, stepped bool, err error) {
	restored := view.closings.ID() != t.closing
	t.closing = view.closings.ID()
	t.Drop(func(p *sheaf.Pile) bool {
		if p.Sheaf == nil {
			return now-p.Touched > listPatience
		}
		if slices.ContainsFunc(p.Sheaf.Members, func(m group.Name) bool { return !view.useless(m.Cell) }) {
			return restored || now-p.Touched > pilePatience
		}
		t.done = append(t.done[len(t.done)/sheaf.MaxPiles:], p.Sheaf.Hash)
		return true
	})
	h, next := members{groups, view, &t.buffer, now}, t.Decoding()
	for _, p := range t.Piles {
		if s := p.Sheaf; s != nil {
			whole, needed := p.Whole(h)
			progress = append(progress, sheafProgress{s.Hash, p.Parity, whole, s.Entries(len(view.entries)), float64(s.Size()) / float64(s.Shards)})
			if whole && needed && next == nil {
				next = p
			}
		}
	}
	waiting := 0
	for _, g := range groups.Groups {
		if g.Lacks == 0 && g.Handed == 0 && !g.Parcels {
			waiting++
		}
	}
	if stepped = next != nil && view.leading && (!next.Giving() || waiting < sheafLead); stepped {
		err = t.Decode(next, h)
	} else {
		t.buffer = nil
	}
	t.memory.Hold(t.Memory() + int64(cap(t.buffer)))
	return progress, stepped, err
}

// sheafProgress is what a report says of a sheaf that its outpost has some parity of.
type sheafProgress struct {
	hash    uint32
	parity  int
	whole   bool
	entries []spans.Set // by stream
	worth   float64     // entries a shard. It doesn't travel
}

// appendSheaves adds the record that follows a report, if there is anything to say.
func (r keptReport) appendSheaves(dst []byte) []byte {
	if len(r.sheaves) == 0 && r.cramped == 0 {
		return dst
	}
	dst = wire.Uint(wire.Uint(append(dst, tagSheaves), uint64(r.cramped)), len(r.sheaves))
	for _, s := range r.sheaves {
		dst = wire.Bool(wire.Uint(binary.LittleEndian.AppendUint32(dst, s.hash), s.parity), s.whole)
		dst = appendSets(wire.Uint(dst, len(s.entries)), s.entries)
	}
	return dst
}

func (r *keptReport) readSheaves(in *wire.Reader) {
	r.sheaves, r.cramped = nil, int64(in.Below(maxSheafBytes+1))
	for range in.Below(sheaf.MaxPiles + 1) {
		s := sheafProgress{hash: readHash(in), parity: int(in.Below(sheaf.MaxShards + 1)), whole: in.Bool()}
		s.entries = readSets(in, int(in.Below(entry.MaxOutposts+1)))
		r.sheaves = append(r.sheaves, s)
	}
}
