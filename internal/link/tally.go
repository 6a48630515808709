package link

import (
	"meridian.example/meridian/internal/base/spans"
	"meridian.example/meridian/internal/base/wire"
)

// tally corrects the count of the entries that a report shows, so that a sender can tell how fast its link
// delivers. Nothing that is sent depends on it.
type tally struct {
	// unlisted entries are shown although they are lacking, since a report has room for only so many gaps.
	unlisted uint64
	// begun is what the shards of unfinished groups are worth in entries. On a narrow link a group can take hours.
	begun uint64
}

// tallyOf compares a report with what is held.
func tallyOf(r *report, held []spans.Set) (p tally) {
	for s, listed := range r.held {
		p.unlisted += uint64(listed.Size() - held[s].Size())
	}
	for _, g := range r.kept.groups {
		if int(g.cell.Stream) < len(held) && !g.cell.Parcels {
			p.begun += uint64(g.share * float64(g.cell.Size()-held[g.cell.Stream].CountIn(g.cell.Entries())))
		}
	}
	for _, s := range r.kept.sheaves {
		p.begun += uint64(s.worth * float64(s.parity))
	}
	return p
}

// append adds the record that follows a report, if there is anything to correct.
func (p tally) append(dst []byte) []byte {
	if p == (tally{}) {
		return dst
	}
	return wire.Uint(wire.Uint(append(dst, tagTally), p.unlisted), p.begun)
}

func readTally(in *wire.Reader) tally { return tally{in.Uint(), in.Uint()} }
