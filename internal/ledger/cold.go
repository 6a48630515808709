package ledger

import (
	"errors"
	"math"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/told"
	"meridian.example/meridian/internal/storage/keys"
)

// Foretell looks up what a batch will need of the cold files, and puts the verdicts in its proposal (R28).
// It is safe beside Apply. After a disk.ErrCold it can be called again.
func (l *Ledger) Foretell(b *Batch, p *Proposal) (err error) {
	s := l.Summary()
	if s.Format < Format7 {
		return nil
	}
	held := func(id entry.ID) bool {
		return int(id.Stream) < s.View.Streams() && s.Closings.Name(id.Stream, id.Number) == id
	}
	from := told.Sources{Home: l.Home, Keys: l.keys.Store, OldEntry: func(id entry.ID) (entry.Entry, bool, error) {
		if !held(id) || !s.View.MayBeCold(id.Stream, id.Number) {
			return entry.Entry{}, false, nil
		}
		return s.View.Get(id.Stream, id.Number)
	}}
	if l.streams.Founded < Format3 {
		from.Opening = func(key string) (entry.ID, error) {
			record, found, err := s.Drops.Find(new(keys.Make(entry.NewAccount(l.Home, 0), key)), l.keys.Lookup)
			if !found || record.Code != 0 {
				return entry.ID{}, err
			}
			return s.Closings.Name(l.Home, entry.Number(record.Number)), err
		}
	}
	if s.Format >= Format8 {
		from.Details = func(id entry.ID) (*entry.Details, bool, error) {
			if id.Stream != l.Home || !held(id) {
				return nil, false, nil
			}
			hold, _, err := s.View.Get(id.Stream, id.Number)
			if err != nil || hold.Kind != entry.Hold || !hold.Extras.Detailed() {
				return nil, false, err
			}
			d, err := l.details.OfOwn(s.Drops.Serial(id.Number), &hold)
			return d, true, err
		}
		if from.Generation = s.Keyless.Generation; len(s.Keyless.Ranges) > 0 {
			from.MayHaveLostKey = func(scope entry.Account) (bool, error) { return l.keys.AskedForAny(s.View, s.Keyless.Ranges, scope) }
		}
	}
	p.Told, err = told.Gather(b, from)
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
		if sent, ok := l.streams.Told.Entry(id); ok {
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

// detailsNeededAt is the time by which a snapshot judges which holds may still have their details read from the disk.
// From Format8 on none can, since a capture carries them.
func (l *Ledger) detailsNeededAt() entry.Time {
	if l.format.Get() >= Format8 {
		return math.MaxInt64
	}
	return l.order.Reading
}
