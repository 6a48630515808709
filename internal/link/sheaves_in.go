package link

import (
	"encoding/binary"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/kept"
	"meridian.example/meridian/internal/link/sheaf"
)

const (
	// Sheaves take at most maxSheafBytes of a receiver's disk, which holds the largest with all its parity.
	maxSheafBytes = 6 << 30
	// A decoded sheaf gives no more groups while sheafLead whole ones wait, so that those take little more of the disk.
	sheafLead = 4
	// A pile whose list of members has not come by listPatience after its last shard is given up.
	listPatience = 3 * time.Hour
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

// tendSheaves drops the piles that are of no more use, and has the leader take a step with one that is whole. It returns what reports say of them.
func (k *keeper) tendSheaves(view *keeperView, now time.Duration) (progress []sheafProgress) {
	restored := view.closings.ID() != k.sheavesClosing && k.sheavesSeen
	k.sheavesClosing, k.sheavesSeen = view.closings.ID(), true
	k.sheaves.Drop(func(p *sheaf.Pile) bool {
		if p.Sheaf == nil {
			return now-p.Touched > listPatience
		}
		return restored || !slices.ContainsFunc(p.Sheaf.Members, func(m group.Name) bool { return !view.useless(m.Cell) })
	})
	h, next := members{k.store, view, &k.sheafBuffer, now}, k.sheaves.Decoding()
	for _, p := range k.sheaves.Piles {
		if p.Sheaf != nil {
			whole := p.Whole(h)
			progress = append(progress, sheafProgress{p.Sheaf.Hash, p.Parity, whole, p.Sheaf.Entries(len(view.entries)), float64(p.Sheaf.Size()) / float64(p.Sheaf.Shards)})
			if whole && next == nil && slices.ContainsFunc(p.Sheaf.Members, func(m group.Name) bool { n, _ := h.Has(m, p.Sheaf.ShardSize); return n < m.Shards }) {
				next = p
			}
		}
	}
	waiting := 0
	for _, g := range k.store.Groups {
		if g.Lacks == 0 && g.Handed == 0 {
			waiting++
		}
	}
	if next == nil || !view.leading {
		k.sheafBuffer = nil
	} else if !next.Giving() || waiting < sheafLead {
		if err := k.sheaves.Decode(next, h); err != nil {
			k.warn("a sheaf could not be decoded, so more must be sent", "err", err)
		}
		k.wake()
	}
	return progress
}

// sheafProgress is what a report says of a sheaf that its outpost has some parity of.
type sheafProgress struct {
	hash    uint32
	parity  int
	whole   bool
	entries []spans.Set // by stream
	worth   float64     // entries a shard. It doesn't travel
}

func appendSheaves(dst []byte, sheaves []sheafProgress) []byte {
	if len(sheaves) == 0 {
		return dst
	}
	dst = wire.Uint(append(dst, tagSheaves), len(sheaves))
	for _, s := range sheaves {
		dst = wire.Bool(wire.Uint(binary.LittleEndian.AppendUint32(dst, s.hash), s.parity), s.whole)
		dst = appendSets(wire.Uint(dst, len(s.entries)), s.entries)
	}
	return dst
}

func readSheaves(in *wire.Reader) (sheaves []sheafProgress) {
	for range in.Below(sheaf.MaxPiles + 1) {
		s := sheafProgress{hash: readHash(in), parity: int(in.Below(sheaf.MaxShards + 1)), whole: in.Bool()}
		s.entries = readSets(in, int(in.Below(entry.MaxOutposts+1)))
		sheaves = append(sheaves, s)
	}
	return sheaves
}
