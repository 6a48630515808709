package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/vault"
)

const backupFile = "backup.toml"

// Backup describes a folder with a copy of an outpost's data. It holds no secrets.
type Backup struct {
	Network string `toml:"network"`
	Outpost string `toml:"outpost"`
	// Made is the time up to which it has all that was committed or, if salvaged, all that reached the disk.
	Made time.Time `toml:"made"`
	// Lineage, in hex, and Index name the last command that it holds. A backup with a Lineage is laid out as a vault.
	// One from before format 5 has none, and holds a data folder.
	Lineage string `toml:"lineage,omitempty"`
	Index   uint64 `toml:"index"`
	// Unproven says that the copy fits the outpost, but only the folder that it came from says that it is the outpost's.
	Unproven bool `toml:"unproven,omitempty"`
	// Checksum covers the fields above. Releases before format 3 wrote none, and copied whatever
	// data they found, so their backups may not be of the outpost that they name.
	Checksum *uint32 `toml:"checksum"`
	// Term is that of the last command. Only VerifyBackup sets it.
	Term uint64 `toml:"-"`

	// Once it is verified, it is read from one of these.
	vault *vault.Vault
	data  string
}

// NetworkID is the network's id, without the rest of its identity.
func (b *Backup) NetworkID() string {
	id, _, _ := strings.Cut(b.Network, " ")
	return id
}

func (b *Backup) sum() uint32 {
	fields := fmt.Appendf(nil, "%s\n%s\n%d\n%d", b.Network, b.Outpost, b.Made.Unix(), b.Index)
	if b.Lineage != "" {
		fields = fmt.Appendf(fields, "\n%s\n%t", b.Lineage, b.Unproven)
	}
	return disk.Sum(fields)
}

// checkLocal refuses a URL, which the file system would take for a folder on this machine.
func checkLocal(path string) error {
	if scheme, _, found := strings.Cut(path, "://"); found && !strings.Contains(scheme, "/") {
		return fmt.Errorf("%s is a URL, and a backup is a folder; mount the share, or copy the folder there afterwards", path)
	}
	return nil
}

var errNoBackup = errors.New("not a whole backup")

// describeBackup reads only the description.
func describeBackup(dir string) (b Backup, err error) {
	if err := checkLocal(dir); err != nil {
		return b, err
	}
	switch err = ReadTOML(filepath.Join(dir, backupFile), &b); {
	case errors.Is(err, os.ErrNotExist):
		err = fmt.Errorf("%s is %w, which has a %s", dir, errNoBackup, backupFile)
	case err != nil:
	case b.Checksum != nil && *b.Checksum != b.sum():
		err = disk.Corruptf("%s fails its checksum", backupFile)
	case b.Made.IsZero() || b.Lineage != "" && b.Checksum == nil:
		err = disk.Corruptf("%s is cut short", backupFile)
	}
	return b, err
}

// LineageOfBackup gives the lineage with the last command of the backup in dir, which is laid out as a vault.
func LineageOfBackup(dir string) (uint64, error) {
	b, err := describeBackup(dir)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(b.Lineage, 16, 64)
}

// VerifyBackup describes the backup in dir, once it has read all of it and found it whole.
func VerifyBackup(ctx context.Context, dir string) (b Backup, err error) {
	switch b, err = describeBackup(dir); {
	case err != nil:
	case b.Lineage != "":
		err = b.verifyVault(ctx, dir)
	default:
		err = b.verifyData(ctx, filepath.Join(dir, DataFolder))
	}
	if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, vault.ErrMissing) || errors.Is(err, vault.ErrNoSnapshot) {
		err = fmt.Errorf("%s is not a whole backup: %w; copy it again from where it came, or use another", dir, err)
	}
	return b, err
}

func (b *Backup) verifyVault(ctx context.Context, dir string) error {
	store := vault.Folder(vfs.Default, dir)
	owner, kind, err := vault.Identify(store)
	if err != nil {
		return err
	}
	lineage, err := strconv.ParseUint(b.Lineage, 16, 64)
	if err != nil || owner.Outpost != b.Outpost || !strings.HasPrefix(b.Network+" ", fmt.Sprintf("%s %d ", owner.Network, owner.Genesis)) || kind != vault.KindBackup {
		return disk.Corruptf("%s describes other data", backupFile)
	}
	if b.vault, err = vault.Open(store, owner); err != nil {
		return err
	}
	b.vault.Parallel = inParallel
	laid, err := b.vault.Verify(ctx, lineage)
	// It can go further, if a later run was cut off.
	if b.Term = laid.Last.Term; err == nil && laid.Last.Index < b.Index {
		return cmp.Or(cmp.Or(laid.Damage...), disk.Corruptf("its log ends at entry %d, and should end at %d", laid.Last.Index, b.Index))
	}
	return err
}

func (b *Backup) verifyData(ctx context.Context, data string) error {
	b.data = data
	if err := raftgroup.Verify(interruptible{vfs.Default, ctx}, data, b.Index); err != nil {
		return err
	}
	last, err := raftgroup.LastHeld(vfs.Default, data)
	b.Term = last.Term
	return err
}

// leastReaders don't depend on the cores, since they mostly wait for the store and the disk. Each holds an extent.
const leastReaders = 16

// inParallel is vault.Vault.Parallel for a command.
func inParallel(n int, f func(i int)) {
	var readers errgroup.Group
	readers.SetLimit(max(leastReaders, runtime.GOMAXPROCS(0)))
	for i := range n {
		readers.Go(func() error { f(i); return nil })
	}
	_ = readers.Wait() // none fails
}

// interruptible is a file system whose files can't be read once a context has ended.
type interruptible struct {
	vfs.FS
	ctx context.Context
}

func (fs interruptible) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return interruptibleFile{file, fs.ctx}, nil
}

type interruptibleFile struct {
	vfs.File
	ctx context.Context
}

func (f interruptibleFile) ReadAt(buf []byte, offset int64) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buf, offset)
}

// CheckOwner fails unless the backup in dir, which VerifyBackup has described, is of the replica's outpost.
func (r *Replica) CheckOwner(dir string, b *Backup) error {
	if err := r.owns(dir+" is a backup", owner{b.Network, b.Outpost}); err != nil || b.Checksum != nil {
		return err
	}
	b.Unproven = true
	return r.checkGenesis(b.data)
}

// CheckOwner fails unless the backup in dir, which VerifyBackup has described, is of the outpost that
// it names in this network.
func (a *Admin) CheckOwner(dir string, b *Backup) error {
	r := &Replica{Network: a.Network, Openings: readOpenings(a.Dir), madeFor: a.madeFor}
	// A name that the network lacks leaves the first outpost, whose it then is not.
	r.Home, _ = a.Network.Outpost(b.Outpost)
	return r.CheckOwner(dir, b)
}
