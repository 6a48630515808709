package transfer

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
)

const (
	chunkBytes = 1000
	rate       = 100 * chunkBytes
	largeBytes = 50*chunkBytes + 7
)

// rig has a source in /from and a fetcher into /to.
type rig struct {
	tb         testing.TB
	sim        *loop.Sim
	fs         *vfs.MemFS
	source     *Source
	fetcher    *Fetcher
	content    map[string][]byte
	files, own []File

	sent, cutAfter int
	done           bool
	err            error
}

// newRig has a snapshot with no Extents, as before format 7.
func newRig(tb testing.TB) *rig { return newRigOf(tb, 0) }

func newRigOf(tb testing.TB, extentBytes int64) *rig {
	r := &rig{tb: tb, sim: loop.NewSim(1), fs: vfs.NewCrashableMem(), cutAfter: 1 << 30}
	large := make([]byte, largeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(large)
	r.content = map[string][]byte{"empty": {}, "sub/large": large}
	r.write("/from/empty", nil)
	r.write("/from/sub/large", append(bytes.Clone(large), "appended since"...))
	r.must(disk.WriteFile(r.fs, "/head", 1, []byte("head")))
	files, err := Summarize(r.fs, "/from", []disk.File{{Name: "empty"}, {Name: "sub/large", Size: largeBytes}}, nil, extentBytes)
	r.must(err)
	r.files = files

	process := r.sim.NewProcess()
	l := process.NewLoop("files")
	r.source = NewSource(r.fs, l)
	r.source.Publish(9, "/head", "/from", files)
	r.fetcher = NewFetcher(Config{
		FS: r.fs, Runtime: process, Loop: l, Head: "/offered", Dir: "/to", ChunkBytes: chunkBytes, Rate: rate,
		Own: func() (string, []File) { return "/own", r.own },
		Send: func(peer network.Slot, request []byte) {
			if r.sent < r.cutAfter {
				answer, err := r.source.Serve(0, nil, request)
				r.sent, r.err = r.sent+len(answer), errors.Join(r.err, err)
				l.Post(func() { r.fetcher.Deliver(peer, answer) })
			}
		},
		Arriving: func(network.Slot) uint64 { return 0 },
		List:     func() ([]File, error) { return files, nil },
		Done:     func(err error) { r.done, r.err = true, errors.Join(r.err, err) },
	})
	return r
}

func (r *rig) must(err error) {
	if r.tb.Helper(); err != nil {
		r.tb.Fatal(err)
	}
}

func (r *rig) write(path string, data []byte) {
	f, err := create(r.fs, path)
	r.must(err)
	_, err = f.WriteAt(data, 0)
	r.must(errors.Join(err, f.Close()))
}

func (r *rig) fetch() error {
	r.sent, r.done, r.err = 0, false, nil
	r.fetcher.Start(1)
	if !r.sim.RunUntil(time.Minute, func() bool { return r.done }) {
		r.tb.Fatal("the fetch never ended")
	}
	return r.err
}

// expectCopy fetches, and checks what a power loss would leave.
func (r *rig) expectCopy(maxSent int) {
	r.tb.Helper()
	r.must(r.fetch())
	fs := r.fs.CrashClone(vfs.CrashCloneCfg{})
	for name, want := range r.content {
		f, err := fs.Open("/to/" + name)
		r.must(err)
		if got, err := io.ReadAll(f); err != nil || !bytes.Equal(got, want) {
			r.tb.Errorf("%s differs: %v", name, err)
		}
	}
	if names, _ := fs.List("/to"); len(names) != len(r.content) || r.sent > maxSent {
		r.tb.Errorf("sent %d bytes, and left %v", r.sent, names)
	}
}

func TestCopyKeepsToItsRateAndOutlivesDeletion(t *testing.T) {
	r := newRig(t)
	r.sim.After(10*time.Millisecond, func() { r.must(r.fs.RemoveAll("/from")) })
	r.expectCopy(largeBytes * 11 / 10)
	if took := r.sim.Now(); took < (largeBytes-chunkBytes)*time.Second/rate {
		t.Errorf("took only %v of simulated time", took)
	}
}

func TestResume(t *testing.T) {
	r := newRig(t)
	r.cutAfter = largeBytes * 3 / 4
	if err := r.fetch(); !errors.Is(err, ErrInterrupted) {
		t.Fatal(err)
	}
	r.expectCopy(largeBytes / 3)
}

func TestRepairInPlace(t *testing.T) {
	r := newRig(t)
	flipped := bytes.Clone(r.content["sub/large"])
	flipped[largeBytes/2] ^= 1
	r.write("/to/sub/large", flipped)
	r.write("/to/empty", []byte("too long"))
	r.write("/to/stray", nil)
	r.expectCopy(3 * chunkBytes)
}

func TestDamagedSourceIsNoticed(t *testing.T) {
	for _, size := range []int{largeBytes, largeBytes / 2} {
		r := newRig(t)
		r.write("/from/sub/large", make([]byte, size))
		if err := r.fetch(); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("%d wrong bytes: got %v", size, err)
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add((&ask{size: 10}).encode())
	f.Add((&ask{snapshot: 9, file: 2, offset: largeBytes, size: maxChunk}).encode())
	f.Add((&chunk{serial: 1, snapshot: 9, fileSize: 1, data: []byte("x")}).append(nil))
	f.Fuzz(func(t *testing.T, msg []byte) {
		r := newRig(t)
		r.must(r.source.begin(0))
		if answer, err := r.source.Serve(0, nil, msg); err != nil || len(answer) > largeBytes+64 {
			t.Fatalf("answered %d bytes, %v", len(answer), err)
		}
		r.cutAfter = 0
		r.fetcher.Start(1)
		r.fetcher.now.queue[0].serial = 1
		r.fetcher.Deliver(1, msg)
		if r.done && r.err == nil {
			t.Fatal("one message completed a snapshot of three files")
		}
	})
}
