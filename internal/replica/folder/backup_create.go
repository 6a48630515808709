package folder

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/copies"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/vault"
)

// ErrBehind says that a replica's disk lacks commands that its outpost has committed.
var ErrBehind = errors.New("it is not keeping up with its outpost")

// CommitIndex gives the index up to which some log is committed.
type CommitIndex func() (uint64, error)

// Created describes a backup that has just been made, or added to.
type Created struct {
	Backup
	// Bytes is what was written.
	Bytes int64
	// SameDisk means that it is on the file system of the replica's data, and would be lost with that.
	SameDisk bool
}

// BackUp adds the data of a replica whose outpost is serving to the backup in the folder to, which may be new. If
// the disk is not seen to follow the outpost's log within patience, the error is ErrBehind.
func (r *Replica) BackUp(ctx context.Context, to string, patience time.Duration, outpost CommitIndex) (Created, error) {
	return r.backUp(ctx, to, false, func() (made time.Time, committed uint64, err error) {
		made = time.Now()
		if committed, err = outpost(); err == nil {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			err = awaitSameLog(ctx, committed, outpost, func() (uint64, error) { return raftgroup.LastCommitted(vfs.Default, r.DataDir) })
		}
		return made, committed, err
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

// Salvage is BackUp for an outpost with no majority. The disk may be the last one left, so the backup
// also has the commands that it doesn't know to be committed. It is dated by the last of them.
// Data that shows the start of a restore must pass checkEnded.
func (r *Replica) Salvage(ctx context.Context, to string, checkEnded func() error) (Created, error) {
	return r.backUp(ctx, to, true, func() (made time.Time, last uint64, err error) {
		c, err := copies.Read(vfs.Default, r.DataDir, "", r.Home)
		if err == nil && c.Restoring {
			err = checkEnded()
		}
		if err != nil {
			return made, 0, err
		}
		if made = r.DateOf(c); made.After(time.Now()) {
			made = time.Now()
		}
		return made, c.Last().Index, nil
	})
}

// DateOf is the wall time of a copy's last command, by the outpost's clock.
func (r *Replica) DateOf(c *copies.Copy) time.Time {
	return r.Anchor.wallAt(max(c.Reading(), entry.TimeOf(r.Network.Genesis)), r.Network.Speed).UTC().Truncate(time.Second)
}

// backUp writes nothing until check has given the backup's date, and an index that it must reach.
func (r *Replica) backUp(ctx context.Context, to string, withTail bool, check func() (time.Time, uint64, error)) (b Created, err error) {
	b.Network, b.Outpost = identity(r.Network), r.Network.Name(r.Home)
	if b.SameDisk, err = r.checkDestination(to); err != nil {
		return b, err
	}
	if b.Unproven, err = r.checkOwnData(); err != nil {
		return b, err
	}
	made, least, err := check()
	if b.Made = made.UTC().Truncate(time.Second); err == nil {
		err = r.addTo(ctx, to, withTail, least, &b)
	}
	if ctx.Err() != nil && err != nil {
		return b, fmt.Errorf("interrupted, so the backup in %s is not finished; the same command goes on from there", to)
	} else if err != nil {
		return b, fmt.Errorf("back up %s: %w", r.Name(), err)
	}
	return b, nil
}

func (r *Replica) checkOwnData() (unproven bool, err error) {
	if err := checkNotReplacing(r.DataDir); err != nil {
		return false, err
	}
	if !hasData(vfs.Default, r.DataDir) {
		return false, fmt.Errorf("%s has no data in %s", r.Name(), r.DataDir)
	}
	if marks, err := r.checkMark(r.DataDir); marks > 0 || err != nil {
		return false, err
	}
	return true, r.checkGenesis(r.DataDir)
}

// checkDestination fails unless to is a backup, or a new or empty folder, on the disk that it is meant to be on.
func (r *Replica) checkDestination(to string) (sameDisk bool, _ error) {
	at, err := placeOfDestination(to)
	if err != nil {
		return false, err
	}
	table, _ := os.ReadFile("/etc/fstab") // not every system has one
	if mount := at.missingMount(string(table)); mount != "" {
		return false, fmt.Errorf("%s is not mounted, so a backup in %s would be on this machine's own disk", mount, to)
	}
	if err := r.checkShare(at); err != nil {
		return false, err
	}
	if _, _, err := vault.Identify(vault.Folder(vfs.Default, to)); errors.Is(err, vault.ErrMissing) {
		// The first run may have been cut off before it had marked the folder.
		names, _ := vfs.Default.List(to)
		if slices.ContainsFunc(names, func(name string) bool { return !slices.Contains([]string{lockFile, "partial", "lost+found"}, name) }) {
			return false, fmt.Errorf("%s exists already, and is not a backup that this release can add to; choose another name", to)
		}
	}
	data, _ := placeOf(r.DataDir)
	return at.Mount == data.Mount, nil
}

// addTo can be cut off at any point. The backup is then as whole as it was, and the next run uses what this one wrote.
func (r *Replica) addTo(ctx context.Context, to string, withTail bool, least uint64, b *Created) error {
	lineage, err := raftgroup.LineageOf(vfs.Default, r.DataDir)
	if err != nil {
		return err
	}
	v, err := vault.Create(interruptibleStore{vault.Folder(vfs.Default, to), ctx}, vault.OwnerOf(r.Network, r.Home), vault.KindBackup)
	if err != nil {
		return err
	}
	v.Parallel = inParallel
	// Any other error is that of a share which has no locks.
	if unlock, err := Lock(to); err == nil {
		defer unlock()
	} else if errors.As(err, new(*BusyError)) {
		return err
	}
	others, err := v.Lineages()
	if err != nil {
		return err
	}
	own := vault.Lineage{ID: lineage}
	for _, l := range others {
		if l.ID != lineage {
			own.Earlier = append(own.Earlier, l.ID)
		}
	}
	var sources []cold.Source
	losses := r.losses(ctx, lineage)
	if r.Outpost().Archive != "" || losses.Any() {
		sources = r.ColdSources(ctx)
	}
	added, err := v.Add(ctx, own, vfs.Default, r.DataDir, withTail, losses, sources...)
	if err != nil {
		return err
	}
	if added.Last.Index < least {
		return fmt.Errorf("%w: its disk reaches log entry %d of %d", ErrBehind, added.Last.Index, least)
	}
	b.Lineage, b.Index, b.Bytes = strconv.FormatUint(lineage, 16), added.Last.Index, added.Bytes
	// A serving outpost's lineage is its latest, but a stopped replica's data may be from before a restore.
	var earlier Backup
	if withTail && readOptional(filepath.Join(to, backupFile), &earlier) == nil && earlier.Lineage != b.Lineage && earlier.Made.After(b.Made) {
		return fmt.Errorf("%s has newer data of %s than this disk; choose another name", to, b.Outpost)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := b.write(to); err != nil {
		return err
	}
	return v.Trim(lineage)
}

// write comes last, so that a backup that was cut short never passes for a later one than it is. A share may refuse
// to change a file's owner or to sync a folder, so this does without both.
func (b *Backup) write(dir string) error {
	b.Checksum = new(b.sum())
	body, err := toml.Marshal(b)
	if err == nil {
		err = writeLike("", filepath.Join(dir, backupFile), append(fmt.Appendf(nil, "version = %d\n", version), body...))
	}
	if failed := new(os.PathError); errors.As(err, &failed) && failed.Path == filepath.Clean(dir) && (errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL)) {
		return nil
	}
	return err
}

// interruptibleStore is a store that takes no more objects once a context has ended.
type interruptibleStore struct {
	vault.Store
	ctx context.Context
}

func (s interruptibleStore) Put(name string, data []byte) error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	return s.Store.Put(name, data)
}
