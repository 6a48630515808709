package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

const backupFile = "backup.toml"

// Backup describes a folder with a copy of an outpost's data. It holds no secrets.
type Backup struct {
	Network string `toml:"network"`
	Outpost string `toml:"outpost"`
	// Made is the time up to which it has all that was committed or, if salvaged, all that reached the disk.
	Made time.Time `toml:"made"`
	// Index is the last command of the log that it holds.
	Index uint64 `toml:"index"`
	// Checksum covers the fields above. Releases before format 3 wrote none, and copied whatever
	// data they found, so their backups may not be of the outpost that they name. Nor has a
	// backup one if nothing proved whose data its source was.
	Checksum *uint32 `toml:"checksum"`
	// Term is that command's. Only VerifyBackup sets it.
	Term uint64 `toml:"-"`
	// Data is the folder of the copy itself.
	Data string `toml:"-"`
	// Unproven says that the copy fits the outpost, but only the folder that it came from says that it is the outpost's.
	Unproven bool `toml:"-"`
}

func (r *Replica) backupAt(data string) Backup {
	return Backup{Network: identity(r.Network), Outpost: r.Network.Name(r.Home), Data: data}
}

// End is how far a backup goes that VerifyBackup has described.
func (b *Backup) End() End {
	return End{At: b.Made, Point: raftlog.Point{Term: b.Term, Index: b.Index}}
}

// NetworkID is the network's id, without the rest of its identity.
func (b *Backup) NetworkID() string {
	id, _, _ := strings.Cut(b.Network, " ")
	return id
}

func (b *Backup) sum() uint32 {
	return disk.Sum(fmt.Appendf(nil, "%s\n%s\n%d\n%d", b.Network, b.Outpost, b.Made.Unix(), b.Index))
}

// ErrBehind says that a replica's disk lacks commands that its outpost has committed.
var ErrBehind = errors.New("it is not keeping up with its outpost")

// CommitIndex gives the index up to which some log is committed.
type CommitIndex func() (uint64, error)

// BackUp copies the data of a replica whose outpost is serving to the new folder to. If
// the disk is not seen to follow the outpost's log within patience, the error is ErrBehind.
func (r *Replica) BackUp(ctx context.Context, to string, patience time.Duration, outpost CommitIndex) (Backup, error) {
	return r.backUp(to, func(b *Backup) error {
		b.Made = time.Now()
		committed, err := outpost()
		if err == nil {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			err = awaitSameLog(ctx, committed, outpost, func() (uint64, error) { return raftgroup.LastCommitted(vfs.Default, r.DataDir) })
		}
		if err != nil {
			return err
		}
		if b.Index, err = raftgroup.Export(vfs.Default, r.DataDir, b.Data); err == nil && b.Index < committed {
			err = fmt.Errorf("%w: its disk reaches log entry %d of %d", ErrBehind, b.Index, committed)
		}
		return err
	})
}

// awaitSameLog waits until a disk records a new commit, between one that the outpost has given and its next answer. Data from
// before a restore counts another log, which may be longer, and which stands still unless it has a majority of its own.
func awaitSameLog(ctx context.Context, committed uint64, outpost, onDisk CommitIndex) error {
	const pollEvery = 100 * time.Millisecond
	for lowest := uint64(math.MaxUint64); ; time.Sleep(pollEvery) {
		// A read can fail because the replica moves on meanwhile, so only the last failure counts.
		index, err := onDisk()
		if err == nil {
			lowest = min(lowest, index)
		}
		if err == nil && index > lowest && index >= committed {
			if since, err := outpost(); err != nil || index <= since {
				return err
			}
		}
		switch {
		case ctx.Err() == nil:
		case err != nil:
			return fmt.Errorf("the time ran out before its log could be read: %w", err)
		case index < committed:
			return fmt.Errorf("%w: its disk reaches log entry %d of %d", ErrBehind, index, committed)
		default:
			return fmt.Errorf("%w: its data doesn't follow the outpost's log, and may be from before a restore", ErrBehind)
		}
	}
}

// Salvage is BackUp for an outpost with no majority. The disk may be the last one left, so the copy
// also has the commands that it doesn't know to be committed. It is dated by the last of them.
// A copy that shows the start of a restore is kept only if it passes checkEnded.
func (r *Replica) Salvage(to string, checkEnded func(Backup) error) (Backup, error) {
	return r.backUp(to, func(b *Backup) (err error) {
		began := time.Now()
		if _, err = raftgroup.Salvage(vfs.Default, r.DataDir, b.Data); err != nil {
			return err
		}
		end, err := r.EndOf(b.Data)
		if b.Made, b.Index = end.At, end.Index; began.Before(end.At) {
			b.Made = began
		}
		if err == nil && end.restored {
			err = checkEnded(*b)
		}
		return err
	})
}

// End is how far some data goes: the date of its last command, and its last log entry.
type End struct {
	At time.Time
	raftlog.Point
	// Waiting means that it ends in a restore that has not been agreed, whose log grows whether or not it gains payments.
	Waiting bool
	// restored says that the data shows the start of a restore.
	restored bool
}

// Beyond reports whether e is known to go further than other. Data from before an earlier restore can have a longer log, but is older.
func (e End) Beyond(other End) bool {
	return !e.Waiting && !other.Waiting && other.Less(e.Point) && e.At.After(other.At)
}

// EndOf finds the end of a data folder that nothing is writing.
func (r *Replica) EndOf(data string) (End, error) {
	last := ledger.LastReading{Time: entry.TimeOf(r.Network.Genesis)}
	point, err := raftgroup.LastHeld(vfs.Default, data)
	if err == nil {
		err = survey(data, &last)
	}
	return End{r.Anchor.wallAt(last.Time, r.Network.Speed), point, last.Waiting(), last.Restored}, err
}

// backUp has export fill the Data of a new backup, and set its Made and Index.
func (r *Replica) backUp(to string, export func(*Backup) error) (b Backup, err error) {
	if err := checkNotReplacing(r.DataDir); err != nil {
		return b, err
	}
	if !hasData(vfs.Default, r.DataDir) {
		return b, fmt.Errorf("%s has no data in %s", r.Name(), r.DataDir)
	}
	marks, err := r.checkMark(r.DataDir)
	if err != nil {
		return b, err
	}
	if err := makeDir(filepath.Dir(filepath.Clean(to))); err != nil {
		return b, err
	}
	if err := os.Mkdir(to, 0o700); errors.Is(err, os.ErrExist) {
		return b, fmt.Errorf("%s exists already, and a backup is never overwritten; choose another name", to)
	} else if err != nil {
		return b, err
	}
	b = r.backupAt(filepath.Join(to, DataFolder))
	if err = export(&b); err == nil && marks == 0 {
		err = r.checkContent(&b) // the copy, since the replica may be changing its own
	}
	if err == nil {
		b.Made = b.Made.UTC().Truncate(time.Second)
		if !b.Unproven {
			b.Checksum = new(b.sum())
		}
		// This comes last, so that a copy that was cut short is never taken for a backup.
		err = errors.Join(WriteTOML(filepath.Join(to, backupFile), b), makeDir(to))
	}
	if err != nil {
		return b, errors.Join(fmt.Errorf("back up %s: %w", r.Name(), err), os.RemoveAll(to))
	}
	return b, nil
}

// VerifyBackup describes the backup in dir, once it has read all of it and found it whole.
func VerifyBackup(dir string) (b Backup, err error) {
	b.Data = filepath.Join(dir, DataFolder)
	if err = ReadTOML(filepath.Join(dir, backupFile), &b); errors.Is(err, os.ErrNotExist) {
		return b, fmt.Errorf("%s is %w, which has a %s", dir, errNoBackup, backupFile)
	}
	switch {
	case err != nil:
	case b.Checksum != nil && *b.Checksum != b.sum():
		err = disk.Corruptf("%s fails its checksum", backupFile)
	case b.Made.IsZero():
		err = disk.Corruptf("%s is cut short", backupFile)
	default:
		if err = raftgroup.Verify(vfs.Default, b.Data, b.Index); err == nil {
			var last raftlog.Point
			last, err = raftgroup.LastHeld(vfs.Default, b.Data)
			b.Term = last.Term
		}
	}
	if errors.Is(err, disk.ErrCorrupt) {
		err = fmt.Errorf("%s is not a whole backup: %w; copy it again from where it came, or use another", dir, err)
	}
	return b, err
}

var errNoBackup = errors.New("not a whole backup")

// CheckOwner fails unless the backup in dir, which VerifyBackup has described, is of the replica's outpost.
func (r *Replica) CheckOwner(dir string, b *Backup) error {
	if err := r.owns(dir+" is a backup", owner{b.Network, b.Outpost}); err != nil || b.Checksum != nil {
		return err
	}
	return r.checkContent(b)
}

func (r *Replica) checkContent(b *Backup) error {
	b.Unproven = true
	return r.checkGenesis(b.Data)
}

// CheckOwner fails unless the backup in dir, which VerifyBackup has described, is of the outpost that
// it names in this network.
func (a *Admin) CheckOwner(dir string, b *Backup) error {
	r := &Replica{Network: a.Network, Openings: readOpenings(a.Dir)}
	// A name that the network lacks leaves the first outpost, whose it then is not.
	r.Home, _ = a.Network.Outpost(b.Outpost)
	return r.CheckOwner(dir, b)
}

// ReadBackup describes the backup in dir, which must be whole and of the replica's outpost.
// dir may also be the data folder inside a replica's folder. The result then has no Made or Index.
func (r *Replica) ReadBackup(dir string) (Backup, error) {
	b, err := VerifyBackup(dir)
	if err == nil {
		err = r.CheckOwner(dir, &b)
	}
	if !errors.Is(err, errNoBackup) {
		return b, err
	}
	// A data folder can't prove that it is whole, so it is taken only where a replica left it.
	data, absErr := filepath.Abs(dir)
	home := filepath.Dir(data)
	if filepath.Base(home) == DataFolder && strings.HasPrefix(filepath.Base(data), asidePrefix) {
		home = filepath.Dir(home)
	}
	var around replicaSecrets
	if err := errors.Join(absErr, readOptional(filepath.Join(home, secretsFile), &around)); err != nil {
		return b, err
	}
	if err := checkNotReplacing(data); err != nil {
		return b, err
	}
	if around.Outpost == "" || !hasData(vfs.Default, data) {
		return b, fmt.Errorf("%w, nor a data folder within a replica's folder", err)
	}
	b = r.backupAt(data)
	if marks, err := r.checkMark(data); marks > 0 || err != nil {
		return b, err
	}
	if err := r.owns(dir+" is in the folder of a replica", owner{around.Network, around.Outpost}); err != nil {
		return b, err
	}
	err = r.checkContent(&b)
	return b, err
}

// Restore makes the replica the first of a new Raft group, whose log is the backup's followed by
// command. The zero Backup stands for the network's genesis. The caller must hold the folder's
// lock. Existing data is set aside, but only once the backup has proved sound, and not if ctx has ended by then.
func (r *Replica) Restore(ctx context.Context, from Backup, command []byte) (aside string, err error) {
	var last ledger.LastSteps
	if from.Index != 0 && from.Checksum == nil { // the releases that wrote none called all that they salvaged committed
		if err := raftgroup.Scan(vfs.Default, from.Data, func(string, *raftgroup.Snapshot) error { return nil }, last.Command); err != nil {
			return "", err
		}
	}
	return replaceData(vfs.Default, r.DataDir, func(dir string) error {
		err := raftgroup.Restore(vfs.Default, dir, raftgroup.Restoration{
			From: from.Data, Slot: r.Slot, Replicas: len(r.Peers()), Lineage: rand.Uint64() | 1, Mark: ledger.TailMark(), Doubt: last.Doubt(), Entry: command,
		})
		if err != nil {
			return err
		}
		return cmp.Or(r.owner().mark(dir), ctx.Err())
	})
}
