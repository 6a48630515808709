package keyring

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// notice is what one end of a link tells the other. The cards prove themselves, so they are taken even
// when the ends have no key in common. The rest counts only if the MAC is right.
type notice struct {
	// Card is the sender's, or zero at generation 0.
	Card Card
	// Yours is the receiver's newest card, which the receiver may have lost in a restore.
	Yours Card
	// Proof is the Founder's.
	Proof Secret
	// Sends and Holds are generations of the sender and of the receiver. No replica of the sender sends under older ones any more.
	Sends, Holds Generation
	// Accepts is the oldest of the receiver's generations that the sender accepts.
	Accepts Generation
	// MAC is under the link key that the card's generation makes with Holds.
	MAC [sha256.Size]byte
}

// NoticeBytes is the length of every notice.
var NoticeBytes = binary.Size(notice{})

func (n notice) mac(linkKey Secret) [sha256.Size]byte {
	clear(n.MAC[:])
	key := linkKey.derive("notice")
	mac := hmac.New(sha256.New, key[:])
	mac.Write(encode(nil, n))
	return [sha256.Size]byte(mac.Sum(nil))
}

// Notice gives what to tell an outpost with which this one has a link, or nil if neither has ever rotated.
// Urgent says that a rotation is under way between the two. A notice should be repeated for ever, since a restore can make the far end forget it.
func (r *Ring) Notice(far string) (_ []byte, urgent bool) {
	v := r.View()
	if v.InUse == 0 && len(v.Known[far].Cards) == 0 {
		return nil, false
	}
	r.mu.Lock()
	agreed := newView(v.secrets, r.settled)
	r.mu.Unlock()
	p, settled := v.peer(far), agreed.peer(far)
	n := notice{
		Card: v.Known[v.secrets.Outpost].Newest(), Yours: p.Newest(),
		Sends: agreed.sendingTo(settled), Holds: settled.Newest().Generation, Accepts: settled.Oldest,
	}
	if v.secrets.Grant != nil {
		n.Proof = v.secrets.Grant.Founders[far].Proof
	}
	if pair, ok := v.pair(far, v.InUse, n.Holds); ok {
		n.MAC = n.mac(pair.To)
	}
	return encode(nil, n), v.Awaits(far) || settled.Oldest < p.Newest().Generation
}

// Hear takes a notice that claims to come from far, and reports whether it changed the ring.
func (r *Ring) Hear(far string, data []byte) (changed bool) {
	var n notice
	if !decode(data, &n) {
		return false
	}
	changed = r.change(func(d *draft) {
		want := proof(d.First, far, n.Card.Admin)
		d.admit(far, n.Card, d.Grant == nil && hmac.Equal(n.Proof[:], want[:]))
		d.admit(d.Outpost, n.Yours, false)
	})
	v := r.View()
	pair, ok := v.pair(far, n.Holds, n.Card.Generation)
	if !ok || n.Holds < v.Known[far].Needs || n.Sends > n.Card.Generation || n.Accepts > n.Holds {
		return changed
	}
	if want := n.mac(pair.From); !hmac.Equal(n.MAC[:], want[:]) {
		return changed
	}
	return r.change(func(d *draft) {
		d.raise(far, Peer{Holds: n.Holds, Accepts: n.Accepts})
		was := r.moved[far]
		r.moved[far] = Peer{Oldest: max(was.Oldest, n.Sends), Needs: max(was.Needs, n.Holds)}
	}) || changed
}
