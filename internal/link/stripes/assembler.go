// Package stripes cuts payloads into stripes of data and parity shards, and puts them together again.
package stripes

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
)

// maxAssemblies bounds the stripes that one link may have incomplete, however small they are.
const maxAssemblies = 64

// Assembler collects one link's shards into stripes. It is not safe for concurrent use.
type Assembler struct {
	Patience   time.Duration // for a stripe's next shard
	Share      *memory.Share
	assemblies []*Assembly // roughly by last use
}

// Assembly is the shards of one stripe. Once the stripe is complete the Assembler keeps it
// without its data, so that late shards are ignored and don't start a new one.
type Assembly struct {
	Began time.Duration

	first   frame.Shard // without its bytes
	size    int
	touched time.Duration
	missing int // how many more shards it takes
	shards
}

type shards struct {
	data   []byte
	have   []bool
	parity [][]byte
}

// Add takes a copy of a shard, and returns the stripe that it completes, if any.
func (r *Assembler) Add(shard frame.Shard, now time.Duration) *Assembly {
	a := r.assemblyOf(shard, now)
	a.touched = now
	if a.missing == 0 || !a.add(shard) || a.missing > 0 {
		return nil
	}
	complete := *a
	r.Share.Add(-int64(len(a.data)))
	a.shards = shards{}
	return &complete
}

// Clear forgets every stripe.
func (r *Assembler) Clear() {
	r.assemblies = nil
	r.Share.Hold(0)
}

// Lane is the stripe's lane.
func (a *Assembly) Lane() frame.Lane { return a.first.Lane }

// Bytes is the size of the stripe's data.
func (a *Assembly) Bytes() int { return len(a.data) }

// Payload rebuilds a complete stripe's lost data from its parity.
func (a *Assembly) Payload() []byte {
	if slices.Contains(a.have, false) {
		erasure.Repair(a.data, a.have, a.parity)
	}
	return a.data
}

func (r *Assembler) assemblyOf(shard frame.Shard, now time.Duration) *Assembly {
	for _, a := range slices.Backward(r.assemblies) {
		f := &a.first
		if f.Stripe == shard.Stripe && f.Session == shard.Session && f.Data == shard.Data && f.Parity == shard.Parity && a.size == len(shard.Bytes) {
			return a
		}
	}
	a := &Assembly{first: shard, size: len(shard.Bytes), Began: now, missing: shard.Data}
	a.first.Bytes = nil
	r.makeRoom(shard.Data*a.size, now)
	a.shards = shards{make([]byte, shard.Data*a.size), make([]bool, shard.Data), make([][]byte, shard.Parity)}
	r.assemblies = append(r.assemblies, a)
	return a
}

// makeRoom drops the stripes that have gone longest without a shard.
func (r *Assembler) makeRoom(bytes int, now time.Duration) {
	slices.SortStableFunc(r.assemblies, func(a, b *Assembly) int { return cmp.Compare(a.touched, b.touched) })
	bytes += int(r.Share.Held())
	limit := int(r.Share.Limit())
	drop := 0
	for _, a := range r.assemblies {
		if bytes <= limit && len(r.assemblies)-drop < maxAssemblies && now-a.touched <= r.Patience {
			break
		}
		bytes -= len(a.data)
		drop++
	}
	r.assemblies = slices.Delete(r.assemblies, 0, drop)
	r.Share.Hold(int64(bytes))
}

func (a *Assembly) add(s frame.Shard) (fresh bool) {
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
