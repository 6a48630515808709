package query

import "meridian.example/meridian/internal/base/entry"

// Count is how many entries of a stream are held without a gap.
func (qs *Queries) Count(s entry.Outpost) entry.Number { return qs.current().view.Count(s) }

// Run gives a stream's entries from first to the end of its block, without
// their positions. It gives none if first is beyond Count.
func (qs *Queries) Run(s entry.Outpost, first entry.Number) ([]Row, error) {
	at := qs.current()
	entries, err := at.view.Read(s, first)
	rows := make([]Row, len(entries))
	for i, e := range entries {
		rows[i] = at.row(s, first+entry.Number(i), e)
	}
	return rows, err
}
