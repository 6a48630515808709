package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// aged is a calm world whose far outpost has some history, and the batches that made it.
type aged struct {
	*World
	batches []*ledger.Batch
	// earlier counts what each machine's earlier processes have fetched.
	earlier map[*Machine]int64
}

func agedWorld(t *testing.T, seed uint64, batches int) *aged {
	w := &aged{World: CalmWorldOf(t, seed), earlier: map[*Machine]int64{}}
	w.Watch()
	w.pay(batches)
	w.Converge()
	return w
}

func (w *aged) pay(batches int) {
	for range batches {
		w.batches = append(w.batches, w.Bulk(Far, 600))
		w.Wait(w.Submit(w.batches[len(w.batches)-1]))
	}
	w.Sim.Run(2 * time.Second)
}

// finish sends every batch again. One whose keys a replica has lost would be paid twice there.
func (w *aged) finish() {
	w.Converge()
	for _, b := range w.batches {
		w.Wait(w.Submit(b))
	}
	w.Finish()
}

func (w *aged) fetched(m *Machine) int64 {
	return w.earlier[m] + m.Replica.Group().Status().FetchedBytes
}

func (w *aged) restart(m *Machine) {
	w.earlier[m] = w.fetched(m)
	m.Start()
}

// crashAt stops a machine at a write to a path with one of some parts, after skipping some such writes.
func (m *Machine) crashAt(skip int, stop func(), parts ...string) {
	m.onWrite = func(op errorfs.Op) error {
		if !slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(op.Path, part) }) {
			return nil
		} else if skip--; skip >= 0 {
			return nil
		}
		m.onWrite = nil
		stop()
		return errorfs.ErrInjected
	}
}

// away stops a follower for some batches, and gives the bytes by which the leader's files have grown meanwhile.
func (w *aged) away(batches int) (absent *Machine, missed int64) {
	leader, absent, _ := w.Roles(Far)
	absent.Kill()
	w.Sim.Run(time.Second)
	w.pay(batches)
	return absent, transfer.Bytes(leader.snapshotFiles()) - transfer.Bytes(absent.snapshotFiles())
}

func TestAReplicaFetchesOnlyWhatItMissed(t *testing.T) {
	w := agedWorld(t, 1, 30)
	absent, missed := w.away(12)
	id := absent.raftID()
	absent.Start()
	w.Await(5*time.Second, "the status to show the fetch", func() bool {
		s := absent.Replica.Group().Status()
		return s.Role == raftgroup.RoleFetching && strings.Contains(s.Why, "fetching")
	})
	w.Converge()
	fetched := w.fetched(absent)
	t.Logf("it missed %d of %d bytes, and fetched %d", missed, transfer.Bytes(absent.snapshotFiles()), fetched)
	w.Require(absent.raftID() == id && fetched > 0 && fetched <= missed*3/2, "it missed %d bytes, and fetched %d", missed, fetched)
	w.finish()
}

// The fetch is cut short again and again, at every stage of it and of the installation, and its source dies once.
func TestAnInterruptedFetchGoesOn(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := agedWorld(t, seed, 20)
			absent, missed := w.away(20)
			if seed%3 == 2 {
				missed += transfer.Bytes(absent.snapshotFiles())
				absent.Wipe()
			}
			stop := []func(){absent.Kill, absent.CutPower}[seed%2]
			for _, stage := range []string{"incoming", "incoming", "linked-", "state-1", "state-1", "snapshot.tmp", "offered"} {
				skip := 0
				if stage == "incoming" || stage == "state-1" {
					skip = 1 + w.rand.IntN(20)
				}
				absent.crashAt(skip, stop, stage)
				w.restart(absent)
				if !w.Sim.RunUntil(10*time.Second, func() bool { return absent.process == nil }) {
					w.Require(stage != "incoming", "it wrote nothing to %s", stage)
					absent.Kill()
				}
				if leader := w.Leader(Far); stage == "linked-" && leader != nil {
					leader.Kill()
					w.Sim.Run(time.Second)
					leader.Start()
				}
			}
			absent.onWrite = nil
			w.restart(absent)
			w.Converge()
			fetched := w.fetched(absent)
			t.Logf("it missed %d bytes, and fetched %d", missed, fetched)
			w.Require(fetched <= 2*missed, "it missed %d bytes, and fetched %d in eight tries", missed, fetched)
			w.finish()
		})
	}
}

// largest gives the path and content of the largest file of a kind that a machine's snapshot lists.
func (m *Machine) largest(kind string) (path string, content []byte) {
	files := slices.DeleteFunc(m.snapshotFiles(), func(f transfer.File) bool { return !strings.HasPrefix(f.Name, kind) })
	f := slices.MaxFunc(files, func(a, b transfer.File) int { return cmp.Compare(a.Size, b.Size) })
	path = dataDir + "/state-0/" + f.Name
	return path, m.contents(path)[:f.Size]
}

func (w *aged) extentBytes() int64 { return 8 * w.Options.Group.ChunkBytes }

func TestDamageCostsOnlyItsExtent(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, harm := range map[string]func(w *aged, m *Machine, path string, size int64) (cost int64){
		"found by the scrub": func(w *aged, m *Machine, path string, size int64) int64 {
			m.flipBit(path, size/2)
			return w.extentBytes()
		},
		"found by a retry": func(w *aged, m *Machine, path string, _ int64) int64 {
			m.flipBit(path, 20)
			w.Submit(w.batches[0])
			return w.extentBytes()
		},
		"found at a start": func(w *aged, m *Machine, path string, size int64) int64 {
			m.Kill()
			m.flipBit(path, 5)
			m.flipBit(path, size-1)
			w.restart(m)
			return 2 * w.extentBytes()
		},
		"a bad sector": func(w *aged, m *Machine, path string, size int64) int64 {
			m.flipBit(path, 0) // so that the mend can be seen
			m.onRead = func(op errorfs.Op) error {
				if op.Path == path && op.Kind == errorfs.OpFileReadAt && op.Offset == 0 {
					return readError(path)
				}
				return nil
			}
			m.onWrite = func(op errorfs.Op) error {
				if op.Path == path && op.Kind == errorfs.OpFileWriteAt && op.Offset == 0 {
					m.onRead = nil
				}
				return nil
			}
			return min(size, w.extentBytes())
		},
		"deleted while in use": func(w *aged, m *Machine, path string, size int64) int64 {
			w.Must(m.disk.Remove(path))
			return size
		},
		"with the power cut in the mend": func(w *aged, m *Machine, path string, size int64) int64 {
			m.flipBit(path, size/2)
			m.Kill()
			m.disk = m.copyDisk() // so that the flip outlasts a power cut
			for skip := range 3 {
				m.onWrite = func(op errorfs.Op) error {
					if op.Path == path && (op.Kind == errorfs.OpFileWriteAt && skip == 0 || op.Kind == errorfs.OpFileSync && skip > 0) {
						[]func(){m.CutPower, m.CutPower, m.Kill}[skip]()
						return errorfs.ErrInjected
					}
					return nil
				}
				w.restart(m)
				w.Await(10*time.Second, "the mend", func() bool { return m.process == nil })
			}
			m.onWrite = nil
			w.restart(m)
			return 3 * w.extentBytes()
		},
	} {
		for _, kind := range []string{"keys/", "streams/"} {
			t.Run(name+" in "+kind, func(t *testing.T) {
				w := agedWorld(t, 1, 16)
				victim, _, _ := w.Roles(Far)
				id := victim.raftID()
				path, good := victim.largest(kind)
				cost := harm(w, victim, path, int64(len(good)))
				w.Await(10*time.Second, "the mend", func() bool { return victim.has(path, good) })
				w.finish()
				w.Require(victim.raftID() == id, "it was rebuilt")
				w.Require(w.fetched(victim) <= cost, "it fetched %d bytes, and needed %d", w.fetched(victim), cost)
			})
		}
	}
}

// No replica could be rebuilt from another, and none can start.
func TestReplicasThatAreAllDamagedMendEachOther(t *testing.T) {
	w := agedWorld(t, 1, 16)
	path, good := w.Outposts[Far][0].largest("keys/")
	w.Require(int64(len(good)) > 2*w.extentBytes(), "%s has only %d bytes", path, len(good))
	for i, m := range w.Outposts[Far] {
		m.Kill()
		// Two lack the end of the table, so each has a donor that gives it wrong bytes.
		m.flipBit(path, []int64{int64(len(good)) - 1, int64(len(good)) - 2, 0}[i])
	}
	w.Revive(Far)
	for _, m := range w.Outposts[Far] {
		w.Await(10*time.Second, "the mend", func() bool { return m.has(path, good) })
	}
	w.finish()
}

func TestDamageThatEveryReplicaHasIsMendedFromTheVault(t *testing.T) {
	w := &aged{World: vaultWorld(t), earlier: map[*Machine]int64{}}
	w.pay(10)
	w.AwaitVault(Far)
	path, good := w.Outposts[Far][0].largest("keys/")
	for _, m := range w.Outposts[Far] {
		m.flipBit(path, 20)
	}
	for _, m := range w.Outposts[Far] {
		w.Await(10*time.Second, "the mend", func() bool { return m.has(path, good) })
	}
	w.finish()
}
