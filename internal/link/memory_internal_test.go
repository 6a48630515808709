package link

import (
	"log/slog"
	"testing"

	"meridian.example/meridian/internal/base/loop"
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
	for name, kept := range map[string]func(*Links, *receiver) int{
		"stripes that lack shards": func(_ *Links, r *receiver) (n int) {
			for stripe := range 40 {
				r.assembler.Add(shard(stripe, 0), 0)
			}
			for n < 40 && complete(r, 39-n, 1) != nil {
				n++
			}
			return n
		},
		"stripes that wait for repair": func(l *Links, r *receiver) int {
			for stripe := range 40 {
				l.unpack(r, complete(r, stripe, 0))
			}
			return int(l.unpacking.Load() >> 20)
		},
		"shards that wait for the disk": func(l *Links, _ *receiver) int {
			k := &keeper{Links: l, wake: func() {}}
			for range 40 * stripeShards {
				k.add(shard(0, 0), 0)
			}
			return k.arrivals.bytes >> 20
		},
	} {
		with := func(short bool) int {
			l := &Links{control: stuckLoop{}, Config: Config{
				Runtime: loop.NewReal(), Network: network.Scaled(2, 1), Log: slog.New(slog.DiscardHandler),
				Options: Options{MemoryShort: func() bool { return short }},
			}}
			return kept(l, l.newReceiver(l.Network.Links[0], frame.Key{}))
		}
		if usual, short := with(false), with(true); usual < 24 || short != usual/4 {
			t.Errorf("%s take %d MiB, and %d while memory is short", name, usual, short)
		}
	}
}
