package managing

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/streamstore"
)

// Rewind undoes a stream's entries after kept, while they are still held.
func (m *Manager) Rewind(held *streamstore.View, stream entry.Outpost, kept entry.Number) error {
	if kept >= held.Count(stream) {
		return nil
	}
	type setting struct {
		account entry.Account
		kind    entry.Kind
	}
	// Each search can read all of an account's entries, so a setting that was changed many times is listed once.
	var changed []setting
	listed := map[setting]bool{}
	n := kept
	err := held.Scan(stream, entry.Range{First: kept + 1, Last: held.Count(stream)}, func(entries []entry.Entry) {
		for i := range entries {
			e := &entries[i]
			if n++; e.Kind >= entry.Close && e.Kind <= entry.Limit || e.Kind == entry.Freeze && stream == m.Home {
				if s := (setting{e.From, e.Kind}); !listed[s] {
					changed, listed[s] = append(changed, s), true
				}
			} else if l := m.limits.Get(e.From); l.first != 0 {
				l.paid = m.add(l.paid, -l.counts(n, e))
				m.limits.Set(e.From, l)
			}
		}
	})
	for _, id := range m.limits.Accounts() {
		if l := m.limits.Get(id); stream == m.Home && l.first > kept {
			l.first, l.day = kept+1, 0
			m.limits.Set(id, l)
		}
	}
	for i := 0; i < len(changed) && err == nil; i++ {
		err = m.setAgain(held, changed[i].account, changed[i].kind, kept)
	}
	return err
}

// setAgain gives an account the setting of its last kept entry of a kind, or else the one that it was opened with.
func (m *Manager) setAgain(held *streamstore.View, id entry.Account, kind entry.Kind, kept entry.Number) error {
	last, err := lastKept(held, id, kept, func(e *entry.Entry) bool { return e.Kind == kind })
	ceiling := entry.Amount(lifted)
	if err == nil && kind == entry.Limit && id.Home() == m.Home && last.Extras.Fields().OfBank {
		var behind entry.Entry
		behind, err = lastKept(held, id, kept, func(e *entry.Entry) bool { return e.Kind == kind && !e.Extras.Fields().OfBank })
		if behind.Kind == entry.Limit {
			ceiling = perDayOf(&behind)
		}
	}
	if err != nil {
		return err
	}
	if id.Home() == m.Home {
		m.noteAuthor(id, kind, &last, ceiling)
	}
	switch l := m.limits.Get(id); {
	case kind == entry.Rename:
		m.Accounts.Rename(id, last.Memo)
	case kind == entry.Freeze:
	case last.Kind == entry.Close:
		m.closed.Set(id, closure{last.To, last.Stamp})
	case kind == entry.Close:
		m.closed.Set(id, closure{})
	case last.Kind == entry.Limit:
		l.perDay = perDayOf(&last)
		m.limits.Set(id, l)
	default:
		m.limits.Set(id, limit{})
	}
	return nil
}

// lastKept gives the last of an account's own entries up to kept that matches, or else its opening.
func lastKept(held *streamstore.View, id entry.Account, kept entry.Number, matches func(*entry.Entry) bool) (entry.Entry, error) {
	for p, err := range held.Postings(id.Home(), id, entry.Range{First: 1, Last: kept}, true) {
		if err != nil {
			return entry.Entry{}, err
		}
		if p.Entry.From == id && matches(&p.Entry) || p.Entry.Kind == entry.Open {
			return p.Entry, nil
		}
	}
	return entry.Entry{}, nil
}
