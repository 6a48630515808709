package sim

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/carried"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/storage/block"
)

const (
	// carriedEntries are paid at each founder, with memos that can't be compressed. A newcomer's link takes linkNeeds over them, at least.
	carriedEntries = 5 * block.Size
	thinLink       = 4000
	linkNeeds      = 2 * carriedEntries * 16 * 8 / thinLink * time.Second
)

var carriedDir = path.Join(dataDir, carried.Folder)

// oldWorld has two founders with a history in their vaults, and a newcomer on a thin link that has yet to start. Worlds differ by salt.
func oldWorld(t *testing.T, salt string) *World {
	n := WithNewcomers(SmallNetwork(2, 3, func() time.Duration { return lightTime }), 1, func(entry.Outpost) network.Link {
		return network.Link{To: Near, Delay: 2 * time.Second, Rate: thinLink}
	})
	w := NewWorld(t, loop.NewSim(1), n)
	w.AddVaults()
	w.stopped = 1 << Third
	w.Heal()
	w.Converge() // a leader that has only just been elected turns payments away
	for batch := range carriedEntries / block.Size {
		for _, home := range []entry.Outpost{Near, Far} {
			b := w.Bulk(home, block.Size)
			for i := range b.Requests {
				b.Requests[i].Memo = fmt.Sprintf("%.16x", sha256.Sum256(fmt.Append(nil, salt, home, batch, i)))
			}
			w.payUnchecked(home, b)
		}
	}
	w.Converge()
	w.Await(time.Minute, "a snapshot with that history", func() bool {
		w.pass(time.Minute)
		entries, _ := w.carry(w.OpenVault(Near), w.Outposts[Third][0])
		return entries >= 2*carriedEntries
	})
	w.Must(w.Outposts[Third][0].disk.RemoveAll(carriedDir))
	return w
}

func (w *World) carry(from *vault.Vault, to *Machine) (entries uint64, _ error) {
	lineages, err := from.NewestFirst()
	w.Must(err)
	return carried.Take(context.Background(), from, lineages, to.disk, carriedDir, func(n int, f func(int)) {
		for i := range n {
			f(i)
		}
	})
}

func (w *World) carryToNewcomer(from *vault.Vault) {
	for _, m := range w.Outposts[Third] {
		_, err := w.carry(from, m)
		w.Must(err)
	}
}

// startNewcomer gives the time at which Third began to join.
func (w *World) startNewcomer() entry.Time {
	w.Must(w.seat(Near, Third))
	w.count[Near]++ // for the join
	w.Restart(Third)
	return w.missionTime()
}

// awaitHistory requires the newcomer to serve in a third of the time that its link would need, and its copies to go.
func (w *World) awaitHistory(began entry.Time) {
	w.t.Helper()
	w.Await(w.Net.Wall(linkNeeds/3-w.missionTime().Sub(began)), "the carried history", func() bool {
		return w.Leader(Third) != nil && w.Leader(Third).Replica.Summary().Serves() && w.heldAt(Third, Near) >= carriedEntries
	})
	for _, m := range w.Outposts[Third] {
		w.Await(10*time.Second, "the copy to be deleted", func() bool {
			_, err := m.disk.Stat(carriedDir)
			return err != nil
		})
	}
	w.requireOneLedger()
}

func TestANewcomerTakesTheHistoryFromACarriedDisk(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, join := range map[string]func(w *World) (began entry.Time){
		"before it starts": func(w *World) entry.Time {
			w.carryToNewcomer(w.OpenVault(Near))
			names, err := w.Outposts[Third][0].disk.List(carriedDir)
			w.Require(err == nil && !strings.Contains(fmt.Sprint(names), "keys"), "the copy has %v, %v", names, err)
			return w.startNewcomer()
		},
		"while it runs": func(w *World) entry.Time {
			began := w.startNewcomer()
			w.pass(2 * time.Minute)
			w.carryToNewcomer(w.OpenVault(Near))
			return began
		},
		"from an outpost that is not the first": func(w *World) entry.Time {
			w.Await(time.Minute, "a snapshot with the history", func() bool {
				w.pass(time.Minute)
				entries, err := w.carry(w.OpenVault(Far), w.Outposts[Third][0])
				w.Require(err == nil || errors.Is(err, carried.ErrNoHistory), "carrying: %v", err)
				return entries >= 2*carriedEntries
			})
			w.carryToNewcomer(w.OpenVault(Far))
			return w.startNewcomer()
		},
		"through a power cut at its leader": func(w *World) entry.Time {
			w.Options.StepLimit = block.Size
			w.carryToNewcomer(w.OpenVault(Near))
			began := w.startNewcomer()
			w.Await(time.Minute, "a part", func() bool { return w.Leader(Third) != nil && w.heldAt(Third, Near) >= block.Size })
			leader := w.Leader(Third)
			w.Require(w.heldAt(Third, Near) < carriedEntries, "it has all already")
			leader.CutPower()
			w.Sim.Run(time.Second)
			leader.Start()
			return began
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := oldWorld(t, "")
			w.awaitHistory(join(w))
		})
	}
}

// The other world has the same id and genesis, so only the chains tell its history from this one's.
func TestAnotherHistoryOnACarriedDiskIsNeverTakenIn(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w, other := oldWorld(t, ""), oldWorld(t, "other")
	w.carryToNewcomer(other.OpenVault(Near))
	w.startNewcomer()
	w.Await(time.Minute, "the alarm", func() bool { return w.Leader(Third) != nil && w.Leader(Third).alarmSays("are not those that") })
	w.pass(2 * time.Minute)
	w.Require(w.heldAt(Third, Near)+w.heldAt(Third, Far) < block.Size, "the newcomer holds more than its link has brought")

	began := w.missionTime()
	w.carryToNewcomer(w.OpenVault(Near))
	w.awaitHistory(began)
	w.Require(len(w.Leader(Third).Own().Alarms) == 0, "the alarms are %v", w.Leader(Third).Own().Alarms)
}

// The feeder looks at its folder only once a second, and opens the files by name.
func TestWhatConfirmsACopyDoesNotCountForOneThatHasReplacedIt(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w, other := oldWorld(t, ""), oldWorld(t, "other")
	w.startNewcomer()
	w.Await(time.Minute, "a leader", func() bool { return w.Leader(Third) != nil })
	own, giver := w.summaryAt(Third), w.summaryAt(Near)
	w.Await(time.Minute, "the newcomer to learn of the others", func() bool { own = w.summaryAt(Third); return own.EveryOutpostReads(ledger.Format7) })
	for _, replaced := range []bool{false, true} {
		m, sim := &Machine{disk: vfs.NewMem()}, loop.NewSim(1)
		f := carried.Feeder{Config: carried.Config{
			FS: m.disk, Dir: carriedDir, NewLoop: func() loop.Loop { return sim.NewProcess().NewLoop("carried") }, Summary: func() *ledger.Summary { return own },
			Leading: func() bool { return true }, Name: w.Net.Name, Wake: func() {}, Log: slog.New(slog.DiscardHandler),
		}}
		_, err := w.carry(w.OpenVault(Near), m)
		w.Must(err)
		f.Look()
		sim.Run(ms)
		var witness carried.Witness
		witness.Hear(Third, &status.Peer{Asked: f.Asked(own)}, giver)
		if replaced {
			_, err := w.carry(other.OpenVault(Near), m)
			w.Must(err)
		}
		f.Hear(Near, &status.Peer{Vouched: witness.Answers(giver)}, own)
		sim.Run(ms)
		pieces := f.Take(0, 1<<20)
		w.Require(len(pieces) == 0 == replaced && f.Trouble() == nil, "replaced: %t; it offers %d pieces, and its trouble is %v", replaced, len(pieces), f.Trouble())
	}
}

func TestADamagedCopyIsCarriedAgain(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w := oldWorld(t, "")
	w.carryToNewcomer(w.OpenVault(Near))
	for _, m := range w.Outposts[Third] {
		w.Must(m.disk.Remove(path.Join(carriedDir, "stream-00-000000")))
	}
	began := w.startNewcomer()
	w.Await(time.Minute, "the alarm", func() bool { return w.Leader(Third) != nil && w.Leader(Third).alarmSays("carry another") })
	w.carryToNewcomer(w.OpenVault(Near))
	w.awaitHistory(began)
}

func TestAnOutpostThatIsRestoredFromItsPeersTakesACarriedDiskToo(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	w := oldWorld(t, "")
	w.carryToNewcomer(w.OpenVault(Near))
	w.awaitHistory(w.startNewcomer())
	w.destroy(Third)
	w.restore(Third, nil, ledger.Restore{})
	began := w.missionTime()
	w.Sim.Run(2 * time.Second)
	w.carryToNewcomer(w.OpenVault(Near))
	w.awaitHistory(began)
}
