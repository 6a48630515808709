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
	file   file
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
	for rest, old := buf, c.old; f.trusted && len(old) > 0; rest, old = rest[old[0].Size:], old[1:] {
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

func (f *fileUpload) changed() error {
	return disk.Corruptf("the replica's file %q has changed since its snapshot was saved", f.file.Name)
}
