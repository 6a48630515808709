package ledger

import (
	"errors"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/told"
)

// Foretell looks up what a batch will need of the cold files, and puts the verdicts in its proposal (R28).
// It is safe beside Apply. After a disk.ErrCold it can be called again.
func (l *Ledger) Foretell(b *Batch, p *Proposal) (err error) {
	if s := l.Summary(); s.Format >= Format7 {
		p.Told, err = told.Gather(b, told.Sources{Home: l.Home, Keys: l.keys.Store, OldEntry: func(id entry.ID) (entry.Entry, bool, error) {
			if int(id.Stream) >= s.View.Streams() || !s.View.MayBeCold(id.Stream, id.Number) || s.Closings.Name(id.Stream, id.Number) != id {
				return entry.Entry{}, false, nil
			}
			return s.View.Get(id.Stream, id.Number)
		}})
	}
	return err
}

// readTold takes the leader's verdicts off the front of a command's body.
func (c *command) readTold(r *wire.Reader) {
	if c.format >= Format7 && c.kind == formats.BatchesCommand|formats.Told {
		c.kind, c.told = formats.BatchesCommand, told.Read(r.Bytes())
		c.body = r.Rest
	}
}

// heed has the command that is about to be applied take the leader's word for whatever it can't read.
func (r *commandReader) heed(c *command) {
	if c.told != r.told {
		r.told = c.told
		r.keys.Heed(c.told)
	}
}

func (l *Ledger) namedOrTold(id entry.ID) (_ entry.Entry, spendable bool, _ error) {
	e, spendable, err := l.Named(id)
	if errors.Is(err, disk.ErrCold) {
		if sent, ok := l.reader.told.Entry(id); ok {
			e, spendable = l.NamedAs(id, sent)
			return e, spendable, nil
		}
	}
	return e, spendable, err
}

// settled gives the count of each stream before which steps read nothing. That is the final history, up to the advices' horizon.
func (l *Ledger) settled() []entry.Number {
	counts, horizon, view := slices.Clone(l.streams.Tip.Counts), l.adviser.Horizon, l.streams.View
	for s := range entry.Outpost(min(len(counts), view.Streams())) {
		counts[s] = entry.Number(sort.Search(int(counts[s]), func(n int) bool { return view.StampNear(s, entry.Number(n+1)) > horizon.Stamp }))
	}
	if int(l.Home) < len(counts) {
		counts[l.Home] = min(counts[l.Home], horizon.Own)
	}
	return counts
}
