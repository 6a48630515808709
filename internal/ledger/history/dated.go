package history

import (
	"encoding/binary"
	"iter"

	"meridian.example/meridian/internal/base/entry"
)

// Dated is a dated payment, or else a Release, which has no payee (R23).
type Dated struct {
	Stamp   entry.Stamp
	Release entry.Time
	Amount  entry.Amount
	To      entry.Account
	Stream  entry.Outpost
}

// datedPerStep ends a step early, since each Dated takes memory until it is filed, and time under the
// ledger's lock. It decides how far a step gets, so it is part of the format.
const datedPerStep = 1 << 16

// firstDated reads an entry that has a release time, which is the first of the extra fields.
func firstDated(p entry.Packed) Dated {
	h := p.First()
	return Dated{h.Stamp(), entry.Time(binary.LittleEndian.Uint64(p[entry.CanonicalHeader+1:])), h.Amount(), h.To(), h.Stream()}
}

// Releaser tells a Rehearsal when dated money counts. It may be told of an entry more than once.
type Releaser interface {
	// Wait is given each dated payment that can have been spent.
	Wait(stream entry.Outpost, payment *entry.Entry)
	// Release gives the money that a Release frees.
	Release(stream entry.Outpost, release *entry.Entry) iter.Seq2[entry.Account, entry.Amount]
}

// creditDated is credit for an entry that has a release time.
func (p *play) creditDated(e *entry.Entry, stream entry.Outpost) {
	switch home := e.To.Home(); {
	case p.Releaser == nil:
	case e.Kind == entry.Release:
		for id, amount := range p.Releaser.Release(stream, e) {
			p.accounts.At(id).money += amount
		}
	case home == stream || int(home) < len(p.Spendable) && e.Stamp <= p.Spendable[home]:
		p.Releaser.Wait(stream, e)
	}
}
