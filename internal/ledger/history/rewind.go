package history

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
)

// Rewind gives the tip at an earlier position, and a copy of the archive up to
// there to carry on with. Readers and snapshots may go on using the old one,
// whose files the garbage collector closes after the last of them.
func (a *Archive) Rewind(streams Streams, from Tip, position entry.Position) (_ *Archive, tip Tip, err error) {
	tip.Rewinds = from.Rewinds + 1
	if tip.Point, err = a.AtPosition(streams, from.Point, position); err != nil {
		return nil, tip, err
	}
	if _, tip.Balances, err = a.stored(position / a.options.PointEvery); err != nil {
		return nil, tip, err
	}
	if tip.SamplePages, err = a.searchSamples(from, func(counts []entry.Number) bool { return PositionOf(counts) > position }); err != nil {
		return nil, tip, err
	}
	tip.Narrower = a.narrowerUpTo(tip)
	next := *a
	next.rewinds, next.narrower, next.waypoints = tip.Rewinds, tip.Narrower, new(waypoints)
	if err := next.open(); err != nil {
		return nil, tip, err
	}
	files := a.Files(tip)
	err = errors.Join(copyStart(next.points, a.points, files[0]), copyStart(next.balances, a.balances, files[1]), copyStart(next.samples, a.samples, a.samplesUpTo(tip)))
	if err != nil {
		return nil, tip, errors.Join(err, next.Close())
	}
	return &next, tip, nil
}

func copyStart(to, from vfs.File, part disk.File) error {
	n, err := io.CopyBuffer(io.NewOffsetWriter(to, 0), io.NewSectionReader(from, 0, part.Size), make([]byte, 1<<20))
	if err == nil && n < part.Size {
		return disk.Corruptf("the history's file %s is cut short", part.Name)
	}
	return err
}

// Release deletes the files from before the last Rewind. Call it once a
// snapshot that lists this archive is durable.
func (a *Archive) Release() error {
	if a.rewinds == 0 {
		return nil
	}
	return a.removeFiles(func(rewinds uint64) bool { return rewinds < a.rewinds })
}

func (a *Archive) removeFiles(obsolete func(rewinds uint64) bool) error {
	names, err := a.fs.List(a.dir)
	slices.Sort(names)
	for _, name := range names {
		if obsolete(disk.Rewrites(name)) {
			err = errors.Join(err, a.fs.Remove(a.fs.PathJoin(a.dir, name)))
		}
	}
	return err
}
