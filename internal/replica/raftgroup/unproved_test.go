package raftgroup

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAMoveAsideOutlastsAPowerCutAndReplacesNoEarlierOne(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for allowed, finished := 0, false; !finished; allowed++ {
		mem, left := vfs.NewCrashableMem(), allowed
		must(Format(mem, "/data", 7, 0, 3))
		finished = nil == folder{errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left < 0 {
				return errorfs.ErrInjected
			}
			return nil
		})), "/data"}.moveAside()
		for _, kept := range []int{0, 100} {
			f := folder{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(1, 2))}), "/data"}
			if SetAside(f.fs, f.dir) == "" {
				must(f.moveAside())
			}
			must(errors.Join(f.clear(), f.format(identity{lineage: 8, id: 1, replicas: 3})))
			must(f.moveAside())
			var lineages []uint64
			for _, dir := range AllSetAside(f.fs, f.dir) {
				state, err := StateOf(f.fs, dir, 0)
				must(err)
				lineages = append(lineages, state.Lineage)
			}
			if !slices.Equal(lineages, []uint64{7, 8}) || !Vacant(f.fs, f.dir) {
				t.Errorf("after %d operations, the lineages that are kept are %v", allowed, lineages)
			}
		}
	}
}
