package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// restore makes a stopped and wiped machine the first of a new group. It sees one backup, or none.
func (m *Machine) restore(backup *vfs.MemFS, r ledger.Restore) {
	s := seen{backups: []*vfs.MemFS{backup}}
	if backup != nil {
		s.discard = []string{"peers"}
	}
	_, err := m.restoreFrom(s, r)
	m.w.Must(err)
}

// seen is the copies that a restore can see. A backup's name is its place in the list, and a nil one is left out.
type seen struct {
	backups []*vfs.MemFS
	vault   bool
	discard []string
}

// restoreFrom is `backup restore --from-peers`. It changes nothing if it refuses.
func (m *Machine) restoreFrom(s seen, r ledger.Restore) (copies.Choice, error) {
	const scratch = "/scratch"
	w, fs, ctx := m.w, m.copyDisk(), context.Background()
	set := copies.Set{FS: fs, Home: m.Home, Scratch: scratch, LeavesCold: true, Archive: w.archiveOf(m.Home), Discarded: func(name string) bool { return slices.Contains(s.discard, name) }}
	set.Count = func(dir string) (counts []entry.Number, err error) {
		w.Must(fs.RemoveAll(scratch + "/counted"))
		_, err = raftgroup.Salvage(fs, dir, scratch+"/counted")
		return counts, errors.Join(err, w.replay(fs, scratch+"/counted", m.Home, nil, func(l *ledger.Ledger) {
			for stream := range entry.Outpost(l.Outposts) {
				counts = append(counts, l.Count(stream))
			}
			counts = entry.Fit(counts, len(w.Outposts))
		}))
	}
	for i, backup := range s.backups {
		if name := fmt.Sprint(i); backup != nil && !set.Discarded(name) {
			_, err := vfs.Clone(backup, fs, backupDir, scratch+"/backup-"+name)
			w.Must(err)
			_, err = set.AddFolder(name, scratch+"/backup-"+name)
			w.Must(err)
		}
	}
	if s.vault {
		w.Must(set.AddVault(ctx, "vault", w.OpenVault(m.Home)))
	}
	if !set.Discarded("peers") {
		set.AddGenesis("peers")
	}
	choice, err := set.Choose(ctx)
	if err != nil {
		return choice, err
	}
	if r.Life = closing.NewLife(w.rand.Uint64()); r.Operator != nil {
		r.Operator.ID = ledger.TokenID(token.OfRestore(r.Life))
	}
	if err = set.Restore(choice, dataDir, m.Slot, w.Net.Outposts[m.Home].Listed(), r); errors.Is(err, disk.ErrCold) {
		return choice, err
	}
	w.Must(errors.Join(err, fs.RemoveAll(scratch)))
	m.disk = fs
	return choice, nil
}

// restoreFromVault starts a destroyed outpost again from its vault and some backups.
func (w *World) restoreFromVault(home entry.Outpost, backups ...*vfs.MemFS) {
	_, err := w.Outposts[home][0].restoreFrom(seen{backups: backups, vault: true}, ledger.Restore{})
	w.Must(err)
	w.Revive(home)
}
