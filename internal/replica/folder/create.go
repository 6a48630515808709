package folder

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Create founds a network under root, with a new id and new secrets. It
// overwrites nothing, and leaves none of its folders behind if it fails.
func Create(root string, n *network.Network, accounts iter.Seq2[network.Opening, error]) (*Admin, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	n = n.Clone()
	if err := errors.Join(n.Check(), checkRunnable(n)); err != nil {
		return nil, err
	}
	for _, o := range n.Outposts {
		if o.Removed() != 0 || o.CheckFounding() != nil {
			return nil, fmt.Errorf("found %s with an odd number of replicas or with several buildings, and with no replica that is removed", o.Name)
		}
	}
	if n.Active() != entry.FirstOutposts(len(n.Outposts)) {
		return nil, errors.New("a new network has no retired outpost; take it out of the network file")
	}
	for i := range n.Outposts { // the file may come from a network that has grown
		n.Outposts[i].Incarnation, n.Outposts[i].Edition = 0, 0
	}
	openings, err := CollectOpenings(n, accounts)
	if err != nil {
		return nil, err
	}
	for _, o := range openings { // CollectOpenings also reads the genesis of earlier releases, which took the name
		if o.Name == entry.UnclaimedName {
			return nil, fmt.Errorf("%s needs another name, since only a restore may name an account %q", n.FormatAccount(o.Account), o.Name)
		}
	}
	dirs := []string{AdminDir(root), EmulatorDir(root)}
	for home, slot := range n.Slots() {
		dirs = append(dirs, ReplicaDir(root, n, home, slot))
	}
	for _, o := range n.Outposts {
		dirs = append(dirs, ReceiverDir(root, o))
	}
	for _, dir := range dirs {
		if _, err := os.Lstat(dir); err == nil {
			return nil, fmt.Errorf("%s exists already, and a network is never overwritten; choose another folder", dir)
		}
	}
	if HasSecrets(root) {
		return nil, fmt.Errorf("%s is one of a network's own folders, and no other network is made inside it; choose another folder", root)
	}
	// It may be there already, since it is what a start locks.
	if files, err := os.ReadDir(LabDir(root)); len(files) > 0 || err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s exists already, and a network would take it over; choose another folder", LabDir(root))
	}
	// Founding twice from one file must give two networks that can't be mixed up.
	n.ID = strings.ToLower(rand.Text()[:16])
	n.Genesis = time.Now().UTC().Truncate(time.Second)
	n.Format = int(ledger.NewestFormat)
	a := &Admin{Dir: AdminDir(root), Network: n, madeFor: madeFor(n), named: true}
	rand.Read(a.seed[:])
	if err := a.found(openings); err != nil {
		for _, dir := range dirs {
			os.RemoveAll(dir)
		}
		return nil, err
	}
	return a, nil
}

func (a *Admin) found(openings []network.Opening) error {
	n := a.Network
	if err := makeDir(a.Dir); err != nil {
		return err
	}
	if err := errors.Join(WriteNetwork(a.Dir, n), writeOpenings(a.Dir, openings), a.writeAuthority(), a.RenewTokens()); err != nil {
		return err
	}
	if n.Emulator != nil {
		if err := WriteAnchor(a.Dir, Anchor{Mission: entry.TimeOf(n.Genesis).Add(time.Second), Wall: time.Now()}); err != nil {
			return err
		}
	}
	if err := a.WriteAll(); err != nil {
		return err
	}
	var formats errgroup.Group
	for _, home := range a.Held() {
		formats.Go(func() error { return a.WriteClientCA(home) })
	}
	for home, slot := range n.Slots() {
		formats.Go(func() error { return a.format(home, slot) })
	}
	if err := formats.Wait(); err != nil {
		return err
	}
	// This comes last, because it is what makes LoadAdmin see a network.
	return WriteTOML(filepath.Join(a.Dir, secretsFile), adminSecrets{MadeFor: a.madeFor, Seed: &a.seed, Named: true})
}

// WriteAll writes or rewrites every other folder, beside the admin folder. Data is kept.
func (a *Admin) WriteAll() error {
	var writes errgroup.Group
	if a.Network.Emulator != nil {
		writes.Go(func() error { return a.WriteEmulator(EmulatorDir(a.Root())) })
	}
	for home := range a.Network.Active().All() {
		writes.Go(func() error { return a.WriteOutpost(home) })
	}
	return writes.Wait()
}

func makeDir(dir string) error { return disk.MakeDir(vfs.Default, dir) }

func syncDir(dir string) error { return disk.SyncDir(vfs.Default, dir) }

// format makes the data with which a replica founds its outpost's Raft group.
func (a *Admin) format(home entry.Outpost, slot network.Slot) error {
	n := a.Network
	data, lineage := filepath.Join(ReplicaDir(a.Root(), n, home, slot), DataFolder), a.derive("lineage "+n.Name(home))
	if err := raftgroup.Format(vfs.Default, data, binary.LittleEndian.Uint64(lineage[:]), slot, len(n.Outposts[home].Replicas)); err != nil {
		return err
	}
	return ownerOf(n, home).mark(data)
}
