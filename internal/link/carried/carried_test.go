package carried

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/parcel"
	"meridian.example/meridian/internal/base/spans"
)

var routes = []parcel.Route{{Stream: 0, To: 3}, {Stream: 1, To: 3}, {Stream: 1, To: 4}}

func sample(route parcel.Route, first, last entry.Number, size int) parcel.Parcel {
	return parcel.Parcel{Route: route, Range: entry.Range{First: first, Last: last}, Body: bytes.Repeat([]byte{byte(first + last)}, size)}
}

func files(fs vfs.FS) []string {
	names, _ := fs.List("relayed")
	slices.Sort(names)
	return names
}

func TestAllThatIsHeldCanBeReadThroughOverlapsDropsAndRestarts(t *testing.T) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	s := Open(fs, "relayed")
	for step := range 600 {
		first := 1 + entry.Number(random.IntN(300))
		p := sample(routes[random.IntN(len(routes))], first, first+entry.Number(random.IntN(9)), 20)
		switch before := s.Held(); random.IntN(20) {
		case 0:
			s.Drop(func(c parcel.Parcel) bool { return c.Last < first })
		case 1:
			s = Open(fs, "relayed")
			for route, held := range before {
				if lost := held.Minus(s.Held()[route]); len(lost) > 0 {
					t.Fatalf("a restart lost %v", lost)
				}
			}
		default:
			if err := s.Add([]parcel.Parcel{p}, time.Duration(step)*time.Minute); err != nil || !s.Held()[p.Route].Covers(p.Range) {
				t.Fatalf("%v is not held: %v", p.Range, err)
			}
		}
		for n := p.First; n < p.First+20; n++ {
			one := entry.Range{First: n, Last: n}
			got, err := s.Parcel(p.Route, n)
			if held := s.Held()[p.Route].Covers(one); held != (err == nil) || held && (!spans.Of(got.Range).Covers(one) || !bytes.Equal(got.Body, sample(p.Route, got.First, got.Last, 20).Body)) {
				t.Fatalf("step %d: number %d gives %v, %v", step, n, got, err)
			}
		}
	}
	if s.Drop(func(parcel.Parcel) bool { return true }); len(files(fs)) > 0 || s.Weight() != 0 {
		t.Errorf("%v are left, and weigh %d", files(fs), s.Weight())
	}
}

func TestDamagedParcelsAreNoLongerHeld(t *testing.T) {
	fs := vfs.NewMem()
	s := Open(fs, "relayed")
	_ = s.Add([]parcel.Parcel{sample(routes[0], 1, 5, 100), sample(routes[0], 6, 9, 100), sample(routes[2], 1, 9, 100)}, 0)
	f, _ := fs.OpenReadWrite(fs.PathJoin("relayed", files(fs)[0]), vfs.WriteCategoryUnspecified)
	_, _ = f.WriteAt([]byte{0xff}, 150)
	if held := Open(fs, "relayed").Held(); held[routes[0]].Size() != 5 || held[routes[2]].Size() != 9 {
		t.Errorf("a new process holds %v", held)
	}
	if _, err := s.Parcel(routes[0], 7); !errors.Is(err, ErrGone) {
		t.Errorf("reading gave %v", err)
	}
	if s.Drop(func(parcel.Parcel) bool { return false }); len(s.Held()) != 1 {
		t.Errorf("it holds %v", s.Held())
	}
}

func TestWhatCannotBeWrittenIsNotHeld(t *testing.T) {
	s := Open(errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected.If(errorfs.Writes)), "relayed")
	if err := s.Add([]parcel.Parcel{sample(routes[0], 1, 5, 100)}, 0); err == nil || len(s.Held()) > 0 || len(s.files) > 0 {
		t.Errorf("it holds %v, with the error %v", s.Held(), err)
	}
}

func TestShrinkingKeepsTheOldestAndAFloorForEachDestination(t *testing.T) {
	s := Open(vfs.NewMem(), "relayed")
	for n := range entry.Number(400) {
		_ = s.Add([]parcel.Parcel{sample(routes[0], n+1, n+1, parcel.MaxBody)}, 0)
	}
	_ = s.Add([]parcel.Parcel{sample(routes[2], 1, 9, 100)}, 0)
	s.Shrink(0, fileBytes*3/2)
	if held := s.Held(); held[routes[0]].Prefix() != 2*fileBytes/parcel.MaxBody || held[routes[2]].Size() != 9 || s.Above(fileBytes) != 1<<routes[0].To {
		t.Errorf("it holds %v", held)
	}
}
