package keyring

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"
)

// Known is all that an outpost has learned of rotations, by outpost, its own included. It holds no secret,
// and is empty until some outpost rotates. A value that a Ring has given out never changes.
type Known map[string]Peer

// Peer is what is known of one outpost's keys. An outpost's own has only Cards and Oldest.
type Peer struct {
	// Cards rise by generation. Those before Oldest are dropped.
	Cards []Card `json:",omitempty"`
	// Oldest is the first of its generations that has not ended.
	Oldest Generation `json:",omitempty"`
	// Holds is the newest of our generations whose card all its replicas have.
	Holds Generation `json:",omitempty"`
	// Needs is the oldest of our generations under which its datagrams may still arrive.
	Needs Generation `json:",omitempty"`
	// Accepts is the oldest of our generations that it last said it accepts.
	Accepts Generation `json:",omitempty"`
	// Former has the last few cards that were dropped. They open nothing, and are in no sum and no message.
	Former []Card `json:"-"`
}

// formerCards covers a move, and a few rotations or repeats of it before its restore is agreed.
const formerCards = 6

// WithFormer is k as a replica keeps it for its own next start. Merging that drops the former cards again, and so remembers them.
func (k Known) WithFormer() Known {
	all := Known{}
	for name, p := range k {
		p.Cards, p.Former = slices.Concat(p.Former, p.Cards), nil
		all[name] = p
	}
	return all
}

// Sum is the same for two values only if they are equal. It is 0 for an empty one.
func (k Known) Sum() uint64 {
	if len(k) == 0 {
		return 0
	}
	sum := sha256.Sum256(must(json.Marshal(k)))
	return binary.LittleEndian.Uint64(sum[:])
}

// Newest is the card of the last generation, or the zero Card.
func (p Peer) Newest() Card {
	if len(p.Cards) == 0 {
		return Card{}
	}
	return p.Cards[len(p.Cards)-1]
}

func (p Peer) equal(q Peer) bool {
	return slices.Equal(p.Cards, q.Cards) && p.Oldest == q.Oldest && p.Holds == q.Holds && p.Needs == q.Needs && p.Accepts == q.Accepts
}

// lacks reports whether a card would add anything. Two admin folders can sign one generation with different ends, and the stricter counts.
func (p Peer) lacks(c Card) bool {
	return c.Generation >= max(p.Oldest, 1) && !slices.ContainsFunc(p.Cards, func(has Card) bool { return has.Generation == c.Generation && has.Oldest >= c.Oldest })
}

func (p Peer) with(c Card) Peer {
	p.Cards = append(slices.DeleteFunc(slices.Clone(p.Cards), func(has Card) bool { return has.Generation == c.Generation }), c)
	slices.SortFunc(p.Cards, func(a, b Card) int { return cmp.Compare(a.Generation, b.Generation) })
	return p.endedBefore(c.Oldest)
}

// endedBefore never ends the newest generation, so no false word can leave a link without a key.
func (p Peer) endedBefore(g Generation) Peer {
	p.Oldest = max(p.Oldest, min(g, p.Newest().Generation))
	for len(p.Cards) > 0 && p.Cards[0].Generation < p.Oldest {
		p.Former = append(slices.Clip(p.Former[max(len(p.Former)+1-formerCards, 0):]), p.Cards[0])
		p.Cards = p.Cards[1:]
	}
	return p
}

// raisedTo takes the greater of each number, up to our own newest generation.
func (p Peer) raisedTo(q Peer, own Generation) Peer {
	p.Holds, p.Needs, p.Accepts = max(p.Holds, min(q.Holds, own)), max(p.Needs, min(q.Needs, own)), max(p.Accepts, min(q.Accepts, own))
	return p.endedBefore(q.Oldest)
}
