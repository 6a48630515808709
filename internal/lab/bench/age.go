package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/node"
	"meridian.example/meridian/internal/replica/raftgroup"
)

const (
	// awayPayments make about 400 MB of log, which is more than is kept for a replica that is down.
	awayPayments = 12_000_000
	// ageRate gives a recovery of half a second 3,000 payments for its p99.
	ageRate = 100
	// restFor is how long payments are timed with nothing else going on.
	restFor = 3 * time.Second
	// The first oldPayments are kept, to be sent again. ageDormant is the share of accounts that are only opened.
	oldPayments = 100_000
	ageDormant  = 0.01
)

var usualAges = []int64{25_000_000, 100_000_000}

// AgeOptions are what Age takes beside the usual.
type AgeOptions struct {
	// Sizes are the payments that the outpost has at each measurement.
	Sizes []int64
	// SmallFiles reaches the counts of files of ten years with 40 million payments.
	SmallFiles bool
	// Vault is a folder or a bucket to use in place of a folder beside the replicas.
	Vault string
	// Disk, unless it is 0, bounds each replica's disk. Archive is then like Vault.
	Disk    int64
	Archive string
}

// Age loads one outpost to each of some sizes. At each it times a follower's return from an absence, a restart, a flipped bit and
// a rebuild, while payments go on. It also times old statements, old keys, verify, and a restore from the vault.
func Age(ctx context.Context, o Options, age AgeOptions) (*Report, error) {
	sizes := age.Sizes
	if len(sizes) == 0 {
		sizes = usualAges
	}
	if o.Rate = cmp.Or(o.Rate, ageRate); o.Network == nil {
		o.Outposts = cmp.Or(o.Outposts, 1)
	}
	if o.Dormant = cmp.Or(o.Dormant, ageDormant); age.SmallFiles {
		o.env = []string{node.SmallFiles}
	}
	away := cmp.Or(o.Payments, awayPayments)
	return run(ctx, o, scenario{
		name: "age",
		prepare: func(n *network.Network) error {
			if len(n.Outposts) != 1 || len(n.Outposts[0].Replicas) < 3 || o.Attach != "" {
				return fmt.Errorf("%w: age needs a fresh network with one outpost of at least three replicas", ErrUsage)
			}
			for i, before := range slices.Concat([]int64{0}, sizes[:len(sizes)-1]) {
				if sizes[i]-before < away {
					return fmt.Errorf("%w: the sizes must rise in steps of at least the %s payments of an absence", ErrUsage, grouped(uint64(away)))
				}
			}
			n.Outposts[0].Vault = cmp.Or(age.Vault, n.Outposts[0].Vault)
			if age.Disk > 0 {
				n.Outposts[0].Disk, n.Outposts[0].Archive = age.Disk, cmp.Or(age.Archive, "archive")
			}
			return nil
		},
		payments: func(*network.Network) int64 { return sizes[len(sizes)-1] },
		drive: func(r *rig) error {
			r.report.Figures.add("keys", r.options.Keys)
			oldest := newPastPayments(1, r.options.Seed)
			if err := r.startLoad(traffic{batch: capacityBatch, payments: oldPayments, remember: oldest}).wait(); err != nil {
				return err
			}
			for _, size := range sizes {
				a := &ageing{rig: r, oldest: oldest}
				if err := a.measure(size, away); err != nil {
					return err
				}
				r.report.Figures.add(fmt.Sprint("at_", size), a.figures)
			}
			return r.drain()
		},
	})
}

// ageing is the measurements at one size.
type ageing struct {
	*rig
	victim  *watchedReplica
	oldest  *pastPayments
	figures Figures
}

func (a *ageing) measure(size, away int64) error {
	if err := a.grow(size - away - a.accepted.Load()); err != nil {
		return err
	}
	if err := a.growToSnapshot(); err != nil {
		return err
	}
	leader, err := a.leader()
	if err != nil {
		return err
	}
	a.victim = a.replicas[0][int(leader.Number)%len(a.replicas[0])]
	if err := a.faults("kill", a.victim.Name); err != nil {
		return err
	}
	before := leader.HistoryBytes + leader.KeyBytes
	if err := a.grow(away); err != nil {
		return err
	}
	if leader, err = a.leader(); err != nil {
		return err
	}
	a.figures.add("payments", a.accepted.Load())
	a.figures.add("stored_bytes", leader.HistoryBytes+leader.KeyBytes)
	a.figures.add("missed_bytes", leader.HistoryBytes+leader.KeyBytes-before)
	unharmed := func() error { return nil }
	idle := func() error {
		if !a.sleep(restFor) {
			return a.err()
		}
		return nil
	}
	for _, step := range []func() error{
		func() error { return a.timePayments("down", idle) },
		func() error { return a.recover("return", unharmed) },
		a.timeLeaving,
		func() error { return a.timePayments("rest", idle) },
		func() error { return a.recover("restart", unharmed) },
		a.noteMemory, a.timeStatements, a.timeOldKeys, a.noteDisk,
		a.timeFlip,
		func() error { return a.recover("rebuild", func() error { return a.faults("wipe", a.victim.Name) }) },
		a.timeVerify, a.timeRestore,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// noteMemory looks at the victim soon after its restart, when what it holds for its history is not hidden by what a load has left in its caches.
func (a *ageing) noteMemory() error {
	usage, _ := lab.UsageOf(a.victim.PID())
	descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", a.victim.PID()))
	a.figures.add("files", len(filesIn(a.victim.DataDir())))
	a.figures.add("open_files", len(descriptors))
	a.figures.add("rss_bytes", usage.RSS)
	if head, err := os.Stat(filepath.Join(a.victim.DataDir(), "snapshot")); err == nil {
		a.figures.add("snapshot_bytes", head.Size())
	}
	return nil
}

// grow sends payments as fast as they are answered, and lets the replicas settle.
func (a *ageing) grow(payments int64) error {
	if payments > 0 {
		a.enter("load", "sending %s payments", grouped(uint64(payments)))
		if err := a.startLoad(traffic{batch: capacityBatch, payments: payments}).wait(); err != nil {
			return err
		}
	}
	_, _, err := a.awaitFinal(a.highestAcknowledged())
	a.sleep(2 * settleFor)
	return err
}

// growToSnapshot sends up to 1.5 million more payments, until a snapshot is saved. So there is as much log to replay at every size.
func (a *ageing) growToSnapshot() error {
	const atOnce = 20_000
	for was := a.snapshotIndex(); a.snapshotIndex() <= was; {
		if err := a.startLoad(traffic{batch: capacityBatch, payments: atOnce}).wait(); err != nil {
			return err
		}
	}
	return a.grow(0)
}

// snapshotIndex is that of the first replica's snapshot, or 0 if it is being replaced.
func (a *ageing) snapshotIndex() uint64 {
	held, err := raftgroup.HoldSnapshot(vfs.Default, a.replicas[0][0].DataDir())
	if err != nil {
		return 0
	}
	defer held.Close()
	return held.Point.Index
}

func (a *ageing) leader() (leader *api.ReplicaStatus, err error) {
	err = a.await("a leader", func() (bool, error) {
		for _, p := range a.replicas[0] {
			if leader = a.statusOf(p); leader.GetRole() == "leader" {
				return true, nil
			}
		}
		return false, nil
	})
	return leader, err
}

// statusOf is nil for a replica that doesn't answer.
func (a *ageing) statusOf(p *watchedReplica) *api.ReplicaStatus {
	if p.killed.Load() {
		return nil
	}
	status, _ := p.client.GetStatus(a.ctx, &api.GetStatusRequest{})
	return status.GetReplica()
}

// recover stops the victim and harms it. It then times it from its start until it votes and has applied all that was committed by then.
// Payments are timed until it has its old files too.
func (a *ageing) recover(name string, harm func() error) error {
	a.enter(name, "timing a %s of %s", name, a.victim.Name)
	if err := a.faults("kill", a.victim.Name); err != nil {
		return err
	}
	if err := harm(); err != nil {
		return err
	}
	return a.timePayments(name, func() error {
		leader, err := a.leader()
		if err != nil {
			return err
		}
		start := time.Now()
		if err := a.faults("restart", a.victim.Name); err != nil {
			return err
		}
		err = a.await(a.victim.Name+" to catch up", func() (bool, error) {
			if name == "flip" {
				if _, err := a.victim.client.GetHistory(a.ctx, &api.HistoryRequest{Limit: 1}); err != nil {
					return false, nil //nolint:nilerr // it has yet to mend that block
				}
			}
			back := a.statusOf(a.victim)
			return back.GetRole() == "follower" && back.Applied >= leader.Commit, nil
		})
		a.figures.add(name+"_ms", milliseconds(time.Since(start)))
		if name == "restart" || err != nil {
			return err
		}
		if err = a.awaitHistory(a.victim); name == "rebuild" {
			a.figures.add("rebuild_filled_ms", milliseconds(time.Since(start)))
		}
		fetched := int64(a.metric(a.victim.Replica, "meridian_fetched_bytes_total"))
		if a.figures.add(name+"_fetched_bytes", fetched); err == nil && fetched == 0 {
			a.caveat("the %s of %s needed nothing but the log", name, a.victim.Name)
		}
		return err
	})
}

// timePayments reports the p99 of the payments that fall due while a task runs.
func (a *ageing) timePayments(name string, task func() error) error {
	// The clients' connections are made first, and that is not timed.
	if err := a.startLoad(traffic{rate: a.wallRate(), batch: 1, duration: settleFor}).wait(); err != nil {
		return err
	}
	l := a.startLoad(traffic{rate: a.wallRate(), batch: 1})
	if err := cmp.Or(task(), l.stop()); err != nil {
		return err
	}
	a.figures.add(name+"_ack_p99_ms", l.total().latency.ms(99))
	return nil
}
