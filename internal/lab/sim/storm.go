package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
)

// Storm is the state of the faults in one run.
type Storm struct {
	*World
	copies map[*Machine]*vfs.MemFS
	// harmed has the replicas whose disk was harmed. An outpost survives only a minority of those at once.
	harmed  map[*Machine]harm
	changes *rand.Rand // for changeLinks
	// resizing has the outposts that may be about to have one replica less than they have machines.
	resizing map[entry.Outpost]bool
	// old has batches from before the first fault.
	old []*ledger.Batch
	// harmsArchives says that faults destroy bytes in the archives, and not in the vaults.
	harmsArchives bool
	// halved has those that may be down to one building, which can spare no disk.
	halved entry.Outposts
	// beforeFinish, if set, runs once all is healed.
	beforeFinish func()
}

type harm struct {
	// id is the Raft id that it had. Damage may lie unnoticed for as long as it keeps that id.
	id     uint64
	latent bool
	commit uint64
	// If the only harm is to one file, it is over too once that file has been mended.
	path string
	was  []byte
}

// RunStorm makes one of the extra faults, if there are any, before each of its own.
func RunStorm(t *testing.T, v Variant, extra func(*Storm, *Machine) []Fault) (entry.Hash, time.Duration) {
	sim := loop.NewSim(v.Seed)
	net := SmallNetwork(pick(sim, 2, 3, 3, 3, 3, 5), pick(sim, 3, 3, 3, 3, 3, 5), func() time.Duration {
		return pick(sim, 1300*ms, 20*time.Second, 70*time.Second)
	})
	return RunStormOn(t, v, sim, net, extra)
}

// RunStormOn is RunStorm on a network of the caller's choice.
func RunStormOn(t *testing.T, v Variant, sim *loop.Sim, net *network.Network, extra func(*Storm, *Machine) []Fault) (entry.Hash, time.Duration) {
	net.Speed = v.Speed
	w := NewWorld(t, sim, net)
	s := &Storm{World: w, copies: map[*Machine]*vfs.MemFS{}, harmed: map[*Machine]harm{}, changes: rand.New(rand.NewPCG(v.Seed, 1))}
	w.Options.Ledger.SnapshotWork = pick(sim, 5000, 20_000, 200_000)
	if !v.NoVaults {
		w.AddVaults()
	}
	w.shopping, w.scheming, w.longTexts = v.Shops, v.Scheme, v.LongTexts
	if v.Scheme {
		w.followExpiries()
	}
	if v.Dated {
		w.DatePayments()
	}
	if v.Details {
		w.AddDetails()
	}
	if v.Banks {
		w.AddBanks(false)
	}
	if v.Staff {
		w.AddStaff(false)
	}
	if v.Cold {
		w.makeFilesCold(pick[int64](sim, 4<<10, 32<<10, 0))
	}
	if v.Bounded {
		w.BoundDisks(pick[int64](sim, 256<<10, 1<<20))
		s.harmsArchives = w.rand.IntN(2) == 0
	}
	if w.Heal(); v.Cold {
		home := w.anyOutpost()
		if s.old = w.age(home, 20); v.Bounded {
			s.old = append(s.old, w.age(home, 10)...)
		}
	}
	w.peerLoss = pick(sim, 0, 0, 0, 0.02)
	w.Watch()
	for range pick(sim, 0, 0, 1, 2) { // before any outpost has a reading
		m := pick(sim, w.Machines()...)
		s.strike(m, s.clockFaults(m))
	}
	rows := pick(sim, 10, 10, 100, 100, 500, 3000)
	stop := w.Load(rows)
	for range 40 {
		// Production's timers need longer to notice a fault. The load rests meanwhile, to keep the run cheap.
		if net.Speed == 1 && w.rand.IntN(10) == 0 {
			stop()
			w.Sim.Run(w.upTo(15 * time.Second))
			stop = w.Load(rows)
		}
		w.Sim.Run(w.upTo(pick(sim, 10*ms, 100*ms, 800*ms)))
		s.forgive()
		home := w.anyOutpost()
		m := pick(sim, w.Outposts[home]...)
		if leader := w.Leader(home); leader != nil && w.rand.IntN(2) == 0 {
			m = leader
		}
		if extra != nil {
			s.strike(m, extra(s, m))
		}
		if !v.NoVaults {
			w.CheckVault(home)
		}
		s.changeLinks(m)
		s.strike(m, pick(sim, s.processFaults, s.processFaults, s.diskFaults, s.clockFaults, s.linkFaults, s.operatorActions, s.repairs, s.repairs)(m))
	}
	stop()
	s.giveUpEmptiedVaults()
	if s.beforeFinish != nil {
		w.Heal()
		s.beforeFinish()
	}
	return w.Finish(), sim.Now()
}

func (s *Storm) strike(m *Machine, faults []Fault) {
	f := pick(s.Sim, faults...)
	if *narrate {
		fmt.Printf("at=%v FAULT %v: %s\n", s.Sim.Now(), m, f.Name)
	}
	f.Do()
}

// mayHarm reports whether the outpost can do without m's disk.
func (s *Storm) mayHarm(m *Machine) bool {
	others := 0
	for other := range s.harmed {
		if other.Home == m.Home && other != m {
			others++
		}
	}
	size := len(s.Outposts[m.Home])
	if s.resizing[m.Home] {
		size--
	}
	return others < (size-1)/2 && !s.halved.Has(m.Home)
}

func (s *Storm) noteHarm(m *Machine, latent bool) {
	h := harm{id: m.raftID(), latent: latent || s.harmed[m].latent}
	for _, peer := range s.Outposts[m.Home] {
		if peer.Replica != nil {
			h.commit = max(h.commit, peer.Replica.Group().Status().Commit)
		}
	}
	s.harmed[m] = h
}

// forgive clears the replicas that are sound voters again.
func (s *Storm) forgive() {
	for m, h := range s.harmed {
		if s.machine(m.Home, m.Slot) != m {
			delete(s.harmed, m)
		} else if m.votes() {
			if now := m.Replica.Group().Status(); now.Applied > h.commit+50 && (!h.latent || now.ID != h.id || h.path != "" && m.has(h.path, h.was)) {
				delete(s.harmed, m)
			}
		}
	}
}

// A Fault is one thing that a storm may do. Its name is printed with -narrate.
type Fault struct {
	Name string
	Do   func()
}

func pick[T any](w *loop.Sim, choices ...T) T { return choices[w.Rand.IntN(len(choices))] }
