package raftlog

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/base/disk"
)

func appendBytes(l *Log, size int) error {
	return l.Append(&Record{Prev: l.Last(), Entries: []*pb.Entry{{Term: new(uint64(1)), Data: make([]byte, size)}}})
}

func TestNoWriteSucceedsOnceTheLogHasMoved(t *testing.T) {
	for name, move := range map[string]func(dir string) error{
		"deleted": os.RemoveAll,
		"replaced by a copy": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		for _, size := range []int{1, 1000} { // the larger fills its segment
			c := config(vfs.Default, rand.NewPCG(2, 2))
			c.Dir = filepath.Join(t.TempDir(), "log")
			l := create(t, c)
			must(t, errors.Join(appendBytes(l, size), l.CheckPlace(), move(c.Dir)))
			for _, err := range []error{l.CheckPlace(), appendBytes(l, 1)} {
				if !errors.Is(err, disk.ErrMoved) {
					t.Errorf("%s after %d bytes: got %v", name, size, err)
				}
			}
			must(t, l.Close())
		}
	}
}

// A write that the disk drops leaves an intact record of the file's last use, perhaps of the same size.
func TestScrubTellsRecordsOfOneSizeApart(t *testing.T) {
	l := create(t, config(vfs.NewMem(), rand.NewPCG(2, 2)))
	first := l.offset
	must(t, appendBytes(l, 10))
	record := make([]byte, l.offset-first)
	must(t, appendBytes(l, 10))
	s := disk.Scrubber{FS: l.files.fs, List: l.Files, Pace: 1 << 20}
	_, err := l.tail.file.ReadAt(record, first)
	must(t, errors.Join(err, s.Step(), writeSynced(l.tail.file, record, first+int64(len(record)))))
	if err := s.Step(); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}
