package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	oldFolder = "old"
	// smallData is the largest data folder that a restart copies automatically, for `restore-old`. Copying
	// more would slow the restart and double the disk that a long run needs.
	smallData = 96 << 20
)

func whileDown(f func(hit) error) func(context.Context, hit) error {
	return func(_ context.Context, h hit) error {
		if h.PID() != 0 {
			return fmt.Errorf("%s is running; kill it first", h.Name)
		}
		return f(h)
	}
}

func wipe(h hit) error {
	if err := os.RemoveAll(h.DataDir()); err != nil {
		return err
	}
	return os.Mkdir(h.DataDir(), 0o700)
}

// restoreOld puts back the newest copy: from `save`, from the last restart at
// which the data was small, or from when the network was made.
func restoreOld(h hit) error {
	old := filepath.Join(h.Dir, oldFolder)
	if !exists(old) {
		return fmt.Errorf("there is no copy of %s yet; make one with `meridian fault save %[1]s`", h.Name)
	}
	return replaceDir(h.DataDir(), old)
}

// save pauses a running replica while it copies, so that the copy is of one moment.
func save(ctx context.Context, h hit) (err error) {
	if u, running := UsageOf(h.PID()); running && !u.Paused {
		defer func() { err = errors.Join(err, wake(ctx, h)) }()
		if err := pause(ctx, h); err != nil {
			return err
		}
	}
	return saveCopy(h.Replica)
}

func saveCopy(r Replica) error { return replaceDir(filepath.Join(r.Dir, oldFolder), r.DataDir()) }

// saveIfSmall never replaces a copy with one of a wiped folder.
func saveIfSmall(r Replica) error {
	if _, size, err := dataFiles(r); err != nil || size == 0 || size > smallData {
		return err
	}
	return saveCopy(r)
}

func replaceDir(to, from string) error {
	partial := to + ".partial"
	if err := os.RemoveAll(partial); err != nil {
		return err
	}
	if err := os.CopyFS(partial, os.DirFS(from)); err != nil {
		return err
	}
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.Rename(partial, to)
}

// dataFiles lists a replica's files that are not empty, and their total size.
func dataFiles(r Replica) (paths []string, size int64, err error) {
	err = filepath.WalkDir(r.DataDir(), func(path string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() {
			return err
		}
		info, err := d.Info()
		if err == nil && info.Size() > 0 {
			paths, size = append(paths, path), size+info.Size()
		}
		return err
	})
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return paths, size, err
}

// damage picks a file, each as likely as any other so that small ones get
// their turn, and an offset in it.
func damage(h hit, harm func(f *os.File, offset int64, random *rand.Rand) error) error {
	paths, _, err := dataFiles(h.Replica)
	if err != nil {
		return err
	}
	if len(paths) == 0 {
		return fmt.Errorf("%s has no data to damage", h.Name)
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	if h.value != nil {
		random = rand.New(rand.NewPCG(uint64(*h.value), 0))
	}
	f, err := os.OpenFile(paths[random.IntN(len(paths))], os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	offset := random.Int64N(info.Size())
	if log, err := os.OpenFile(h.LogPath(), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		defer log.Close()
		fmt.Fprintf(log, "fault: damaging %s at byte %d of %d\n", f.Name(), offset, info.Size())
	}
	return harm(f, offset, random)
}

func flip(h hit) error { return damage(h, flipBit) }

func flipBit(f *os.File, offset int64, random *rand.Rand) error {
	var b [1]byte
	if _, err := f.ReadAt(b[:], offset); err != nil {
		return err
	}
	b[0] ^= 1 << random.IntN(8)
	_, err := f.WriteAt(b[:], offset)
	return err
}

func truncate(h hit) error {
	return damage(h, func(f *os.File, offset int64, _ *rand.Rand) error { return f.Truncate(offset) })
}
