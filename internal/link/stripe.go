package link

import (
	"time"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/policy"
)

// stripe is a payload cut into shards, with its parity. In the Group lane it is a run of a group's
// shards, all in data.
type stripe struct {
	lane         frame.Lane
	size         int
	data, parity []byte
	group        group.Name
	first        int // the position of a run's first shard
	// gap is the least time before each shard from spreadFrom on, so that one
	// burst of loss can't take them all.
	gap        time.Duration
	spreadFrom int
	// to, if set, replaces the link's current destinations.
	to []network.Destination
	// sent runs on the control loop once the stripe has left or been dropped, with how many of
	// its shards left and when.
	sent func(left policy.Span, shards int)

	id         uint16
	next       int
	start, due time.Duration
}

// shardSize is the size of a link's largest shard.
type shardSize int

func shardSizeOf(link network.Link) shardSize {
	return shardSize(link.DatagramBytes()-frame.Overhead) &^ 1
}

// shardsFor is how many data shards a payload takes.
func (z shardSize) shardsFor(bytes int) int { return (bytes + int(z) - 1) / int(z) }

// wireBytes is what a full shard costs a link, over IPv4.
func (z shardSize) wireBytes() int { return int(z) + frame.Overhead + network.HeaderBytes }

// newStripe cuts a payload into shards and computes their parity. It takes ownership of the
// payload.
func (z shardSize) newStripe(lane frame.Lane, payload []byte, parity int) *stripe {
	k := z.shardsFor(len(payload))
	size := (len(payload) + 2*k - 1) / (2 * k) * 2
	data := append(payload, make([]byte, k*size-len(payload))...) //nolint:gocritic // the payload is ours
	return &stripe{lane: lane, size: size, data: data, parity: erasure.Encode(data, size, parity)}
}

func (st *stripe) shards() int { return (len(st.data) + len(st.parity)) / st.size }

func (st *stripe) shard(i int) frame.Shard {
	if st.lane == frame.Group {
		return frame.Shard{Lane: st.lane, Group: st.group, Index: st.first + i, Bytes: st.data[i*st.size:][:st.size]}
	}
	s := frame.Shard{Lane: st.lane, Stripe: st.id, Index: i, Data: len(st.data) / st.size, Parity: len(st.parity) / st.size}
	if i < s.Data {
		s.Bytes = st.data[i*st.size:][:st.size]
	} else {
		s.Bytes = st.parity[(i-s.Data)*st.size:][:st.size]
	}
	return s
}
