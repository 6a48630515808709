package stripes

import (
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/erasure"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
)

// Stripe is a payload cut into shards, with its parity. In the Group lane it is a run of a group's
// shards, all in Data.
type Stripe struct {
	Lane         frame.Lane
	Size         int // of a shard
	Data, Parity []byte
	Group        group.Name
	First        int           // the position of a run's first shard
	Places       []group.Place // in place of Group and First, for the shards of a sheaf
}

// Size is the size of a link's largest shard.
type Size int

// SizeOn gives it for a link.
func SizeOn(link network.Link) Size {
	return Size(link.DatagramBytes()-frame.Overhead) &^ 1
}

// ShardsFor is how many data shards a payload takes.
func (z Size) ShardsFor(bytes int) int { return (bytes + int(z) - 1) / int(z) }

// WireBytes is what a full shard costs a link, over IPv4.
func (z Size) WireBytes() int { return int(z) + frame.Overhead + network.HeaderBytes }

// Cut cuts a payload into shards and computes their parity. It takes ownership of the
// payload.
func (z Size) Cut(lane frame.Lane, payload []byte, parity int) *Stripe {
	k := z.ShardsFor(len(payload))
	size := (len(payload) + 2*k - 1) / (2 * k) * 2
	data := append(payload, make([]byte, k*size-len(payload))...) //nolint:gocritic // the payload is ours
	return &Stripe{Lane: lane, Size: size, Data: data, Parity: erasure.Encode(data, size, parity)}
}

// Shards counts data and parity.
func (st *Stripe) Shards() int { return (len(st.Data) + len(st.Parity)) / st.Size }

// Shard leaves the number of the stripe to the caller.
func (st *Stripe) Shard(i int) frame.Shard {
	if st.Places != nil {
		return frame.Shard{Lane: st.Lane, Group: st.Places[i].Name, Index: st.Places[i].Position, Bytes: st.Data[i*st.Size:][:st.Size]}
	}
	if st.Lane == frame.Group {
		return frame.Shard{Lane: st.Lane, Group: st.Group, Index: st.First + i, Bytes: st.Data[i*st.Size:][:st.Size]}
	}
	s := frame.Shard{Lane: st.Lane, Index: i, Data: len(st.Data) / st.Size, Parity: len(st.Parity) / st.Size}
	if i < s.Data {
		s.Bytes = st.Data[i*st.Size:][:st.Size]
	} else {
		s.Bytes = st.Parity[(i-s.Data)*st.Size:][:st.Size]
	}
	return s
}
