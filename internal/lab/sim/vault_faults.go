package sim

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica"
)

// dieInVault calls die in one of the machine's next few operations on its vault, of those that pick chooses.
func (m *Machine) dieInVault(left int, pick func(errorfs.Op) bool, die func()) {
	m.onVault = func(op errorfs.Op) error {
		if !pick(op) {
			return nil
		}
		if left--; left >= 0 {
			return nil
		}
		m.onVault = nil
		die()
		return errorfs.ErrInjected
	}
}

// giveUpEmptiedVaults is the operator's part once damage has left a vault with nothing to say of the disks.
// After a cold start its outpost waits until the operator vouches without it.
func (s *Storm) giveUpEmptiedVaults() {
	for home, v := range s.Vaults {
		if !v.mayLookEmptied() {
			continue
		}
		s.Heal()
		s.Await(time.Minute, "an outpost to pass its vault, or to ask for a vouch", func() bool {
			m := s.Leader(entry.Outpost(home))
			if m != nil && m.Replica.CheckDisks() != nil && v.mayLookEmptied() && m.alarmSays("has been emptied") {
				s.strike(m, []Fault{{"vouch without the vault", func() { s.Must(s.vouch(m, true)) }}})
			}
			return m != nil && m.Replica.CheckDisks() == nil
		})
	}
}

// vouch gives an operator's word for a replica's disk.
func (w *World) vouch(m *Machine, discardVault bool) (err error) {
	answered := false
	m.Receive(0, func(r *replica.Replica) { r.VouchAsync(discardVault, func(e error) { err, answered = e, true }) })
	w.Await(5*time.Second, "an answer to the vouch", func() bool { return answered })
	return err
}

// VaultFaults lists what can befall m's vault.
func (s *Storm) VaultFaults(m *Machine) []Fault {
	fault := pick(s.Sim, VaultFull, VaultUnreachable, VaultUnmounted, VaultSwapped, VaultLagging, VaultForgetful, VaultThrottled, VaultBlind)
	job, wait := pick(s.Sim, "vault-log", "vault-files", "vault-upkeep", "vault-send-6", "vault-send-7"), pick(s.Sim, 50*ms, time.Second, 5*time.Second)
	dying := func(pick func(errorfs.Op) bool, among int) func() {
		return m.everywhere(func(m *Machine) {
			m.dieInVault(s.rand.IntN(among), pick, func() {
				for _, peer := range s.Outposts[m.Home] {
					peer.onVault = nil
				}
				m.Kill()
				s.Sim.After(s.upTo(time.Second), m.Start)
			})
		})
	}
	mend := Fault{"mend the vault", func() { s.SpoilVault(m.Home, VaultWell) }}
	return []Fault{
		mend, mend, mend,
		{"damage an object", func() {
			v := s.Vaults[m.Home]
			if names := v.Objects(pick(s.Sim, "log", "files", "snapshots", "lineages")); len(names) > 0 && s.rand.IntN(3) == 0 {
				v.Damage(pick(s.Sim, names...), s.rand)
			}
		}},
		{fmt.Sprint("vault fault ", fault), func() { m.VaultFault = fault }},
		{fmt.Sprint("vault fault ", fault, " in the outpost"), func() { s.SpoilVault(m.Home, fault) }},
		{fmt.Sprint("its ", job, " loop waits up to ", wait), func() { s.slowLoops[m.loopName(job)] = wait }},
		{"kill in mid-object", dying(func(op errorfs.Op) bool { return op.Kind.ReadOrWrite() == errorfs.OpIsWrite }, 40)},
		{"kill while pruning", dying(func(op errorfs.Op) bool { return op.Kind == errorfs.OpRemove }, 5)},
	}
}
