package raftlog

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"meridian.example/meridian/internal/base/disk"
)

const dir = "/log"

func must(t rapid.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func config(fs vfs.FS, salts rand.Source) Config {
	return Config{FS: fs, Dir: dir, Rand: salts, Now: func() time.Duration { return 0 }, Background: onDemand{}, SegmentBytes: 600, CacheBytes: 500}
}

func create(t rapid.TB, c Config) *Log {
	l, err := Create(c.FS, c.Dir, Point{})
	must(t, err)
	must(t, l.Close())
	l, err = Open(c)
	must(t, err)
	return l
}

// TestAgainstASlice writes, overwrites, compacts, resets and loses power at random.
func TestAgainstASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, salts := vfs.NewCrashableMem(), rand.NewPCG(2, 2)
		l := create(t, config(fs, salts))
		var (
			snapshot Point
			after    []*pb.Entry // the entries after the snapshot
			term     uint64      = 1
		)
		pointAt := func(n int) Point {
			if n == 0 {
				return snapshot
			}
			return Point{after[n-1].GetTerm(), after[n-1].GetIndex()}
		}
		restart := func(t *rapid.T) {
			seq := l.Seq()
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			var err error
			l, err = Open(config(fs, salts))
			must(t, err)
			if l.Seq() != seq {
				t.Fatalf("recovered %d records of %d", l.Seq(), seq)
			}
			must(t, l.Continue(snapshot))
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				kept := max(0, len(after)-rapid.SampledFrom([]int{0, 0, 0, 1, 7}).Draw(t, "replaced"))
				term++
				r := &Record{State: State{Term: term}, Prev: pointAt(kept)}
				for i, size := range rapid.SliceOfN(rapid.IntRange(0, 300), 0, 5).Draw(t, "sizes") {
					r.Entries = append(r.Entries, &pb.Entry{Term: new(term), Index: new(r.Prev.Index + 1 + uint64(i)), Data: bytes.Repeat([]byte{byte(term)}, size)})
				}
				must(t, l.Append(r))
				after = append(after[:kept], r.Entries...)
			},
			"compact": func(t *rapid.T) {
				n := rapid.IntRange(0, len(after)).Draw(t, "covered")
				snapshot, after = pointAt(n), after[n:]
				limit := rapid.Int64Range(0, 1000).Draw(t, "retained")
				must(t, l.Compact(l.Retain(0, snapshot.Index, limit))())
				if kept := l.Bytes(0, snapshot.Index); kept > limit {
					t.Fatalf("retained %d bytes", kept)
				}
			},
			"install": func(t *rapid.T) {
				term++
				snapshot, after = Point{term, snapshot.Index + rapid.Uint64Range(1, 20).Draw(t, "ahead")}, nil
				restart(t)
			},
			"restart": restart,
			"": func(t *rapid.T) {
				got, err := l.Entries(snapshot.Index+1, l.Last().Index+1, 1<<30)
				must(t, err)
				same := func(a, b *pb.Entry) bool {
					return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && bytes.Equal(a.Data, b.Data)
				}
				if !l.Has(snapshot) || l.Last() != pointAt(len(after)) || !slices.EqualFunc(got, after, same) {
					t.Fatalf("the log runs from %v to %v, and differs", l.Base(), l.Last())
				}
			},
		})
	})
}

// sample is one segment, with three records after the first.
func sample(t rapid.TB) (content []byte, lastRecord int) {
	c := config(vfs.NewMem(), rand.NewPCG(2, 2))
	l := create(t, c)
	for range 3 {
		lastRecord = int(l.offset)
		must(t, l.Append(&Record{Prev: l.Last(), Entries: []*pb.Entry{{Term: new(uint64(1)), Data: []byte("data")}}}))
	}
	content, err := io.ReadAll(io.NewSectionReader(l.tail.file, 0, l.offset))
	must(t, err)
	return content, lastRecord
}

func openContent(t rapid.TB, content []byte) (*Log, error) {
	fs := vfs.NewMem()
	must(t, fs.MkdirAll(dir, 0o700))
	f, err := fs.Create((&files{fs: fs, dir: dir}).path(0, segmentSuffix), vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, writeSynced(f, content, 0))
	return Open(config(fs, rand.NewPCG(3, 3)))
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	content, lastRecord := sample(t)
	for bit := range 8 * len(content) {
		flipped := slices.Clone(content)
		flipped[bit/8] ^= 1 << (bit % 8)
		l, err := openContent(t, flipped)
		if bit/8 < lastRecord && !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("bit %d: got %v", bit, err)
		}
		if bit/8 >= lastRecord && (err != nil || l.Seq() != 3) {
			t.Fatalf("bit %d of the last record doesn't read as a torn write: %v", bit, err)
		}
	}
}

func TestUnknownVersion(t *testing.T) {
	content, _ := sample(t)
	content[0]++
	disk.Seal(content[:segmentHeaderSize-disk.SumSize], 0)
	if _, err := openContent(t, content); !errors.Is(err, disk.ErrVersion) {
		t.Fatal(err)
	}
}

func FuzzOpen(f *testing.F) {
	content, _ := sample(f)
	f.Add(content)
	f.Add(content[:len(content)-9])
	f.Fuzz(func(t *testing.T, content []byte) {
		l, err := openContent(t, content)
		if err == nil {
			_, err = l.Entries(l.Base().Index+1, l.Last().Index+1, 1<<30)
			must(t, err)
		} else if !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, disk.ErrVersion) {
			t.Fatal(err)
		}
	})
}

// macOS writes such a file beside each one that it copies to another kind of disk.
func TestAHiddenFileIsNoPartOfTheLog(t *testing.T) {
	c := config(vfs.NewMem(), rand.NewPCG(2, 2))
	must(t, create(t, c).Close())
	f, err := c.FS.Create(c.FS.PathJoin(dir, "._0000000000000000"+segmentSuffix), vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, writeSynced(f, make([]byte, 4096), 0))
	_, err = Open(c)
	must(t, err)
}
