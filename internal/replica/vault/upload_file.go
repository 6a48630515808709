package vault

import (
	"fmt"
	"io"
	"slices"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

// fileUpload is an upload's progress in one file.
type fileUpload struct {
	source raftgroup.HeldFile
	// file is the new one, and old the base's of that name. lost counts the new one's lost extents.
	file, old file
	lost      int
	// settles says that it goes into its shard's list, and trusted that the base's extents are sure to have its bytes.
	settles, trusted bool
	cuts             []cut
	// at is where the next cut begins, and seen how far the checksum has got.
	at      int64
	seen    transfer.File
	checker transfer.Checker
}

// read checks the next cut's bytes as far as it can. Those that a trusted base has are checked against its extents, since the checksum passes over them.
func (f *fileUpload) read(buf []byte) ([]byte, error) {
	c := f.cuts[0]
	buf = slices.Grow(buf[:0], int(c.size))[:c.size]
	if _, err := io.ReadFull(io.NewSectionReader(f.source.Content, f.at, c.size), buf); err != nil {
		return buf, fmt.Errorf("read the replica's file %q: %w", f.file.Name, err)
	}
	for rest, old := buf, c.old; f.trusted && len(old) > 0 && !old[0].lost(); rest, old = rest[old[0].Size:], old[1:] {
		if old[0].Size > int64(len(rest)) || hash(rest[:old[0].Size]) != old[0].hash() {
			return buf, f.changed()
		}
	}
	return buf, f.checker.Check(&f.source.File, f.at, buf)
}

// add takes the extent for the next cut, with its bytes unless it is a trusted base's.
func (f *fileUpload) add(e extent, data []byte) {
	if known := f.seen.Size - f.at; known < int64(len(data)) {
		_, _ = f.seen.Write(data[known:]) // it only counts
	}
	f.file.Extents, f.cuts, f.at = append(f.file.Extents, e), f.cuts[1:], f.at+e.Size
}

// split cuts the next cut where the snapshot's first extent within it ends, if one does.
func (f *fileUpload) split() bool {
	c, unit := f.cuts[0], f.source.Extents.Bytes
	first := unit - f.at%unit
	if first < c.size {
		f.cuts = slices.Replace(f.cuts, 0, 1, cut{size: first, place: c.place}, cut{size: c.size - first, place: c.place})
	}
	return first < c.size
}

// addLost lists the next cut as lost. The file's checksum then means nothing.
func (f *fileUpload) addLost() {
	c := f.cuts[0]
	f.seen.Size, f.lost = max(f.seen.Size, f.at+c.size), f.lost+1
	f.add(extent{c.place.prefix() + lostName, c.size}, nil)
}

func (f *fileUpload) changed() error {
	return disk.Corruptf("the replica's file %q has changed since its snapshot was saved", f.file.Name)
}
