package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
)

const extentBytes = 4 * chunkBytes

// holds gives the fetcher's replica one file of its own.
func (r *rig) holds(name string, data []byte, extentBytes int64) {
	r.write("/own/"+name, bytes.Clone(data))
	var err error
	r.own, err = Summarize(r.fs, "/own", []disk.File{{Name: name, Size: int64(len(data))}}, nil, extentBytes)
	r.must(err)
}

func TestOwnBytesAreNotFetched(t *testing.T) {
	for _, extent := range []int64{0, extentBytes} {
		for name, c := range map[string]struct {
			prepare func(r *rig, large []byte)
			sent    int
		}{
			"a start of the file": {func(r *rig, large []byte) { r.holds("sub/large", large[:41_500], extent) }, largeBytes - 41_500},
			"a longer file":       {func(r *rig, large []byte) { r.holds("sub/large", append(large, 1), extent) }, 0},
			"a longer leftover":   {func(r *rig, large []byte) { r.write("/to/sub/large", append(large, 1)) }, 0},
			"a damaged start": {func(r *rig, large []byte) {
				r.holds("sub/large", large[:largeBytes-1], extent)
				large[9500] ^= 1
				r.write("/own/sub/large", large)
			}, chunkBytes},
		} {
			t.Run(fmt.Sprint(name, ", extents of ", extent), func(t *testing.T) {
				r := newRigOf(t, extent)
				c.prepare(r, bytes.Clone(r.content["sub/large"]))
				r.expectCopy(c.sent + chunkBytes)
			})
		}
	}
}

func TestOwnBytesAreFoundUnderAnotherName(t *testing.T) {
	r := newRigOf(t, extentBytes)
	r.holds("other", r.content["sub/large"], extentBytes)
	r.expectCopy(100)
}

// Sealed records of the same lengths give the same CRC, whatever they hold.
func TestAFileOfTheSameNameSizeAndCRCIsNotTakenForIt(t *testing.T) {
	r := newRigOf(t, extentBytes)
	var files [2][]File
	for i, dir := range []string{"/from", "/own"} {
		r.write(dir+"/table", disk.Seal([]byte{byte(i)}, 0))
		files[i], _ = Summarize(r.fs, dir, []disk.File{{Name: "table", Size: 5}}, nil, extentBytes)
	}
	if shared, _ := Split(files[0], files[1]); files[0][0].Sum != files[1][0].Sum || len(shared) > 0 {
		t.Fatalf("%v and %v share %v", files[0], files[1], shared)
	}
}

func TestASharedFileIsNeitherReadNorCopied(t *testing.T) {
	r := newRigOf(t, extentBytes)
	r.holds("sub/large", r.content["sub/large"], extentBytes)
	r.fetcher.config.FS = errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			t.Errorf("it read %s", op.Path)
		}
		return nil
	}))
	r.must(r.fetch())
	if r.sent > 100 || sizeOf(r.fs, "/to/sub/large") >= 0 {
		t.Errorf("it was sent %d bytes, or made a copy", r.sent)
	}
	_, err := Assemble(r.fs, "/next", r.files, false, "/to", "/own", r.own)
	r.must(err)
	pinned, err := Pin(r.fs, "/next", r.files)
	r.must(err)
	r.must(errors.Join(pinned.Verify(), pinned.Close()))

	r.holds("sub/large", make([]byte, largeBytes), extentBytes) // as if it had saved another snapshot meanwhile
	if _, err := Assemble(r.fs, "/later", r.files, false, "/to", "/own", r.own); !errors.Is(err, ErrIncomplete) {
		t.Errorf("got %v", err)
	}
}

func TestSumsGrowWithTheirFileAndVouchForNoDamage(t *testing.T) {
	r := newRigOf(t, extentBytes)
	sum := func(size, extent int64, previous []File) ([]File, error) {
		return Summarize(r.fs, "/from", []disk.File{{Name: "sub/large", Size: size}}, previous, extent)
	}
	old, err := sum(5000, 0, nil)
	r.must(err)
	grown := old
	for _, size := range []int64{5000, 5001, 2 * extentBytes, 2 * extentBytes, 3*extentBytes + 1, largeBytes} {
		grown, err = sum(size, extentBytes, grown)
		r.must(err)
	}
	decoded := ReadExtents(&wire.Reader{Rest: grown[0].Extents.Append(nil)}, largeBytes)
	if !grown[0].Same(&r.files[1]) || grown[0].Sum != r.files[1].Sum || !slices.Equal(decoded.Sums, grown[0].Extents.Sums) {
		t.Errorf("grown step by step it is %v, and at once %v", grown[0], r.files[1])
	}
	partial, err := sum(5000, extentBytes, nil)
	r.must(err)
	r.flip("/from/sub/large", 4999)
	for _, previous := range [][]File{old, partial} {
		if _, err := sum(largeBytes, extentBytes, previous); disk.DamagedFile(err) != "/from/sub/large" {
			t.Errorf("got %v", err)
		}
	}
}

func (r *rig) flip(path string, offset int64) {
	b := ReadPart(r.fs, "", Part{Name: path, Offset: offset, Size: 1}, nil)
	out, err := openOutput(r.fs, path)
	r.must(err)
	r.must(errors.Join(out.write([]byte{b[0] ^ 1}, offset), out.close()))
}

func TestAMendWritesOnlyBytesThatHaveTheSum(t *testing.T) {
	r := newRigOf(t, extentBytes)
	good := r.content["sub/large"]
	r.write("/wrong/sub/large", make([]byte, largeBytes))
	r.write("/own/sub/large", bytes.Clone(good[:largeBytes-1]))
	r.flip("/own/sub/large", 9000)
	mend := func(dirs ...string) (mended int64, err error) {
		l, done := r.sim.NewProcess().NewLoop("files"), false
		m := &Mend{FS: r.fs, Loop: l, Dir: "/own", File: r.files[1], Wanted: func() bool { return true }}
		m.Done = func(bytes int64, failure error) { done, mended, err = true, bytes, failure }
		for _, dir := range dirs {
			m.Donors = append(m.Donors, func(p Part, done func([]byte)) { l.Post(func() { done(ReadPart(r.fs, dir, p, nil)) }) })
		}
		l.Post(m.Start)
		r.sim.RunUntil(time.Minute, func() bool { return done })
		return mended, err
	}
	if mended, err := mend("/wrong", "/missing"); err == nil || mended != 0 {
		t.Errorf("it took %d bytes from donors that don't have them: %v", mended, err)
	}
	mended, err := mend("/wrong", "/missing", "/from")
	if got := ReadPart(r.fs, "/own", Part{Name: "sub/large", Offset: 0, Size: largeBytes}, nil); err != nil || !bytes.Equal(got, good) || mended != extentBytes+largeBytes%extentBytes {
		t.Errorf("it mended %d bytes: %v", mended, err)
	}
}

func TestAPartStaysWithinItsFolder(t *testing.T) {
	for _, p := range []Part{{Name: "../secrets.toml", Size: 1}, {Name: "/etc/passwd", Size: 1}, {Name: "keys", Size: maxChunk + 1}} {
		in := wire.Reader{Rest: p.Append(nil)}
		if DecodePart(&in); in.Err() == nil {
			t.Errorf("%v was accepted", p)
		}
	}
}
