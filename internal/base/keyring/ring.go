package keyring

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// Secrets is what a replica's folder holds.
type Secrets struct {
	Network, Outpost string
	// First is the secret of generation 0.
	First Secret
	// Links has the founders' link keys, by the far outpost.
	Links map[string]LinkSecrets
	// Grant is nil in a folder from before format 5.
	Grant *Grant
}

// LinkSecrets are the keys of the links to and from another outpost.
type LinkSecrets struct{ To, From Secret }

// Ring is one replica's keys, and what it knows of everyone's. It is safe for concurrent use.
type Ring struct {
	view atomic.Pointer[View]

	mu sync.Mutex
	// settled is what every replica of the outpost knew when they last agreed. Notices promise no more than that.
	settled Known
	// moved has the generations that each far end has said it has moved to. Those in due take effect at dueAt.
	moved, due Known
	dueAt      time.Duration
}

// New makes a ring that knows only what is in its secrets.
func New(s Secrets) (*Ring, error) {
	r, grant := &Ring{moved: Known{}}, s.Grant
	s.Grant = nil
	r.view.Store(newView(s, nil))
	if grant == nil {
		return r, nil
	}
	return r, r.Take(grant)
}

// View gives the keys as they are now. It takes no lock.
func (r *Ring) View() *View { return r.view.Load() }

// draft is a ring's content while it is changed.
type draft struct {
	Secrets
	known Known
}

// change reports whether edit changed anything.
func (r *Ring) change(edit func(*draft)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	was := r.View()
	d := &draft{was.secrets, Known{}}
	maps.Copy(d.known, was.Known)
	edit(d)
	maps.DeleteFunc(d.known, func(_ string, p Peer) bool { return p.equal(Peer{}) })
	if d.Grant == was.secrets.Grant && maps.EqualFunc(d.known, was.Known, Peer.equal) {
		return false
	}
	r.view.Store(newView(d.Secrets, d.known))
	return true
}

// Check says why Take would refuse a grant.
func (r *Ring) Check(g *Grant) error {
	v := r.View()
	return (&draft{v.secrets, v.Known}).check(g)
}

func (d *draft) check(g *Grant) error {
	if len(g.Secrets) != int(g.Card.Generation) || !g.Card.Genuine(d.Network, d.Outpost) {
		return fmt.Errorf("the keys are damaged, or are not for %s in this network", d.Outpost)
	}
	with := d.Secrets
	with.Grant = g
	switch has := d.Grant; {
	case [32]byte(with.secret(g.Card.Generation).exchangeKey().PublicKey().Bytes()) != g.Card.Exchange:
		return errors.New("the keys don't match their card")
	case has != nil && has.Card.Admin != g.Card.Admin:
		return fmt.Errorf("the keys were not made by the admin key of %s", d.Outpost)
	case has != nil && len(has.Warrants) > 0 && len(g.Warrants) == 0:
		return errors.New("an earlier release made the keys, so they can't sign receipts; use this release's `meridian`")
	case has != nil && has.Card.Generation > g.Card.Generation:
		return fmt.Errorf("the keys are of generation %d, and the replica has generation %d", g.Card.Generation, has.Card.Generation)
	}
	return nil
}

// Take adds a grant that is known to come from the outpost's admin folder.
func (r *Ring) Take(g *Grant) (err error) {
	r.change(func(d *draft) {
		if err = d.check(g); err != nil {
			return
		}
		// A folder that named no admin keys has had to take them on trust. The grant's word overrules that.
		d.Grant = g
		maps.DeleteFunc(d.known, func(name string, p Peer) bool {
			anchor, _ := d.anchor(name)
			return len(p.Cards) > 0 && p.Newest().Admin != anchor.Admin
		})
		d.admit(d.Outpost, g.InUse, false)
	})
	return err
}

// Introduce makes a newcomer known. The caller vouches that the card is that outpost's.
func (r *Ring) Introduce(outpost string, c Card) { r.Merge(Known{outpost: {Cards: []Card{c}}}) }

// Merge adds what this replica or another of its outpost knew at some time. It reports whether any of that was new.
func (r *Ring) Merge(k Known) bool {
	return len(k) > 0 && r.change(func(d *draft) { d.merge(k) })
}

func (d *draft) merge(k Known) {
	for name, p := range k {
		for _, c := range p.Cards {
			d.admit(name, c, true)
		}
	}
	for name, p := range k {
		d.raise(name, p)
	}
}

func (d *draft) raise(name string, to Peer) {
	d.known[name] = d.known[name].raisedTo(to, d.known[d.Outpost].Newest().Generation)
}

// anchor is a card that names an outpost's admin key, if that key is known.
func (d *draft) anchor(name string) (Card, bool) {
	if d.Grant != nil {
		if name == d.Outpost {
			return d.Grant.Card, true
		}
		if f, ok := d.Grant.Founders[name]; ok {
			return f.Card, true
		}
	}
	return d.known[name].Newest(), len(d.known[name].Cards) > 0
}

// admit adds a card if its outpost's admin key signed it. If that key is not known yet, vouched says whether to believe the card.
func (d *draft) admit(name string, c Card, vouched bool) {
	if anchor, known := d.anchor(name); known {
		vouched = anchor.Admin == c.Admin
	}
	if p := d.known[name]; vouched && p.lacks(c) && c.Genuine(d.Network, name) {
		if p = p.with(c); name == d.Outpost { // its own secrets stand for its earlier cards
			p.Cards = p.Cards[len(p.Cards)-1:]
		}
		d.known[name] = p
	}
}

// Settle notes that every running replica of the outpost knows all that is in k.
func (r *Ring) Settle(k Known) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.settled = k
}

// Tick ends the generations that far ends have left. It waits at least grace after hearing
// that, since a notice may have overtaken datagrams that were sent before it.
func (r *Ring) Tick(now, grace time.Duration) {
	r.mu.Lock()
	var due Known
	if now >= r.dueAt && len(r.moved)+len(r.due) > 0 {
		due, r.due, r.moved, r.dueAt = r.due, r.moved, Known{}, now+grace
	}
	r.mu.Unlock()
	r.Merge(due)
}
