package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

// This file reads stored data without opening a ledger on it, and changes nothing. Each reader
// is given the snapshot, which is nil at genesis, and then the commands that follow it.

// ErrForeign means that stored data is that of another network, or of another outpost.
var ErrForeign = errors.New("foreign data")

// GenesisCheck compares stored data with a network's genesis, for data that doesn't name its owner.
// It fails only on what the outpost's own data can't hold. Passing proves nothing: two networks that were
// founded in the same second with the same accounts have one genesis.
type GenesisCheck struct {
	config Config
	// genesis holds the opening entries in memory, coded as on a disk.
	genesis *streamstore.Store
	// settled says that a snapshot has shown the opening entries, so that the log can add nothing.
	settled bool
	// chained marks the streams of which a piece has been found to follow the openings.
	chained [entry.MaxOutposts]bool
	// heard says that the log has had a watermark.
	heard bool
	// restored says that the log has had a Restore of format 1.
	restored bool
}

// NewGenesisCheck uses c's FS, Names, Home, Genesis and Openings.
func NewGenesisCheck(c Config) *GenesisCheck { return &GenesisCheck{config: c} }

// readGenesis is put off until there is something to compare, since an empty folder has nothing.
func (g *GenesisCheck) readGenesis() error {
	if g.genesis != nil {
		return nil
	}
	store, err := streamstore.Open(vfs.NewMem(), "", g.storeOptions(g.config.firstNames()), nil)
	if err != nil {
		return err
	}
	store.SetReadable(NewestFormat.Readable())
	if err := g.config.eachOpeningRun(func(s entry.Outpost, entries []entry.Entry) error {
		return storeOpenings(store, store.Maintain, s, entries)
	}); err != nil {
		return err
	}
	g.genesis = store
	return nil
}

func (g *GenesisCheck) storeOptions(names []string) streamstore.Options {
	return streamstore.Options{Streams: len(names), Home: g.config.Home}
}

func (g *GenesisCheck) otherGenesis(s entry.Outpost) error {
	return fmt.Errorf("%w: what it has of %s comes from another network's genesis", ErrForeign, g.config.Names[s])
}

// Snapshot checks that every stream begins as it does in this network.
func (g *GenesisCheck) Snapshot(dir string, snapshot *Snapshot) (err error) {
	if snapshot == nil {
		return nil
	}
	c := &g.config
	_, saved, err := readSaved(&wire.Reader{Rest: snapshot.State})
	if err == nil {
		err = saved.checkHome(c)
	}
	if err == nil {
		err = g.readGenesis()
	}
	if err != nil {
		return err
	}
	store, err := streamstore.Inspect(c.FS, c.FS.PathJoin(dir, streamsDir), g.storeOptions(saved.Names), saved.Streams)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	for s := range entry.Outpost(len(c.Names)) {
		if same, err := g.beginsAlike(store.View(), s); err != nil || !same {
			return cmp.Or(err, g.otherGenesis(s))
		}
	}
	g.settled = true
	return nil
}

// beginsAlike reports whether a stream has this network's openings, and no others.
func (g *GenesisCheck) beginsAlike(stored *streamstore.View, s entry.Outpost) (bool, error) {
	own := g.genesis.View()
	openings := own.Count(s)
	if stored.Count(s) < openings {
		return false, nil
	}
	want, err1 := own.Chain(s, openings)
	got, err2 := stored.Chain(s, openings)
	next, found, err3 := stored.Get(s, openings+1)
	return got == want && (!found || next.Stamp > entry.OpeningsEnd(g.config.Genesis)), cmp.Or(err1, err2, err3)
}

// Command checks what a step took in from the links.
func (g *GenesisCheck) Command(data []byte) error {
	if g.settled {
		return nil
	}
	c, err := readHeader(data)
	if err != nil {
		return err
	}
	switch c.kind {
	case formats.ControlCommand:
		control, err := readControl(c.body)
		g.restored = g.restored || err == nil && control.Restore != nil && control.Restore.Life == 0
		return err
	case formats.StepCommand, formats.DeliveryCommand:
		step, err := intake.ReadStep(c.body, c.format, len(g.config.Names))
		if err != nil { // intact, so it names a stream that this network lacks
			return fmt.Errorf("%w: its log doesn't fit a network of %d outposts", ErrForeign, len(g.config.Names))
		}
		if err := g.watermarks(step.Watermarks); err != nil {
			return err
		}
		return g.pieces(step.Pieces)
	}
	return nil
}

func (g *GenesisCheck) watermarks(marks []StreamWatermark) error {
	first := !g.heard
	for _, m := range marks {
		switch {
		case m.Stream == g.config.Home && !g.restored: // only a restore of format 1 took in its own
			return fmt.Errorf("%w: it heard from %s over a link, so it is another outpost's", ErrForeign, g.config.firstNames()[m.Stream])
		case first && int(m.Stream) < len(g.config.Names) && m.Time != 0 && m.Time < entry.OpeningsEnd(g.config.Genesis):
			return g.otherGenesis(m.Stream)
		}
		g.heard = true
	}
	return nil
}

// pieces checks the first piece after each stream's openings, whose hash chains on from theirs.
func (g *GenesisCheck) pieces(pieces []block.Piece) error {
	for _, p := range pieces {
		if err := g.readGenesis(); err != nil {
			return err
		}
		if int(p.Stream) >= len(g.config.Names) || g.chained[p.Stream] || p.First > g.genesis.View().Count(p.Stream)+1 {
			continue
		}
		result, err := g.genesis.Offer([]block.Piece{p}, block.Size, 0)
		if err != nil || len(result.Forks) > 0 {
			return cmp.Or(err, g.otherGenesis(p.Stream))
		}
		g.chained[p.Stream] = len(result.Held) > 0
	}
	return nil
}

// doubtedSteps is how many of a log's last steps may lie in its tail. A leader proposes a step only once the one
// before it has been applied or has failed, so a tail seldom has more than one, and each step takes up to a second.
const doubtedSteps = 8

// LastSteps finds where the tail may begin in a log that doesn't say what was committed.
type LastSteps struct{ after []uint64 }

// Command takes in the command at an index.
func (s *LastSteps) Command(index uint64, data []byte) error {
	c, err := readHeader(data)
	if s.after == nil {
		s.after = []uint64{index}
	}
	if c.kind == formats.StepCommand {
		s.after = append(s.after[max(len(s.after)-doubtedSteps, 0):], index+1)
	}
	return err
}

// Doubt is the index of the first command that may not have been committed, or 0 if there was none.
func (s *LastSteps) Doubt() uint64 {
	if s.after == nil {
		return 0
	}
	return s.after[0]
}
