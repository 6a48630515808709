package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/vault"
)

// The names of the copies that are not folders.
const (
	VaultName = copies.VaultName
	PeersName = "peers"
)

// Copies is a set of copies of a replica's outpost, each of which has been found to be that outpost's.
type Copies struct {
	copies.Set
	// Unproven names those that an earlier release wrote, in which nothing proves whose they are.
	Unproven []string
	// GivenUp names the copies that were there, and that the operator has discarded.
	GivenUp []string

	replica *Replica
	// discard says of each name that the operator has given up whether it has matched a copy.
	discard map[string]bool
}

// NewCopies begins an empty set, which keeps what it reads from vaults in the folder scratch. It leaves out the copies that discard names.
func (r *Replica) NewCopies(ctx context.Context, scratch string, discard []string) *Copies {
	s := &Copies{replica: r, discard: map[string]bool{}}
	for _, name := range discard {
		s.discard[name] = false
	}
	s.Set = copies.Set{FS: interruptible{vfs.Default, ctx}, Home: r.Home, Scratch: scratch, Discarded: s.discarded}
	if archive, err := r.openArchive(ctx); err == nil { // without it, the restore takes the archived files from some other copy, or says that there is none
		s.Archive = &archive
	}
	return s
}

// discarded takes a folder by any path to it, and one in the replica's folder by its name there too.
func (s *Copies) discarded(name string) (found bool) {
	for given := range s.discard {
		if given == name || name != VaultName && (sameFile(given, name) || sameFile(filepath.Join(s.replica.Dir, given), name)) {
			s.discard[given], found = true, true
		}
	}
	if found && name != PeersName && !strings.HasSuffix(name, copies.GapSuffix) && !slices.Contains(s.GivenUp, name) {
		s.GivenUp = append(s.GivenUp, name)
	}
	return found
}

// Unmatched lists the names to discard that no copy has had.
func (s *Copies) Unmatched() (names []string) {
	for name, matched := range s.discard {
		if !matched && name != VaultName && !strings.HasSuffix(name, copies.GapSuffix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// DataFolders lists each place in the replica's folder that may have data: its own, and all that has been set aside.
func (r *Replica) DataFolders() (all []string) {
	for _, data := range append([]string{r.DataDir}, r.OldData()...) {
		all = append(append(all, data), SetAsideIn(data)...)
	}
	return all
}

// SetAsideIn lists the earlier data that a replica has moved aside within a data folder.
func SetAsideIn(data string) []string { return raftgroup.AllSetAside(vfs.Default, data) }

// Gather adds every copy that a restore can see: those that are named, the vault, and the replica's own data, set aside or not.
// The caller must hold the folder's lock. If a copy can't be read, the error is a *copies.Unreadable.
func (s *Copies) Gather(ctx context.Context, named []string) error {
	r, names := s.replica, slices.Clone(named)
	if r.Network.Outposts[r.Home].HasVault() {
		names = append(names, VaultName)
	}
	for _, data := range r.DataFolders() {
		if !s.discarded(data) && !raftgroup.Vacant(vfs.Default, data) {
			names = append(names, data)
		}
	}
	names = slices.DeleteFunc(names, s.discarded)
	for i, name := range names {
		if slices.ContainsFunc(names[:i], func(earlier string) bool { return earlier == name || sameFile(earlier, name) }) {
			continue
		}
		if err := s.add(ctx, name); err != nil {
			if s.Unread = s.Unread || i < len(names)-1; errors.As(err, new(*copies.Unreadable)) {
				return err
			}
			return &copies.Unreadable{Name: name, Err: err}
		}
	}
	// The data of a replica that never ran is no more than the genesis, which only the operator may settle for.
	s.All = slices.DeleteFunc(s.All, func(c *copies.Copy) bool { return c.Last().Index == 0 })
	return nil
}

// AddVaultAt adds a vault of the outpost that the network file doesn't name.
func (s *Copies) AddVaultAt(ctx context.Context, place string) error {
	if s.discarded(place) {
		return nil
	}
	b, err := s.replica.findVault(ctx, place)
	if err != nil {
		return &copies.Unreadable{Name: place, Err: err}
	}
	return s.AddVault(ctx, place, b.vault)
}

func (s *Copies) add(ctx context.Context, name string) error {
	b, err := s.replica.findCopy(ctx, name)
	if err != nil {
		return err
	}
	if b.Unproven {
		s.Unproven = append(s.Unproven, name)
	}
	if b.vault != nil {
		return s.AddVault(ctx, name, b.vault)
	}
	c, err := s.AddFolder(name, b.data)
	if err != nil || b.Made.IsZero() || b.Checksum != nil {
		return err
	}
	// The releases that wrote no checksum called all that they salvaged committed.
	var last ledger.LastSteps
	err = raftgroup.Scan(s.FS, b.data, func(string, *raftgroup.Snapshot) error { return nil }, last.Command)
	if doubt := last.Doubt(); doubt > c.Base {
		c.Commit = min(c.Commit, doubt-1)
	}
	return err
}

// OpenedCopy is one lineage of a copy.
type OpenedCopy struct {
	// Data is a data folder with its content.
	Data string
	// Others names the copy's other lineages, but for the running one, or the data that was set aside within it.
	// Gaps has what the copy shows and can't give.
	Others []string
	Gaps   []error
}

// OpenCopy may have to lay the copy out under scratch. Of a vault or a backup with several lineages it gives the one
// that the name ends with, as a restore names them, or else the latest that the replica is not running.
func (r *Replica) OpenCopy(ctx context.Context, name, scratch string) (opened OpenedCopy, _ error) {
	whole := name
	if at := strings.LastIndex(name, ":"); at > 0 && !present(vfs.Default, name, "") && checkLocal(name) == nil {
		whole = name[:at]
	}
	b, err := r.findCopy(ctx, whole)
	if err != nil || b.vault == nil {
		return OpenedCopy{Data: b.data, Others: SetAsideIn(name)}, err
	}
	s := copies.Set{FS: vfs.Default, Home: r.Home, Scratch: scratch, Disks: r.ColdSources(ctx)}
	s.Discarded = func(name string) bool { return strings.HasSuffix(name, copies.GapSuffix) }
	if err := s.AddVault(ctx, whole, b.vault); err != nil {
		return opened, err
	}
	if name != whole {
		s.All = slices.DeleteFunc(s.All, func(c *copies.Copy) bool { return c.Name != name })
	} else {
		// A restore that waited has added nothing to the copy that it began with.
		s.All = slices.DeleteFunc(s.All, func(c *copies.Copy) bool { return c.Waiting })
		if running, err := raftgroup.LineageOf(vfs.Default, r.DataDir); err == nil && len(s.All) > 1 {
			s.All = slices.DeleteFunc(s.All, func(c *copies.Copy) bool { return c.Name == copies.PartName(whole, running) })
		}
	}
	if len(s.All) == 0 {
		return opened, cmp.Or(errors.Join(s.Gaps()...), fmt.Errorf("%s has no data to compare", name))
	}
	slices.SortFunc(s.All, func(a, b *copies.Copy) int {
		return cmp.Or(cmp.Compare(b.Own.Rank, a.Own.Rank), cmp.Compare(b.Last().Index, a.Last().Index))
	})
	for _, other := range s.All[1:] {
		opened.Others = append(opened.Others, other.Name)
	}
	s.All = s.All[:1]
	choice, err := s.Choose(ctx)
	if err != nil {
		return opened, err
	}
	opened.Data, opened.Gaps = s.Folder(choice.Copy), s.Gaps()
	return opened, nil
}

// findCopy takes the outpost's vault, a backup, the folder or the bucket of a vault, or the data folder inside a replica's folder.
// Only a backup has a Made.
func (r *Replica) findCopy(ctx context.Context, name string) (Backup, error) {
	if name == VaultName && r.Network.Outposts[r.Home].HasVault() {
		return r.findVault(ctx, vault.Resolve(filepath.Dir(r.Dir), r.Outpost().Vault))
	} else if vault.IsBucket(name) {
		return r.findVault(ctx, name)
	}
	b, err := VerifyBackup(ctx, name)
	if err == nil {
		err = r.CheckOwner(name, &b)
	}
	if !errors.Is(err, errNoBackup) {
		return b, err
	}
	store := vault.Folder(vfs.Default, name)
	if _, kind, _ := vault.Identify(store); kind == vault.KindVault {
		return r.openVault(ctx, store)
	}
	return r.findData(name, err)
}

func (r *Replica) findVault(ctx context.Context, place string) (Backup, error) {
	store, err := vault.At(place)
	if err != nil {
		return Backup{}, err
	}
	b, err := r.openVault(ctx, store)
	if err == nil && b.vault.Kind != vault.KindVault { // a backup is checked against its description, which is read as a file
		err = fmt.Errorf("%s holds a %s, and not a vault", store, b.vault.Kind)
	}
	return b, err
}

func (r *Replica) openVault(ctx context.Context, store vault.Store) (b Backup, err error) {
	if b.vault, err = vault.Open(vault.Patient(ctx, store), vault.OwnerOf(r.Network, r.Home)); err == nil {
		b.vault.Parallel = inParallel
	}
	return b, err
}

// findData takes a data folder only where a replica left it, since it can't prove that it is whole.
func (r *Replica) findData(name string, notBackup error) (b Backup, err error) {
	b.data, err = filepath.Abs(name)
	marked := b.data
	if raftgroup.IsSetAside(filepath.Base(marked)) {
		marked = filepath.Dir(marked)
	}
	home := filepath.Dir(marked)
	if filepath.Base(home) == DataFolder && strings.HasPrefix(filepath.Base(marked), asidePrefix) {
		home = filepath.Dir(home)
	}
	var around replicaSecrets
	if err := cmp.Or(err, readOptional(filepath.Join(home, secretsFile), &around)); err != nil {
		return b, err
	}
	if around.Outpost == "" || !hasData(vfs.Default, b.data) {
		return b, fmt.Errorf("%w, nor a data folder within a replica's folder", notBackup)
	}
	if err := checkNotReplacing(b.data); err != nil {
		return b, err
	}
	if marks, err := r.checkMark(marked); marks > 0 || err != nil {
		return b, err
	}
	if err := r.owns(name+" is in the folder of a replica", owner{around.Network, around.Outpost}); err != nil {
		return b, err
	}
	b.Unproven = true
	return b, r.checkGenesis(b.data)
}

// RestoreScratch is the scratch folder for the copies of a restore. The caller must hold the folder's lock, and call done.
func (r *Replica) RestoreScratch() (dir string, done func(), err error) {
	if err := cmp.Or(r.CheckMounted(), r.FinishReplacing()); err != nil {
		return "", nil, err
	}
	if !present(vfs.Default, r.DataDir, "") {
		err = cmp.Or(makeDir(r.DataDir), ownLike(r.DataDir, r.Dir))
	}
	dir = filepath.Join(r.DataDir, scratchFolder)
	return dir, func() { _ = os.RemoveAll(dir) }, cmp.Or(err, makeDir(dir))
}

// Restore makes the replica the first of a new Raft group, whose log is the chosen copy's followed by the command.
// Existing data is set aside, but only once the copy has proved sound, and not if ctx has ended by then.
func (s *Copies) Restore(ctx context.Context, choice copies.Choice, command ledger.Restore) (aside string, err error) {
	r := s.replica
	return replaceData(vfs.Default, r.DataDir, func(dir string) error {
		err := s.Set.Restore(choice, dir, r.Slot, r.Outpost().Listed(), command)
		if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, disk.ErrCold) || raftgroup.UnreadableFile(err) != "" {
			return &copies.Unreadable{Name: choice.Name, Err: err}
		} else if err != nil {
			return err
		}
		return cmp.Or(r.owner().mark(dir), ctx.Err())
	})
}
