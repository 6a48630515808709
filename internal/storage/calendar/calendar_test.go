package calendar

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
)

// trial is a calendar beside the list of records that it should have.
type trial struct {
	*testing.T
	*Calendar
	*rand.Rand
	disk        *vfs.MemFS
	want, saved []Record
	manifest    []byte
}

func newTrial(t *testing.T, seed uint64) *trial {
	tr := &trial{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), disk: vfs.NewCrashableMem()}
	tr.crash()
	return tr
}

func (tr *trial) must(err error) {
	if tr.Helper(); err != nil {
		tr.Fatal(err)
	}
}

func (tr *trial) crash() {
	var err error
	tr.disk, tr.want = tr.disk.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(tr.saved)
	tr.Calendar, err = Open(tr.disk, "/dated", Options{InMemory: 16, Seed: tr.Uint64()}, tr.manifest)
	tr.must(err)
}

func (tr *trial) place() Place { return Place{tr.Int64N(40) - 10, 1 + entry.Stamp(tr.IntN(500))} }

// records draws from few enough that some come twice.
func (tr *trial) records(n int) (some []Record) {
	for range n {
		p := tr.place()
		some = append(some, Record{p, entry.Time(p.At * 7), entry.Amount(p.Stamp) << 40, entry.Account(p.Stamp * 8_000_000), List(tr.IntN(2)), entry.Outpost(tr.IntN(3))})
	}
	tr.want = append(tr.want, some...)
	return some
}

func (tr *trial) file(n int) {
	work := tr.Begin()
	for _, r := range tr.records(tr.IntN(4)) {
		tr.Add(r)
	}
	filed, err := work(tr.records(n))
	tr.must(err)
	tr.Install(filed)
}

func (tr *trial) save() []disk.File {
	cp := tr.Checkpoint()
	files, err := cp.Sync()
	tr.must(errors.Join(err, cp.Release()))
	tr.manifest, tr.saved = tr.AppendManifest(nil), slices.Clone(tr.want)
	return files
}

func (tr *trial) check(v View, all []Record, q Query) {
	var got []Record
	for r, err := range v.Scan(q) {
		tr.must(err)
		got = append(got, *r)
	}
	want := slices.DeleteFunc(slices.Clone(all), func(r Record) bool { return !q.has(&r) })
	if slices.SortFunc(want, compare); !slices.Equal(got, slices.Compact(want)) {
		tr.Fatalf("%+v gave %d wrong records", q, len(got))
	}
}

func TestACalendarHasWhatItWasGivenThroughMergesCutsAndCrashes(t *testing.T) {
	longtest.Slow(t)
	for seed := range uint64(3) {
		tr := newTrial(t, seed)
		for range 400 {
			before, had := tr.View, slices.Clone(tr.want)
			switch n := tr.IntN(100); {
			case n < 2:
				tr.crash()
			case n < 4:
				upTo := []entry.Stamp{500, 400 + entry.Stamp(tr.IntN(100)), entry.Stamp(tr.IntN(500))}
				tr.must(tr.Cut(upTo))
				tr.want = slices.DeleteFunc(tr.want, func(r Record) bool { return r.Stamp > upTo[r.Stream] })
			case n < 20:
				tr.save()
			case n < 21:
				tr.file(3 * pageRecords)
			default:
				tr.file(tr.IntN(20))
			}
			q := Query{List: List(tr.IntN(2)), After: tr.place(), UpTo: tr.place(), StampedAfter: entry.Stamp(tr.IntN(2) * tr.IntN(500))}
			tr.check(tr.View, tr.want, q)
			tr.check(before, had, q)
		}
		tr.check(tr.View, tr.want, Query{After: Start, UpTo: End})
	}
}

func TestFilesStayFewAndThoseThatWereMergedAreDeleted(t *testing.T) {
	tr := newTrial(t, 1)
	for range 1000 {
		tr.file(16)
	}
	files := tr.save()
	if names, _ := tr.disk.List("/dated"); len(files) > fanIn*tiers || len(names) > len(files)+1 {
		t.Fatalf("a snapshot lists %d files, and the folder has %d", len(files), len(names))
	}
}

func TestDamageIsReported(t *testing.T) {
	tr := newTrial(t, 1)
	tr.file(100)
	path := "/dated/" + tr.save()[0].Name
	f, err := tr.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	tr.must(err)
	_, err = f.WriteAt([]byte("damage"), 40)
	tr.must(err)
	for _, err = range tr.Scan(Query{After: Start, UpTo: End}) {
		break
	}
	if !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a damaged page gave %v", err)
	}
	tr.must(tr.disk.Remove(path))
	if _, err := Open(tr.disk, "/dated", Options{}, tr.manifest); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a missing file gave %v", err)
	}
}
