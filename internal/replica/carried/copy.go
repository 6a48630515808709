package carried

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

const (
	// Folder is the copy's place in a replica's data folder.
	Folder = "carried-history"
	// contentsName is written last and deleted first, so a copy that has it is whole.
	contentsName    = "contents"
	contentsVersion = 1
	// cacheBlocks is small, since each block is read once.
	cacheBlocks = 4
)

// ErrNoHistory means that a vault has no snapshot with a whole block of final entries. A link brings so little in minutes.
var ErrNoHistory = errors.New("it has too little history to be worth carrying")

// contents describes a copy.
type contents struct {
	// ends has each stream's last whole block that was final at the copy's outpost.
	ends []status.Chain
	// home is the copy's outpost.
	home     entry.Outpost
	streams  int
	manifest []byte
	// written tells a copy from an earlier one of the same history, which may have been damaged.
	written time.Time
}

func (c *contents) append(dst []byte) []byte {
	return wire.Bytes(wire.Uint(wire.Uint(status.AppendChains(dst, c.ends), c.home), c.streams), c.manifest)
}

func readContents(files vfs.FS, dir string) (*contents, error) {
	name := files.PathJoin(dir, contentsName)
	info, err := files.Stat(name)
	if err != nil {
		return nil, err
	}
	data, err := disk.ReadFile(files, name, contentsVersion)
	if err != nil {
		return nil, err
	}
	r := wire.Reader{Rest: data}
	c := &contents{
		ends: status.ReadChains(&r), home: entry.Outpost(r.Below(entry.MaxOutposts)), streams: int(r.Below(entry.MaxOutposts + 1)),
		manifest: r.Bytes(), written: info.ModTime(),
	}
	return c, r.Close()
}

// inPlace reports whether dir still has this copy. If so, all that has been read from there was of this copy.
func (c *contents) inPlace(files vfs.FS, dir string) bool {
	info, err := files.Stat(files.PathJoin(dir, contentsName))
	return err == nil && info.ModTime().Equal(c.written)
}

func (c *contents) open(files vfs.FS, dir string) (*streamstore.Store, error) {
	return streamstore.Inspect(files, dir, streamstore.Options{Home: c.home, Streams: c.streams, CacheBlocks: cacheBlocks}, c.manifest)
}

// Take puts the final history of the first of some lineages that has a snapshot in dir, in place of any earlier copy, and gives the number of entries.
// It reads no keys or details, and keeps no tokens. parallel is loop.Runtime's Parallel.
func Take(ctx context.Context, from *vault.Vault, lineages []uint64, files vfs.FS, dir string, parallel func(n int, f func(i int))) (entries uint64, err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, remove(files, dir))
		}
	}()
	for _, lineage := range lineages {
		if err := errors.Join(remove(files, dir), disk.MakeDir(files, dir)); err != nil {
			return 0, err
		}
		state, err := from.LayFiles(ctx, lineage, func(name string) (io.WriteCloser, error) { return create(files, dir, name) })
		if err == nil {
			return seal(ctx, state, files, dir, parallel)
		} else if !errors.Is(err, vault.ErrNoSnapshot) {
			return 0, err
		}
	}
	return 0, ErrNoHistory
}

// create gives nil for a snapshot's file that is no part of the streams.
func create(files vfs.FS, dir, name string) (io.WriteCloser, error) {
	name, isStream := strings.CutPrefix(name, ledger.StreamsFolder+"/")
	if !isStream {
		return nil, nil
	}
	if strings.ContainsAny(name, `/\`) || name == contentsName {
		return nil, disk.Corruptf("a snapshot names the file %q among its streams", name)
	}
	f, err := files.Create(files.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
	return syncedOnClose{f}, err
}

type syncedOnClose struct{ vfs.File }

func (f syncedOnClose) Close() error { return errors.Join(f.Sync(), f.File.Close()) }

// seal hashes the streams that have been laid in dir, and writes their contents.
func seal(ctx context.Context, state []byte, files vfs.FS, dir string, parallel func(n int, f func(i int))) (entries uint64, err error) {
	home, manifest, final, err := ledger.FinalStreams(state)
	if err != nil {
		return 0, err
	}
	c := contents{home: home, streams: len(final), manifest: manifest}
	store, err := c.open(files, dir)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	for s := range entry.Outpost(len(final)) {
		blocks := uint64(final[s] / block.Size)
		if blocks == 0 {
			continue
		}
		chain, err := store.View().Rehash(ctx, s, blocks, parallel)
		if err != nil {
			return 0, fmt.Errorf("its copy of stream %d: %w", s+1, err)
		}
		c.ends = append(c.ends, status.Chain{Stream: s, Count: entry.Number(blocks * block.Size), Hash: chain})
		entries += blocks * block.Size
	}
	if entries == 0 {
		return 0, ErrNoHistory
	}
	if err := disk.SyncDir(files, dir); err != nil {
		return 0, err
	}
	return entries, disk.WriteFile(files, files.PathJoin(dir, contentsName), contentsVersion, c.append(nil))
}

func remove(files vfs.FS, dir string) error {
	switch err := files.Remove(files.PathJoin(dir, contentsName)); {
	case err == nil:
		if err := disk.SyncDir(files, dir); err != nil {
			return err
		}
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return files.RemoveAll(dir)
}
