package managing

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/request"
)

// An operator can undo whatever a bank has set on an account, and a bank nothing that an operator has (R25).
// A freeze, a limit or a closure is the bank's if its entry has the mark OfBank, and otherwise an operator's.

// AdmitForBank gives the reason, if any, why a bank may not make an entry. Otherwise it marks the entry, if that is the bank's to undo or is a return.
func (m *Manager) AdmitForBank(e *entry.Entry) request.Reason {
	frozen, guarded := m.frozenByOperator(e.From), *m.Common >= formats.V6
	x := e.Extras.Fields()
	switch ceiling := m.operatorsLimit(e.From); {
	case e.Kind == entry.Freeze: // on top of an operator's, it must not make the account the bank's to unfreeze
		x.OfBank = !frozen
	case frozen && (e.Kind == entry.Unfreeze || e.Kind == entry.Close || e.ReturnReason() != 0): // the last two pay money out
		return request.FrozenByOperator
	case !guarded:
	case e.Kind == entry.Close && (ceiling != lifted || m.closedByOperator(e.From)),
		e.Kind == entry.Limit && ceiling != lifted && (perDayOf(e) == lifted || perDayOf(e) > ceiling):
		return request.SetByOperator
	case e.Kind == entry.Close, e.Kind == entry.Limit, e.ReturnReason() != 0:
		x.OfBank = true
	}
	e.Extras = x.Pack()
	return 0
}

func (m *Manager) frozenByOperator(id entry.Account) bool {
	a := m.Accounts.Known(id)
	return a != nil && a.Frozen && !bool(m.freezes.Get(id))
}

func (s *State) closedByOperator(id entry.Account) bool {
	return !s.ClosedInto(id).None() && !s.ofBanks.Get(id).closed
}

// operatorsLimit gives the last limit that an operator has set on an own account, or lifted.
func (s *State) operatorsLimit(id entry.Account) entry.Amount {
	if b := s.ofBanks.Get(id); b.limited {
		return b.ceiling
	}
	if l := s.limits.Get(id); l.first != 0 {
		return l.perDay
	}
	return lifted
}

// ofBank says which of an account's last Close and last Limit are its bank's.
type ofBank struct {
	closed, limited bool
	// ceiling is the operator's limit that lies behind the bank's, or lifted. It is 0 unless limited is set.
	ceiling entry.Amount
}

func (b ofBank) Append(dst []byte) []byte {
	return wire.Int(wire.Bool(wire.Bool(dst, b.closed), b.limited), b.ceiling)
}

func (ofBank) Read(in *wire.Reader) ofBank {
	return ofBank{in.Bool(), in.Bool(), entry.Amount(in.Int())}
}

// noteAuthor records who has made an own account's last entry of a kind. ceiling is the operator's limit before that entry.
// It adds no row for an account on which no bank has set anything, so earlier formats keep their state.
func (s *State) noteAuthor(id entry.Account, kind entry.Kind, last *entry.Entry, ceiling entry.Amount) {
	marked, b := last.Extras.Fields().OfBank, s.ofBanks.Get(id)
	switch {
	case kind == entry.Freeze && freeze(marked) != s.freezes.Get(id):
		s.freezes.Set(id, freeze(marked))
	case kind == entry.Close:
		b.closed = marked
	case kind == entry.Limit && marked:
		b.limited, b.ceiling = true, ceiling
	case kind == entry.Limit:
		b.limited, b.ceiling = false, 0
	}
	if b != s.ofBanks.Get(id) {
		s.ofBanks.Set(id, b)
	}
}
