package folder

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// firstGeneration is that of a newcomer's keys. Generation 0 is the founders', whose link keys were handed out together.
const firstGeneration keyring.Generation = 1

// IncarnationOf is that of a newcomer. It comes from the seed, so that a command which is run again names the same outpost.
func (a *Admin) IncarnationOf(name string) entry.Incarnation {
	random := a.derive("incarnation " + name)
	return closing.NewLife(binary.LittleEndian.Uint64(random[:]))
}

// SiteIn is the site of an outpost of n, for the roster to give an edition. n may have outposts that this folder has yet to list.
func (a *Admin) SiteIn(n *network.Network, home entry.Outpost) roster.Site {
	site, next := roster.SiteIn(n, home), *a
	if next.Network, site.Edition = n, 0; site.Incarnation != 0 {
		site.Card = new(next.signerAt(home).Card(firstGeneration, firstGeneration))
	}
	return site
}

// Furnished reports whether Furnish has been completed for a newcomer.
func (a *Admin) Furnished(home entry.Outpost) bool {
	_, err := os.Stat(a.unfurnishedPath(home))
	return a.HasToken(home) && err != nil
}

// HasToken reports whether the folder has an operator's token for an outpost.
func (a *Admin) HasToken(home entry.Outpost) bool {
	_, err := os.Stat(a.TokenPath(home))
	return err == nil
}

// unfurnishedPath names the note that a newcomer's token came from a renewal, and not from Furnish.
func (a *Admin) unfurnishedPath(home entry.Outpost) string {
	return filepath.Join(a.Dir, a.Network.Name(home)+".unfurnished.toml")
}

// noteIfUnfurnished comes before a renewal, which can't tell an add that was cut off from a token that was deleted.
func (a *Admin) noteIfUnfurnished(home entry.Outpost) error {
	if int(home) < a.Network.Founders() || a.HasToken(home) {
		return nil
	}
	return WriteTOML(a.unfurnishedPath(home), struct{}{})
}

// Furnish writes a newcomer's folders and its first data. It keeps data that is whole, since a replica may have run on it.
func (a *Admin) Furnish(home entry.Outpost) error {
	if err := a.noteRotation(home, Rotated{Generation: firstGeneration, Oldest: firstGeneration}); err != nil {
		return err
	}
	if err := errors.Join(a.WriteClientCA(home), a.WriteOutpost(home)); err != nil {
		return err
	}
	for slot := range a.Network.Outposts[home].Listed().All() {
		data := filepath.Join(ReplicaDir(a.Root(), a.Network, home, slot), DataFolder)
		if a.formatted(home, data) {
			continue
		}
		if _, err := SetAside(data); err != nil { // an earlier attempt may have been cut off
			return err
		}
		if err := a.format(home, slot); err != nil {
			return err
		}
	}
	if err := a.RenewToken(home); err != nil { // this comes last, because Furnished looks for it
		return err
	}
	if err := os.RemoveAll(a.unfurnishedPath(home)); err != nil {
		return err
	}
	return syncDir(a.Dir)
}

// formatted goes by the owner's mark, which format writes last.
func (a *Admin) formatted(home entry.Outpost, data string) bool {
	marks, _ := (&Replica{Network: a.Network, Home: home}).checkMark(data)
	return marks > 0 && !raftgroup.Vacant(vfs.Default, data)
}

// WriteOutpost writes or rewrites the folders of an outpost's replicas and receiver. Data is kept.
func (a *Admin) WriteOutpost(home entry.Outpost) error {
	o := a.Network.Outposts[home]
	var writes errgroup.Group
	for slot := range o.Listed().All() {
		writes.Go(func() error { return a.WriteReplica(ReplicaDir(a.Root(), a.Network, home, slot), home, slot) })
	}
	if dir := ReceiverDir(a.Root(), o); o.HasReceiver() {
		writes.Go(func() error { return errors.Join(a.makeFolder(dir), WriteNetwork(dir, a.Network)) })
	}
	return writes.Wait()
}

// SetAside gives a data folder another name beside it, and returns that. It returns "" if the folder is empty or missing.
func SetAside(data string) (string, error) {
	if files, _ := os.ReadDir(data); len(files) == 0 {
		return "", nil
	}
	aside := data + ".before-" + time.Now().UTC().Format("20060102T150405.000")
	return aside, errors.Join(os.Rename(data, aside), syncDir(filepath.Dir(data)))
}
