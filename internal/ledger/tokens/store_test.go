package tokens

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
)

var epoch = time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)

// saved is what a snapshot has of a table.
type saved struct {
	records, manifest []byte
	floor             entry.Time
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s saved) open(t testing.TB, o Options) *Table {
	ts := Read(&wire.Reader{Rest: wire.Bytes(nil, s.records)})
	ts.Format = new(formats.Current)
	ts.Format.Set(formats.V5)
	ts.SetFloor(s.floor)
	check(t, ts.Open(o, s.manifest))
	return ts
}

func save(t testing.TB, ts *Table) saved {
	c := ts.Checkpoint()
	records, manifest, _, err := c.Save()
	check(t, errors.Join(err, c.Release()))
	return saved{records, manifest, ts.Floor()}
}

func settle(t testing.TB, ts *Table) {
	for more := true; more; {
		var err error
		more, err = ts.Maintain()
		check(t, err)
	}
}

// One replica never writes a file. The other writes and merges them at random moments, and crashes and replays its log.
func TestFilesChangeNoAnswerAndNoDigest(t *testing.T) {
	longtest.Slow(t)
	for seed := range uint64(8) {
		random, fs := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
		options := func() Options { return Options{FS: fs, Dir: "/tokens", MemtableBytes: 600} }
		plain, filed := saved{}.open(t, Options{FS: vfs.NewMem(), Dir: "/none", MemtableBytes: 1 << 30}), saved{}.open(t, options())
		var snapshot saved
		var log []func(*Table)
		revoked, mostFiles := map[ID]bool{}, 0
		for i := range 2000 {
			now, id := epoch.Add(time.Duration(i)*time.Second), ID(random.Uint64N(50)<<58|random.Uint64N(60)<<1|1)
			issued := Token{ID: id, Role: "holder", Account: entry.NewAccount(0, 1+random.Uint32N(9)), Issued: now, Expires: now.Add(time.Duration(random.IntN(2000)) * time.Second)}
			var batch Batch
			for each := issued; each.ID < id+16; each.ID += 2 {
				batch = batch.With(&each)
			}
			command := func(ts *Table) { check(t, ts.Issue(&issued, true)) }
			switch n := random.IntN(1000); {
			case n == 0:
				command = (*Table).DropAll
			case n < 4:
				command = func(ts *Table) { ts.EndHoldersOf([]entry.Account{issued.Account}) }
			case n < 8:
				command = func(ts *Table) { ts.ForgetBefore(entry.TimeOf(now)) }
				maps.DeleteFunc(revoked, func(id ID, _ bool) bool {
					was, _ := plain.Get(id)
					return !was.Expires.IsZero() && was.Expires.Before(now)
				})
			case n < 200:
				id -= ID(n % 2) // a link's
				command, revoked[id] = func(ts *Table) { ts.Revoke(id) }, true
			case n < 300:
				command = func(ts *Table) { _, err := ts.IssueAll(batch); check(t, err) }
			}
			command(plain)
			command(filed)
			switch log = append(log, command); random.IntN(200) {
			case 0:
				snapshot, log = save(t, filed), nil
			case 1:
				filed.Checkpoint() // its snapshot is never saved
			case 2:
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				filed = snapshot.open(t, options())
				for _, again := range log {
					again(filed)
				}
			}
			if random.IntN(4) == 0 {
				_, err := filed.Maintain()
				check(t, err)
			}
			got, _ := filed.Get(id)
			if want, _ := plain.Get(id); got != want || filed.Digest() != plain.Digest() {
				t.Fatalf("seed %d, step %d: got %+v, want %+v, or the digests differ (%v)", seed, i, got, want, filed.Err())
			}
			mostFiles = max(mostFiles, len(filed.layers().disk.list()))
		}
		for id := range revoked {
			if !filed.Revoked(id) {
				t.Errorf("seed %d: %x is no longer revoked", seed, id)
			}
		}
		settle(t, filed)
		save(t, filed)
		names, err := fs.List("/tokens")
		if check(t, errors.Join(err, filed.Err())); len(names) != len(filed.layers().disk.list()) || mostFiles < 3 {
			t.Errorf("seed %d: the folder has %v for %d files, of at most %d", seed, names, len(filed.layers().disk.list()), mostFiles)
		}
		if !slices.Equal(slices.Collect(filed.After(0)), slices.Collect(plain.After(0))) {
			t.Errorf("seed %d: the lists differ", seed)
		}
	}
}

func nthID(n int) ID { return ID(uint64(n/1000+1)*0x9e3779b97f4a7c15>>44<<44 | uint64(n%1000)<<34 | 1) }

// fill issues tokens a thousand at a time, as the API does.
func fill(t testing.TB, ts *Table, from, to int) {
	for ; from < to; from += 1000 {
		var batch Batch
		for n := from; n < from+1000; n++ {
			batch = batch.With(&Token{ID: nthID(n), Role: "holder", Account: entry.NewAccount(0, uint32(n+1)), Issued: epoch, Expires: epoch.Add(time.Hour)})
		}
		_, err := ts.IssueAll(batch)
		check(t, err)
		settle(t, ts)
	}
}

func TestARevocationShowsWhileItsFileIsMerged(t *testing.T) {
	ts := saved{}.open(t, Options{FS: vfs.NewMem(), Dir: "/tokens", MemtableBytes: 30_000})
	fill(t, ts, 0, 1000)
	ts.Revoke(nthID(7))
	var writing sync.WaitGroup
	done := make(chan struct{})
	writing.Go(func() {
		defer close(done)
		fill(t, ts, 0, 60_000)
	})
	for running := true; running; {
		select {
		case <-done:
			running = false
		default:
		}
		if _, found := ts.Get(nthID(8)); !found || !ts.Revoked(nthID(7)) || ts.Revoked(nthID(8)) {
			t.Errorf("a look-up went wrong (%v)", ts.Err())
			break
		}
	}
	writing.Wait()
	if listed, s := len(slices.Collect(ts.After(0))), save(t, ts); listed != 60_000 || len(s.records)+len(s.manifest) > 30_000 {
		t.Errorf("%d tokens are listed, and a snapshot has %d bytes of them", listed, len(s.records)+len(s.manifest))
	}
}

func TestADamagedFileLetsNoRevokedTokenIn(t *testing.T) {
	var told error
	fs := vfs.NewMem()
	ts := saved{}.open(t, Options{FS: fs, Dir: "/tokens", MemtableBytes: 1, OnError: func(err error) { told = err }})
	ts.Revoke(7)
	settle(t, ts)
	f, err := fs.OpenReadWrite(ts.layers().disk.files[0].path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.WriteAt([]byte{0}, 8)
	if check(t, err); !ts.Revoked(7) || !errors.Is(ts.Err(), disk.ErrCorrupt) || told == nil {
		t.Errorf("the errors are %v and %v", ts.Err(), told)
	}
}

// BenchmarkLookUpAmong20Million looks up tokens that are in no cache but the system's.
func BenchmarkLookUpAmong20Million(b *testing.B) {
	const count = 20_000_000
	ts, start := saved{}.open(b, Options{FS: vfs.Default, Dir: b.TempDir()}), time.Now()
	defer ts.Close()
	fill(b, ts, 0, count)
	filling := time.Since(start)
	for b.Loop() {
		if _, found := ts.Get(nthID(rand.IntN(count))); !found {
			b.Fatal(ts.Err())
		}
	}
	var onDisk, inMemory float64
	for _, f := range ts.layers().disk.files {
		onDisk, inMemory = onDisk+float64(f.size), inMemory+float64(len(f.index))
	}
	b.ReportMetric(float64(filling)/count, "ns/issue")
	b.ReportMetric(onDisk/count, "disk-B/token")
	b.ReportMetric(inMemory/count, "index-B/token")
	b.ReportMetric(float64(len(ts.layers().disk.files)), "files")
}
