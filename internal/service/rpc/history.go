package rpc

import "meridian.example/meridian/api"

// HistoryPlace is how far a reader has got in one outpost's history. The zero value is before its first page.
type HistoryPlace struct{ position, mark uint64 }

// Advance moves past the next page, unless that is of a history in which the earlier pages no longer hold.
func (p *HistoryPlace) Advance(page *api.HistoryPage) *Problem {
	// An earlier release gives no marks.
	if page.FinalPosition < p.position || p.mark != 0 && page.MarkBefore != 0 && page.MarkBefore != p.mark {
		return Problemf(api.ReasonHistoryChanged, "a restore has changed the history at or before position %d, so some entries that were read are not in it; "+
			"read it again from the last position whose hash is still the same", p.position)
	}
	if page.Count > 0 {
		p.position, p.mark = page.LastPosition, page.MarkAfter
	}
	return nil
}
