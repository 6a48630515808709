package sim

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// askVault has the outpost's leader say what the vault has, as it would for a freeze.
func (w *World) askVault(home entry.Outpost) {
	leader, v := w.Leader(home), w.Vaults[home]
	if leader == nil {
		return
	}
	leader.Receive(0, func(r *replica.Replica) {
		before := r.Standing()
		r.InspectAsync(func(l *ledger.Ledger, err error) {
			if err != nil {
				return
			}
			index := l.Applying()
			r.AwaitVaultAsync(func(stored bool) {
				if lineage := before.Extent.Lineage; stored {
					v.promised[lineage] = max(v.promised[lineage], index)
				}
			})
		})
	})
}

// CheckVault requires that a restore from an outpost's vault would have all that it was ever said to have, unless a test has damaged it.
func (w *World) CheckVault(home entry.Outpost) {
	w.t.Helper()
	v := w.Vaults[home]
	for _, lineage := range slices.Sorted(maps.Keys(v.promised)) {
		laid, err := w.OpenVault(home).Verify(context.Background(), lineage)
		w.Require(v.harmed || err == nil && laid.Commit >= v.promised[lineage],
			"the vault of %s was said to have log entry %d, and gives %+v, %v", w.Net.Name(home), v.promised[lineage], laid, err)
	}
	w.askVault(home)
}

// AwaitVault waits until the outpost's vault alone gives a ledger with every entry that was acknowledged there, and no alarm is about it.
func (w *World) AwaitVault(home entry.Outpost) {
	w.t.Helper()
	var count entry.Number
	var err error
	for end, pause := w.Sim.Now()+time.Minute, 250*ms; w.Sim.Now() < end; pause = min(2*pause, 2*time.Second) {
		w.Sim.Run(pause)
		leader := w.Leader(home)
		if leader == nil {
			continue
		}
		count, err = w.EntriesInVault(home, leader.Replica.Standing().Extent.Lineage)
		if err == nil && count >= w.count[home] && !leader.Alarmed(status.AlarmVault) {
			return
		}
	}
	w.Require(false, "the vault of %s gives %d of %d entries: %v", w.Net.Name(home), count, w.count[home], err)
}

// EntriesInVault opens a ledger on what an outpost's vault has of a lineage, and gives the length of its own stream as of its last step.
// The replay must come to the digests under which the log was shipped.
func (w *World) EntriesInVault(home entry.Outpost, lineage uint64) (count entry.Number, err error) {
	fs := vfs.NewMem()
	if _, err := w.OpenVault(home).Lay(context.Background(), lineage, fs, dataDir); err != nil {
		return 0, err
	}
	digests := map[uint64]uint64{}
	for _, name := range w.Vaults[home].Objects("log") {
		var of, index, digest uint64
		if _, err := fmt.Sscanf(path.Base(name), "%x-%x-%x", &of, &index, &digest); err == nil && of == lineage {
			digests[index] = digest
		}
	}
	err = w.replay(fs, dataDir, home, digests, func(l *ledger.Ledger) { count = l.Count(home) })
	return count, err
}

// replay calls read with the ledger in a folder, which it changes. The log must come to the given digests, by index.
func (w *World) replay(fs vfs.FS, dir string, home entry.Outpost, digests map[uint64]uint64, read func(*ledger.Ledger)) error {
	var l *ledger.Ledger
	sim := loop.NewSim(0)
	process, options := sim.NewProcess(), w.Options.Ledger
	options.SnapshotWork = math.MaxInt / 2
	err := raftgroup.Scan(fs, dir, func(dir string, s *raftgroup.Snapshot) (err error) {
		founders, joined := ledger.Founding(w.Net, home)
		l, err = ledger.Open(ledger.Config{
			FS: fs, Dir: dir, Names: founders, Joined: joined, Home: home, Genesis: entry.TimeOf(w.Net.Genesis), Openings: network.Listed(w.openings),
			Founded: ledger.Format(w.Net.Format), Speed: w.Net.Speed, Loops: ledger.NewLoops(process), Runtime: process,
			Log: slog.New(slog.DiscardHandler), Options: options, OnReady: func() {}, OnError: w.Must,
		}, (*ledger.Snapshot)(s))
		return err
	}, func(index uint64, data []byte) error {
		if want, marked := digests[index]; marked && l.Digest() != want {
			return fmt.Errorf("a replay comes to another digest at log entry %d", index)
		}
		return l.Apply(index, data, nil)
	})
	if err != nil {
		return err
	}
	read(l)
	return l.Close()
}
