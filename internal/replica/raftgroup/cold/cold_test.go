package cold

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
)

const extentBytes, fileBytes = 100, 1050

// rig has the files of a snapshot in /whole, and a replica in /state that lacks them.
type rig struct {
	*testing.T
	sim     *loop.Sim
	disk    *vfs.MemFS
	fs      *FS
	filler  *Filler
	content map[string][]byte
	files   []transfer.File
	// spoil sees what the donor is about to give. asked counts its answers' bytes.
	spoil   func(transfer.Part, []byte) []byte
	asked   int
	mayFill bool
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, sim: loop.NewSim(1), disk: vfs.NewCrashableMem(), content: map[string][]byte{}}
	r.must(errors.Join(disk.MakeDir(r.disk, "/whole/keys"), disk.MakeDir(r.disk, "/state")))
	var files []disk.File
	for i, name := range []string{"keys/old", "keys/new"} {
		r.content[name] = make([]byte, fileBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(r.content[name])
		f, err := r.disk.Create("/whole/"+name, vfs.WriteCategoryUnspecified)
		r.must(err)
		_, err = f.WriteAt(r.content[name], 0)
		r.must(errors.Join(err, f.Close()))
		files = append(files, disk.File{Name: name, Size: fileBytes, Cold: true})
	}
	var err error
	r.files, err = transfer.Summarize(r.disk, "/whole", files, nil, extentBytes)
	r.must(errors.Join(err, Defer(r.disk, "/state", r.files)))
	r.start()
	return r
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) start() {
	process := r.sim.NewProcess()
	l := process.NewLoop("files")
	donor := Donor{Chunk: 30, Ask: func(p transfer.Part, done func([]byte)) {
		data := bytes.Clone(r.content[p.Name][p.Offset:][:p.Size])
		if r.spoil != nil {
			data = r.spoil(p, data)
		}
		r.asked += len(data)
		l.After(time.Millisecond, func() { done(data) })
	}}
	r.fs = Over(r.disk)
	r.filler = NewFiller(Config{
		FS: r.fs, Loop: l, Now: process.Now, Donors: func(bool) []Donor { return []Donor{donor} }, MayFill: func() bool { return r.mayFill },
		Cache:    Cache{Path: "/cache", Bytes: cacheBytes, PageBytes: extentBytes / 10, Cramped: func() bool { return false }},
		OnDenied: func(time.Duration) {}, OnWhole: func() {}, OnError: r.must,
	})
	r.must(r.filler.Start("/state", r.files))
}

// read requires an error or the right bytes.
func (r *rig) read(name string, from, end int) error {
	r.Helper()
	f, err := r.fs.Open("/state/" + name)
	r.must(err)
	defer f.Close()
	got := make([]byte, end-from)
	if _, err = f.ReadAt(got, int64(from)); err == nil && !bytes.Equal(got, r.content[name][from:end]) {
		r.Fatalf("a read of %s from %d to %d gave other bytes", name, from, end)
	}
	return err
}

func TestAReadFailsAtOnceAndHasItsExtentsFetched(t *testing.T) {
	r := newRig(t)
	if info, err := r.fs.Stat("/state/keys/old"); err != nil || info.Size() != fileBytes {
		t.Fatalf("the file is %v: %v", info, err)
	}
	miss, ok := errors.AsType[*disk.ColdRead](r.read("keys/old", 990, fileBytes))
	if !ok || errors.Is(miss, disk.ErrCorrupt) {
		t.Fatalf("the read gave %v", miss)
	}
	fetched := false
	r.filler.Await(miss, 0, time.Second, func(ok bool) { fetched = ok })
	r.sim.Run(time.Minute)
	if r.must(r.read("keys/old", 900, fileBytes)); !fetched || r.asked != 150 {
		t.Errorf("with only reads to serve, it fetched %d bytes, and said %v", r.asked, fetched)
	}
}

func TestAnExtentThatNoDonorHasHoldsUpNoOther(t *testing.T) {
	r := newRig(t)
	r.mayFill = true
	r.spoil = func(p transfer.Part, data []byte) []byte {
		if p.Name == "keys/new" && p.Offset == 230 {
			data[0] ^= 1
		}
		return data
	}
	r.sim.Run(10 * time.Second)
	if err := r.read("keys/new", 200, 201); !errors.Is(err, disk.ErrCold) || r.fs.Lacking() != extentBytes+1 || r.filler.Stuck() < 9*time.Second {
		t.Fatalf("it lacks %d bytes, has been stuck for %v, and reads %v", r.fs.Lacking(), r.filler.Stuck(), err)
	}
	r.must(errors.Join(r.read("keys/old", 0, fileBytes), r.read("keys/new", 300, fileBytes)))
	r.spoil = nil
	r.sim.Run(time.Second)
	if lacked, err := Lacked(r.disk, "/state", r.files); r.fs.Lacking() != 0 || r.filler.Stuck() != 0 || lacked != nil || err != nil {
		t.Errorf("it lacks %d bytes, and lists %v: %v", r.fs.Lacking(), lacked, err)
	}
}

func TestAPowerCutNeverLeavesAHoleThatCanBeRead(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for cut := time.Duration(0); cut < 50*time.Millisecond; cut += time.Millisecond {
		r := newRig(t)
		r.mayFill = true
		r.sim.Run(cut)
		r.filler.Stop()
		r.disk = r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng})
		if cut%3 == 0 {
			r.must(disk.WriteFile(r.disk, "/state/"+ListName, listVersion, []byte("damaged")))
		}
		r.start()
		for name := range r.content {
			for from := 0; from < fileBytes; from += 50 {
				if err := r.read(name, from, from+50); err != nil && !errors.Is(err, disk.ErrCold) {
					t.Fatal(err)
				}
			}
		}
		r.sim.Run(time.Second)
		r.disk = r.disk.CrashClone(vfs.CrashCloneCfg{})
		r.start()
		r.must(errors.Join(r.read("keys/old", 0, fileBytes), r.read("keys/new", 0, fileBytes)))
	}
}

func TestADeletedFileIsNotMadeAgain(t *testing.T) {
	r := newRig(t)
	r.mayFill = true
	r.sim.Run(3 * time.Millisecond)
	r.must(r.fs.Remove("/state/keys/new"))
	r.sim.Run(time.Second)
	if _, err := r.disk.Stat("/state/keys/new"); err == nil || r.fs.Lacking() != 0 {
		t.Errorf("it lacks %d bytes, and the file gives %v", r.fs.Lacking(), err)
	}
}
