package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/archiving"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

// vaultWait is how long a freeze or a revocation waits for the vault.
const vaultWait = 2 * time.Second

// vaulting joins a replica to the vault.Keeper of its outpost's vault (R20). It also serves a replica that has no vault.
type vaulting struct {
	place
	state *state
	group *groupRef
	now   func() time.Duration
	clock interface {
		Now() entry.Time
		wall() entry.Time
	}
	// control is a controller that check doesn't hold back.
	control committer
	gossip  interface{ All() status.Members }
	fs      vfs.FS
	dir     string
	// onChange is called when check may give another answer.
	onChange func()

	// keeper is nil if the outpost has no vault.
	keeper *vault.Keeper
	// shipped is the vault's part of the ledger, as of the last command.
	shipped atomic.Pointer[shipping.State]
	watch   vaultWatch
	// reports is what the other outposts last said that they hold.
	reports *atomic.Pointer[backlogView]
	bound   *diskBound
	// pins is nil if the outpost has no archive. archived is the archive's part of the ledger, as of the last command.
	pins     *pins
	archived atomic.Pointer[archiving.State]
}

// connect gives v the other parts, and makes the keeper if there is a store. That does nothing until start.
func (v *vaulting) connect(c *Config, timers loop.Loop, control controller, onChange func()) {
	if guarded := control; c.Vault != nil && c.Archive != nil {
		v.pins = &pins{v.state, v.group, &guarded, v.reports, v.bound}
	}
	control.vault = unguarded{}
	v.control, v.dir, v.onChange = &control, c.Dir, onChange
	v.watch.vaulting, v.watch.required, v.watch.timers = v, c.NeedsVault, timers
	v.shipped.Store(new(shipping.State))
	v.archived.Store(new(archiving.State))
	if c.Vault != nil {
		v.keeper = vault.NewKeeper(vault.Config{
			Runtime: c.Runtime, Timers: timers, Store: c.Vault, Owner: vault.OwnerOf(v.net, v.home), Replica: v,
			Archive: vault.Archiving{Store: c.Archive, Disk: c.Network.Outposts[c.Home].Disk, Replica: v.pins},
			Slot:    v.slot, Place: c.Network.Outposts[c.Home].Vault, Buildings: c.buildings, OnChange: v.onChange, Log: c.Log, Options: c.Options.Vault,
		})
	}
}

// unguarded lets the keeper commit the verdict that the other parts wait for.
type unguarded struct{}

func (unguarded) check() error { return nil }

func (v *vaulting) start() {
	if v.keeper != nil {
		v.keeper.Start()
		loop.Every(v.watch.timers, time.Second, v.watch.yieldIfCutOff)
	}
}

// follow takes in the ledger's state after a command, or after it was opened.
func (v *vaulting) follow(l *ledger.Ledger, opened bool) {
	was, now := v.shipped.Load(), (*shipping.State)(nil)
	shipping.Part.Read(l, func(s *shipping.State) {
		if opened || s.Changed != was.Changed {
			now = new(*s)
		}
	})
	archiving.Part.Read(l, func(s *archiving.State) {
		if opened || s.Changed != v.archived.Load().Changed {
			v.archived.Store(new(*s))
		}
	})
	if now != nil {
		if v.shipped.Store(now); now.Halt != was.Halt {
			v.onChange()
		}
	}
}

func (v *vaulting) lead() {
	if v.keeper != nil {
		v.keeper.Lead()
	}
}

// check says why the replica must serve and send nothing, if it must.
func (v *vaulting) check() error {
	why := v.shipped.Load().Halt
	if why == "" && v.keeper != nil {
		var checked bool
		if checked, why = v.keeper.Verdict(); !checked && why == "" {
			return uncheckedError{}
		}
	}
	if why != "" {
		return oldDisksError(why)
	}
	return nil
}

// halted is raftgroup.Config's Forked.
func (v *vaulting) halted() bool {
	return errors.Is(v.check(), ErrHalted)
}

// doubt is raftgroup.Config's OnColdStart.
func (v *vaulting) doubt() {
	if v.keeper != nil {
		v.keeper.Doubt()
	}
}

// HasVault reports whether the network file names a vault for the outpost.
func (r *Replica) HasVault() bool { return r.vault.keeper != nil }

// CheckDisks says why the replica serves nothing, if its disks are older than its vault, or may be.
func (r *Replica) CheckDisks() error { return r.vault.check() }

// uncheckedError is an ErrNoMajority, since callers should wait it out as they would an election.
type uncheckedError struct{}

func (uncheckedError) Unwrap() error { return ErrNoMajority }

func (uncheckedError) Error() string { return WaitsForVault }

// WaitsForVault is what a replica says of itself until it has passed the check for old disks.
const WaitsForVault = "this replica waits for its vault, which may show that the outpost's disks are old"

// OldDisks is in the vault's alarm once the outpost has halted, because its vault has what its log lacks.
const OldDisks = "this outpost's disks are from the past"

// oldDisksError is an ErrHalted that says what the vault showed.
type oldDisksError string

func (e oldDisksError) Unwrap() error { return ErrHalted }

func (e oldDisksError) Error() string {
	return OldDisks + ", so it serves and sends nothing: " + string(e) +
		"; stop its replicas, and put the newer disks back or run `meridian backup restore --from-vault`; a replica that was away may have more, so keep its data"
}

// muffle drops the datagrams that a replica would send while check fails. Even one that doesn't lead sends some.
func (v *vaulting) muffle(send func(network.LinkID, network.Destination, []byte) int) func(network.LinkID, network.Destination, []byte) int {
	return func(id network.LinkID, to network.Destination, datagram []byte) int {
		if v.muffled() {
			return len(datagram) + network.HeaderBytes
		}
		return send(id, to, datagram)
	}
}

func (v *vaulting) muffled() bool {
	return v.group.Load() == nil || v.check() != nil // the links start before the rest is connected
}

// readPart gives raftgroup.Config's ReadVault.
func (v *vaulting) readPart() func(uint64, transfer.Part, func([]byte)) {
	if v.keeper == nil {
		return nil
	}
	return v.keeper.ReadPart
}

// amend gives raftgroup.Config's AmendVault.
func (v *vaulting) amend() func(uint64, takeover.Amendment, func(error)) {
	if v.keeper == nil {
		return nil
	}
	return v.keeper.Amend
}

// wanted is raftgroup.Config's Shipped.
func (v *vaulting) wanted() (index uint64, wanted bool) {
	s := v.shipped.Load()
	return max(s.Confirmed, s.From), v.keeper != nil && s.Lineage != nil
}

// View implements vault.Replica.
func (v *vaulting) View() vault.View {
	g, l := v.group.Status(), v.state.ledger.Load()
	if l == nil || !g.Extent.Open {
		return vault.View{}
	}
	s := l.Summary()
	view := vault.View{
		Extent: g.Extent, State: *v.shipped.Load(), Term: g.Term, Leader: g.Leader, Applied: g.Applied, Recovering: s.Recovering, Dropped: s.Dropped,
		Leading: v.state.leading.Load() && g.Role == raftgroup.RoleLeader, Ships: l.Format() >= ledger.Format5, ListsLosses: l.Format() >= ledger.Format8,
		Pinned:    g.Fetches && status.Fetching(v.gossip.All(), g.Holders.Filling) != 0 || v.pinning(),
		Takeovers: g.Takeovers, Aborted: g.Aborted, Tables: v.archived.Load().Tables,
		Members: g.Members, Commit: g.Commit, Placements: g.Placements, NamesDecider: l.Format() >= ledger.Format8,
	}
	for _, closing := range s.Closings {
		for _, cut := range closing.Cuts {
			if cut.Stream == v.home {
				view.Restores, view.RestoredAt = view.Restores+1, closing.Proposed
			}
		}
	}
	if s.Recovering {
		view.Restores, view.RestoredAt = view.Restores+1, v.clock.wall()
	}
	return view
}

// Lacks implements vault.Replica.
func (v *vaulting) Lacks() time.Duration {
	return v.net.Wall(max(v.clock.Now().Sub(max(v.shipped.Load().WholeAt, entry.TimeOf(v.net.Genesis))), 0))
}

// Barrier implements vault.Replica.
func (v *vaulting) Barrier(done func(error)) { v.group.Load().Read(done) }

// Commit implements vault.Replica. A halt is a fork too, which is how a restore and the other parts know it.
func (v *vaulting) Commit(c shipping.Command, done func(error)) {
	v.control.commit(ledger.Control{Part: shipping.Part.Command(c)}, func(err error) {
		if l := v.state.ledger.Load(); err == nil && l != nil && c.Halt != "" {
			v.control.commit(ledger.Control{Fork: &ledger.Fork{Own: true, Why: c.Halt, LastClosing: l.Summary().Closings.ID()}}, done)
			return
		}
		done(err)
	})
}

// FetchCommitted implements vault.Replica.
func (v *vaulting) FetchCommitted(first, last uint64, maxBytes int64, done func(raftgroup.Extent, func() ([]*pb.Entry, error))) {
	v.group.Load().FetchCommitted(first, last, maxBytes, done)
}

// HoldSnapshot implements vault.Replica.
func (v *vaulting) HoldSnapshot() (*raftgroup.HeldSnapshot, error) {
	return raftgroup.HoldSnapshot(v.fs, v.dir)
}

// AwaitCold implements vault.Replica.
func (v *vaulting) AwaitCold(miss *disk.ColdRead, patience time.Duration, done func(fetched bool)) {
	v.group.Load().AwaitCold(miss, patience, done)
}

// Lacked implements vault.Replica.
func (v *vaulting) Lacked() []transfer.File { return v.group.Load().Lacked() }

// Reports implements vault.Replica.
func (v *vaulting) Reports() network.BySlot[vault.Report] {
	members := v.gossip.All()
	return network.ForSlots(members.Slots(), func(slot network.Slot) vault.Report { return members.At(slot).Vault })
}

// AwaitVaultAsync says whether the vault has all that this replica has applied. It waits two seconds at most.
func (r *Replica) AwaitVaultAsync(done func(stored bool)) {
	if l := r.ledger.Load(); r.vault.keeper != nil && l != nil && l.Format() >= ledger.Format5 {
		r.vault.keeper.Await(l.Applying(), vaultWait, done)
	} else {
		done(false)
	}
}

// VouchAsync is how an operator declares that this replica's disk is current (R10). It asks the vault first,
// and does without an answer only if the operator has discarded the vault.
func (r *Replica) VouchAsync(discardVault bool, done func(error)) {
	if r.vault.keeper == nil {
		r.Group().Vouch(done)
		return
	}
	r.vault.keeper.MayVouch(discardVault, func(err error) {
		if err != nil {
			done(err)
		} else {
			r.Group().Vouch(done)
		}
	})
}
