package keyring

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"slices"
	"sync"
)

// View is a ring at one moment. It never changes.
type View struct {
	Known Known
	// Sum is Known.Sum().
	Sum uint64
	// InUse is the outpost's newest announced generation, and Oldest is the first whose tokens have not ended.
	InUse, Oldest Generation
	// Held is the newest generation whose secret this replica has. It is below InUse if the replica has missed a rotation.
	Held Generation

	secrets Secrets
	links   sync.Map // the far outpost's name -> *LinkKeys
}

// LinkKeys are the keys of the links to and from one outpost.
type LinkKeys struct {
	// Sealing has the key to send under. It is empty if all the keys that this replica could make have ended.
	Sealing []Secret
	// Opening has the keys to accept, newest first.
	Opening []Secret
}

func newView(s Secrets, k Known) *View {
	own := k[s.Outpost]
	v := &View{Known: k, Sum: k.Sum(), InUse: own.Newest().Generation, Oldest: own.Oldest, secrets: s}
	if s.Grant != nil {
		v.Held = s.Grant.Card.Generation
	}
	return v
}

func (s *Secrets) secret(g Generation) Secret {
	if g == 0 {
		return s.First
	}
	return s.Grant.Secrets[g-1]
}

// Signing is the generation with which this replica signs tokens.
func (v *View) Signing() Generation { return min(v.InUse, v.Held) }

// TokenKey signs the tokens of a generation up to Held.
func (v *View) TokenKey(g Generation) Secret { return tokenKey(v.secrets.secret(g), g) }

// AdminKey is the public part of the outpost's admin key, or nil if the folder names none.
func (v *View) AdminKey() ed25519.PublicKey {
	if v.secrets.Grant == nil {
		return nil
	}
	return v.secrets.Grant.Card.Admin[:]
}

// peer is what is known of a far end, with the card from the folder unless that has ended.
func (v *View) peer(far string) Peer {
	p := v.Known[far]
	if v.secrets.Grant != nil {
		if f, ok := v.secrets.Grant.Founders[far]; ok && (f.Card.Generation == 0 || p.lacks(f.Card)) {
			return p.with(f.Card)
		}
	}
	return p
}

// Awaits reports whether a generation before InUse still opens a link to or from far, at either end.
func (v *View) Awaits(far string) bool {
	p := v.Known[far]
	return min(max(p.Needs, v.Oldest), p.Accepts) < v.InUse
}

// sendingTo is the generation of ours under which datagrams go to a peer.
func (v *View) sendingTo(p Peer) Generation { return max(p.Holds, v.Oldest) }

// Link gives the keys for an outpost. They are worked out at the first call, since most outposts are no neighbours.
func (v *View) Link(far string) *LinkKeys {
	if keys, ok := v.links.Load(far); ok {
		return keys.(*LinkKeys)
	}
	p, keys := v.peer(far), &LinkKeys{}
	if pair, ok := v.pair(far, min(v.sendingTo(p), v.Held), p.Newest().Generation); ok {
		keys.Sealing = []Secret{pair.To}
	}
	for own := max(v.Oldest, p.Needs); own <= v.Held; own++ {
		for theirs := p.Oldest; theirs <= p.Newest().Generation; theirs++ {
			if pair, ok := v.pair(far, own, theirs); ok {
				keys.Opening = append(keys.Opening, pair.From)
			}
		}
	}
	slices.Reverse(keys.Opening)
	v.links.Store(far, keys)
	return keys
}

// SealingToOldSites gives a key for each generation that an outpost has lately used, ended or not. A move ends the keys of the site that it leaves.
// They must seal nothing that a thief may not read.
func (v *View) SealingToOldSites(far string) (keys []Secret) {
	p := v.peer(far)
	ever, generations := Peer{Cards: slices.Concat(p.Former, p.Cards)}, []Generation{0}
	for _, c := range ever.Cards {
		generations = append(generations, c.Generation)
	}
	slices.Sort(generations)
	for _, theirs := range slices.Compact(generations) {
		if pair, ok := v.pairWith(ever, far, min(v.sendingTo(p), v.Held), theirs); ok {
			keys = append(keys, pair.To)
		}
	}
	return keys
}

// pair gives the link keys that two generations make, unless one has ended or is unknown.
func (v *View) pair(far string, own, theirs Generation) (_ LinkSecrets, ok bool) {
	return v.pairWith(v.peer(far), far, own, theirs)
}

func (v *View) pairWith(p Peer, far string, own, theirs Generation) (_ LinkSecrets, ok bool) {
	s := &v.secrets
	if own < v.Oldest || own > v.Held || theirs < p.Oldest {
		return LinkSecrets{}, false
	}
	if founded, ok := s.Links[far]; ok && own == 0 && theirs == 0 {
		return founded, true
	}
	i := slices.IndexFunc(p.Cards, func(c Card) bool { return c.Generation == theirs })
	if i < 0 {
		return LinkSecrets{}, false
	}
	shared, err := s.secret(own).exchangeKey().ECDH(must(ecdh.X25519().NewPublicKey(p.Cards[i].Exchange[:])))
	if err != nil {
		return LinkSecrets{}, false
	}
	const purpose = "link of %q from %q %d to %q %d"
	return LinkSecrets{
		To:   Secret(shared).derive(purpose, s.Network, s.Outpost, own, far, theirs),
		From: Secret(shared).derive(purpose, s.Network, far, theirs, s.Outpost, own),
	}, true
}
