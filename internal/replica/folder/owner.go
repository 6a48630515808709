package folder

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// ownerFiles each hold a data folder's mark. There are two because no peer can say whose a folder is, so damage
// to an only copy would need an operator. Releases before format 3 neither read them nor remove them.
var ownerFiles = []string{"owner", "owner.copy"}

// owner names the network, by its identity, and the outpost that stored data belongs to.
type owner struct{ network, outpost string }

func ownerOf(n *network.Network, home entry.Outpost) owner { return owner{identity(n), n.Name(home)} }

func (r *Replica) owner() owner {
	return owner{cmp.Or(r.madeFor.Network, identity(r.Network)), r.Network.Name(r.Home)}
}

func (o owner) write(path string) error {
	return disk.WriteFile(vfs.Default, path, version, wire.Bytes(wire.Bytes(nil, o.network), o.outpost))
}

func (o owner) mark(data string) error {
	for _, name := range ownerFiles {
		path := filepath.Join(data, name)
		if err := cmp.Or(o.write(path), ownLike(path, data)); err != nil {
			return err
		}
	}
	return nil
}

// owns fails unless o is the replica's own network and outpost. what begins the error's text.
func (r *Replica) owns(what string, o owner) error {
	switch own := r.owner(); {
	case !sameIdentity(o.network, own.network):
		return fmt.Errorf("%w: %s of the network [%s], and this is [%s]", ledger.ErrForeign, what, o.network, own.network)
	case o.outpost != own.outpost:
		return fmt.Errorf("%w: %s of %s, and this replica is %s", ledger.ErrForeign, what, o.outpost, r.Name())
	}
	return nil
}

// checkMark fails if a data folder is marked as another's. It counts the copies of the mark that are intact.
func (r *Replica) checkMark(data string) (marks int, err error) {
	return r.checkMarkOn(vfs.Default, data)
}

func (r *Replica) checkMarkOn(fs vfs.FS, data string) (marks int, err error) {
	for _, name := range ownerFiles {
		content, err := disk.ReadFile(fs, filepath.Join(data, name), version)
		if errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) || raftgroup.UnreadableFile(err) != "" {
			continue
		}
		if in := (wire.Reader{Rest: content}); err == nil {
			err = r.owns(data+" holds the data", owner{string(in.Bytes()), string(in.Bytes())})
		}
		if err != nil {
			return 0, err
		}
		marks++
	}
	return marks, nil
}

// checkGenesis fails if the content of a data folder shows that it is another's. Passing proves
// nothing, since another network may have been founded in the same second with the same accounts.
func (r *Replica) checkGenesis(data string) error {
	if err := survey(data, ledger.NewGenesisCheck(r.LedgerConfig())); err != nil {
		return fmt.Errorf("check that %s is the data of %s: %w", data, r.Network.Name(r.Home), err)
	}
	return nil
}

// LedgerConfig has what the folder says of the replica's ledger.
func (r *Replica) LedgerConfig() ledger.Config {
	founders, joined := ledger.Founding(r.Network, r.Home)
	return ledger.Config{FS: vfs.Default, Names: founders, Joined: joined, Home: r.Home, Genesis: entry.TimeOf(r.Network.Genesis), Openings: r.Openings}
}

// surveyor reads a ledger's stored data without opening it.
type surveyor interface {
	Snapshot(dir string, s *ledger.Snapshot) error
	Command(data []byte) error
}

func survey(data string, by surveyor) error {
	return raftgroup.Scan(vfs.Default, data,
		func(dir string, s *raftgroup.Snapshot) error { return by.Snapshot(dir, (*ledger.Snapshot)(s)) },
		func(_ uint64, command []byte) error { return by.Command(command) })
}

// ErrUnproven says that nothing shows whose data a folder holds.
var ErrUnproven = errors.New("nothing proves whose data this is")

// ClaimData must come before the replica starts, since its first hello can make its peers give up
// their data. It marks a data folder that has no mark, if its witness proves
// it to be the replica's own. Otherwise it fails, and changes nothing.
func (r *Replica) ClaimData() error { return r.claim(r.checkWitness) }

// AdoptData is ClaimData with an operator's word in place of the witness. The caller must hold the folder's lock.
func (r *Replica) AdoptData() error { return r.claim(func() error { return nil }) }

// claim calls unproven for unmarked data, unless its content shows that it is another's.
func (r *Replica) claim(unproven func() error) error {
	if err := r.CheckMounted(); err != nil {
		return err
	}
	if err := r.FinishReplacing(); err != nil {
		return err
	}
	defer r.notePlace()
	marks, err := r.checkMark(r.DataDir)
	if err == nil && marks == 0 {
		if err = r.checkGenesis(r.DataDir); err == nil || errors.Is(err, disk.ErrCorrupt) {
			err = unproven()
		}
	}
	switch {
	case errors.Is(err, ledger.ErrForeign):
		return fmt.Errorf("%w; move it away, and start %s with its own data or an empty folder", err, r.Name())
	case marks == len(ownerFiles) || err != nil:
		return err
	}
	if !present(vfs.Default, r.DataDir, "") {
		err = cmp.Or(makeDir(r.DataDir), ownLike(r.DataDir, r.Dir))
	}
	if err == nil {
		err = r.owner().mark(r.DataDir)
	}
	if disk.NoRoom(err) { // a replica on a full disk still votes, and is marked at its next start
		return nil
	}
	return err
}

// checkWitness fails unless the data folder is as this replica left it since the machine booted, or
// has nothing that a replica would use.
func (r *Replica) checkWitness() error {
	has, err := raftgroup.StateOf(vfs.Default, r.DataDir, r.Slot)
	if errors.Is(err, disk.ErrCorrupt) || err == nil && has.LastIndex == 0 {
		return nil
	} else if err != nil {
		return err
	}
	w, err := r.OpenWitness()
	if err != nil {
		return err
	}
	defer w.Close()
	if saw, ok := w.Last(); ok && saw.Matches(has) {
		return nil
	}
	otherwise := "start with an empty folder if a majority of the outpost is serving, or else restore the outpost"
	if r.Outpost().Listed().Count() == 1 {
		otherwise = "restore the outpost"
	}
	return fmt.Errorf("%w: %s names no owner, and is not as this machine saw %s leave it since it booted; "+
		"if it is that replica's own, run `meridian replica adopt --dir %s`; if not, move it away and %s", ErrUnproven, r.DataDir, r.Name(), r.Dir, otherwise)
}
