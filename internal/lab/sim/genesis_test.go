package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// requireOnlyOwnGenesisFits checks the data of the near outpost against its own network and against others.
func (w *World) requireOnlyOwnGenesisFits(fs vfs.FS, dir string) {
	readOnly := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		w.Require(op.Kind.ReadOrWrite() == errorfs.OpIsRead, "the check wrote to %s", op.Path)
		return nil
	}))
	richer := slices.Clone(w.openings)
	richer[len(richer)-1].Balance++
	for name, change := range map[string]func(*ledger.Config){
		"":                   func(*ledger.Config) {},
		"an earlier genesis": func(c *ledger.Config) { c.Genesis = c.Genesis.Add(-time.Second) },
		"a later genesis":    func(c *ledger.Config) { c.Genesis = c.Genesis.Add(time.Second) },
		"another outpost":    func(c *ledger.Config) { c.Home = Far },
		"other balances":     func(c *ledger.Config) { c.Openings = network.Listed(richer) },
	} {
		c := ledger.Config{FS: readOnly, Names: w.Net.Names(), Home: Near, Genesis: entry.TimeOf(w.Net.Genesis), Openings: network.Listed(w.openings)}
		change(&c)
		check := ledger.NewGenesisCheck(c)
		err := raftgroup.Scan(readOnly, dir,
			func(dir string, s *raftgroup.Snapshot) error { return check.Snapshot(dir, (*ledger.Snapshot)(s)) },
			func(_ uint64, command []byte) error { return check.Command(command) })
		w.Require(name == "" && err == nil || name != "" && errors.Is(err, ledger.ErrForeign), "%s, checked against %q: %v", dir, name, err)
	}
}

func TestStoredReplicasFitOnlyTheirOwnGenesis(t *testing.T) {
	for _, format := range storedFormats() {
		fixtureWorld(t, format).requireOnlyOwnGenesisFits(vfs.Default, fixtureDir(format))
	}
}

func TestALogWithNoSnapshotFitsOnlyItsOwnGenesis(t *testing.T) {
	w := fixtureWorld(t, ledger.Format1)
	w.Options.Ledger.SnapshotWork = 1 << 30
	w.Heal()
	w.Wait(w.Submit(w.Bulk(Near, 3)))
	w.Wait(w.Submit(w.Bulk(Far, 3)))
	w.Converge()
	w.requireOnlyOwnGenesisFits(w.Outposts[Near][0].disk, dataDir)

	// A restored outpost takes in its own stream.
	w.destroy(Near)
	w.restore(Near, nil, ledger.Restore{Rank: 1})
	w.recovered(Near)
	w.Converge()
	w.requireOnlyOwnGenesisFits(w.Outposts[Near][0].disk, dataDir)
}
