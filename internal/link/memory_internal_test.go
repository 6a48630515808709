package link

import (
	"log/slog"
	"testing"

	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/stripes"
)

// stuckLoop runs nothing.
type stuckLoop struct{ loop.Loop }

func (stuckLoop) Post(func()) {}

func TestEveryQueueBeforeTheInboxShrinksWhileMemoryIsShort(t *testing.T) {
	const shardBytes, stripeShards = 1 << 10, 1 << 10
	shard := func(stripe, index int) frame.Shard {
		return frame.Shard{Lane: frame.Live, Stripe: uint16(stripe), Index: index, Data: stripeShards, Bytes: make([]byte, shardBytes)}
	}
	complete := func(r *receiver, stripe, from int) (a *stripes.Assembly) {
		for i := from; i < stripeShards; i++ {
			a = r.assembler.Add(shard(stripe, i), 0)
		}
		return a
	}
	// Each gives the MiB that it kept of 40.
	for part, kept := range map[*memory.Part]func(*Links, *receiver) int{
		memory.Stripes: func(_ *Links, r *receiver) (n int) {
			for stripe := range 40 {
				r.assembler.Add(shard(stripe, 0), 0)
			}
			for n < 40 && complete(r, 39-n, 1) != nil {
				n++
			}
			return n
		},
		memory.Repairs: func(l *Links, r *receiver) int {
			for stripe := range 40 {
				l.unpack(r, complete(r, stripe, 0))
			}
			return int(l.unpacking.Held() >> 20)
		},
		memory.Shards: func(l *Links, _ *receiver) int {
			k := &keeper{Links: l, wake: func() {}, waiting: l.Options.Memory.Share(memory.Shards)}
			for range 40 * stripeShards {
				k.add(shard(0, 0), 0)
			}
			return k.arrivals.bytes >> 20
		},
	} {
		with := func(size int64) int {
			budget := memory.New(0)
			budget.Resize(size)
			l := &Links{control: stuckLoop{}, unpacking: budget.Share(memory.Repairs), Config: Config{
				Runtime: loop.NewReal(), Network: network.Scaled(2, 1), Log: slog.New(slog.DiscardHandler),
				Options: Options{Memory: budget},
			}}
			l.ends.Store(&ends{net: l.Network})
			return kept(l, l.newReceiver(l.Network.Links[0], frame.Key{}))
		}
		if usual, short := with(memory.ForParts), with(0); usual < 24 || short > usual/4 || short != int(part.Least>>20) {
			t.Errorf("%s take %d MiB, and %d while memory is short", part.Name, usual, short)
		}
	}
}
