package record

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func write(f *File, offset int64, payload string) Span {
	b := f.Batch(offset, nil)
	return must(b.Add([]byte(payload)), b.Write())
}

func TestAnIntactRecordInTheWrongPlaceIsDamage(t *testing.T) {
	fs := vfs.NewMem()
	f, other := must(Create(fs, "", "a")), must(Create(fs, "", "b"))
	span := write(f, Start, "payload")
	if got := must(f.Read(span, new([]byte))); string(got) != "payload" {
		t.Fatalf("read %q", got)
	}
	frame := make([]byte, span.Size)
	must(f.file.ReadAt(frame, span.Offset))
	for to, at := range map[*File]Span{f: {span.End(), span.Size}, other: span} {
		must(to.file.File().WriteAt(frame, at.Offset))
		if _, err := to.Read(at, new([]byte)); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("a copy at %v of %s gives %v", at, to.Name(), err)
		}
	}
}

func TestALaterVersionIsNotDamage(t *testing.T) {
	fs := vfs.NewMem()
	write(must(Create(fs, "", "a")), 0, string(rune(version+1)))
	if _, err := Open(fs, "", "a", Start); !errors.Is(err, disk.ErrVersion) || errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func FuzzCheck(f *testing.F) {
	f.Add([]byte("\x0d\x00\x00\x00 and so on"))
	f.Fuzz(func(t *testing.T, data []byte) {
		file := must(Create(vfs.NewMem(), "", "a"))
		must(file.file.File().WriteAt(data, Start))
		var buf []byte
		limit := Start + int64(len(data))
		next, err := file.Check(Start, limit, &buf)
		if len(buf) > len(data) || err == nil && next > limit || err != nil && !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("read %d of %d bytes, up to %d: %v", len(buf), len(data), next, err)
		}
	})
}
