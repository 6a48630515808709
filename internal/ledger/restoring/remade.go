package restoring

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/recovery"
)

// nextAs is the tail's next entry, with e's values for all that is chosen as an entry is made again. It equals e if e is that entry.
func (p *tailPlace) nextAs(e *entry.Entry) entry.Entry {
	want := p.next()
	if want.Kind == entry.Open && want.To.None() {
		want.To = e.To
	}
	want.Stamp, want.AcceptedAt, want.Extras = e.Stamp, e.AcceptedAt, want.Extras.WithDoubt(e.Extras.InDoubt())
	return want
}

// Remade finds an old copy's entries, one by one, in a stream that has made them again. It compares as a restore does.
type Remade struct{ place tailPlace }

// NewRemade begins after the entries that the copy and home's stream have under the same ids.
func NewRemade(home entry.Outpost, closings closing.Closings, shared entry.Number) *Remade {
	return &Remade{tailPlace{Tail: &recovery.Tail{After: shared}, last: shared, renumbered: map[entry.Account]entry.Account{}, home: home, closings: closings}}
}

// Has reports whether the stream goes on with the copy's next entry, perhaps after covers. Once it doesn't, it has no later one either.
func (r *Remade) Has(was entry.Entry, read func(entry.ID) (entry.Entry, error)) (bool, error) {
	p := &r.place
	p.Entries, p.numbered = append(p.Entries, was), map[entry.Account]bool{was.To: true} // a copy doesn't say which openings left their numbers to the outpost
	for p.held < len(p.Entries) {
		e, err := read(p.closings.Name(p.home, p.last+1))
		if err != nil || e != p.nextAs(&e) && (e.Kind != entry.Cover || was.Kind == entry.Cover) {
			return false, err
		}
		p.take(&e)
	}
	return true, nil
}
