package streamstore

import (
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/streamstore/index"
	"meridian.example/meridian/internal/storage/streamstore/record"
)

// payeeList is the accounts at Home that an early piece pays. It spares a search from decoding the
// piece. It is in memory until the caps are lifted, and from then on in the record after the piece.
type payeeList struct {
	inMemory index.Set
	onDisk   int64 // the size of that record, or 0
}

func payeesAt(home entry.Outpost, entries []entry.Entry) (payees index.Set) {
	for i := range entries {
		if to := entries[i].To; to.Home() == home {
			payees = append(payees, to)
		}
	}
	slices.Sort(payees)
	return slices.Clone(slices.Compact(payees))
}

func appendPayees(out []byte, payees index.Set) []byte {
	out = wire.Uint(out, len(payees))
	var last entry.Account
	for _, a := range payees {
		out, last = wire.Uint(out, a-last), a
	}
	return out
}

func readPayees(payees index.Set, r *wire.Reader) index.Set {
	var last entry.Account
	for range r.Count() {
		last += entry.Account(r.Uint())
		payees = append(payees, last)
	}
	return payees
}

// pays reports whether an early piece pays an account at Home.
func (p *parked) pays(a entry.Account, s *scratch) (bool, error) {
	if p.payees.onDisk == 0 {
		return p.payees.inMemory.Has(a), nil
	}
	data, err := p.file.Read(record.Span{Offset: p.span.End(), Size: p.payees.onDisk}, &s.bytes)
	if err != nil {
		return false, err
	}
	r := &wire.Reader{Rest: data}
	if s.accounts = readPayees(s.accounts[:0], r); r.Close() != nil {
		return false, disk.Corruptf("%s has a malformed list of payees at %d", p.file.Name(), p.span.End())
	}
	return index.Set(s.accounts).Has(a), nil
}

func (v *state) hasPayeesOnDisk() bool {
	return slices.ContainsFunc(v.parked[early], func(p parked) bool { return p.payees.onDisk > 0 })
}
