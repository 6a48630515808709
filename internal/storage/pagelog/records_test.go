package pagelog

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/wire"
)

func TestRecordsAreFoundByNumberAndMark(t *testing.T) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	log, all := new(Records), [][]byte{nil}
	must(log.Open(fs, "dir", 16))
	for number := 1; number <= 400; number++ {
		sizes := []int{0, random.IntN(200), random.IntN(200), random.IntN(3 * PageSize), max(Capacity-len(log.tail)-2-random.IntN(2), 0)}
		all = append(all, bytes.Repeat([]byte{byte(number)}, sizes[random.IntN(len(sizes))]))
		must(log.Add(int64(number/3), all[number]))
		saved := log.Append(nil)
		if len(saved) > PageSize+64 {
			t.Fatalf("a snapshot takes %d bytes", len(saved))
		}
		if number%7 == 0 { // a restart, which writes over what came after the snapshot
			must(log.Add(1<<40, make([]byte, 2*PageSize)))
			must(log.Close())
			log = new(Records)
			log.Load(&wire.Reader{Rest: saved})
			must(log.Open(fs, "dir", 16))
		}
		from, mark := 1+random.IntN(number), random.IntN(2)*random.IntN(number/3+1)
		last := 0
		for r, err := range log.From(uint64(from), int64(mark)) {
			must(err)
			n := int(r.Number)
			if n < from || last == 0 && n > max(from, 3*mark) || last != 0 && n != last+1 || !bytes.Equal(r.Data, all[n]) {
				t.Fatalf("of %d records from %d and the mark %d, got %d after %d, with %d bytes", number, from, mark, n, last, len(r.Data))
			}
			last = n
		}
		if last != number {
			t.Fatalf("the list of %d records from %d ended at %d", number, from, last)
		}
	}
}

func TestAStartAndRecentRecordsNeedNoColdFile(t *testing.T) {
	fs, log := vfs.NewMem(), new(Records)
	err := log.Open(fs, "dir", 16)
	for number := range int64(1000) {
		err = cmp.Or(err, log.Add(number+1, make([]byte, 1000)))
	}
	files, unsynced := log.Sync()
	for i, f := range files {
		if f.Cold != (i < len(files)-1) {
			t.Errorf("file %d of %d is %+v", i+1, len(files), f)
		} else if f.Cold {
			err = cmp.Or(err, fs.Remove("dir/"+f.Name))
		}
	}
	restored := new(Records)
	restored.Load(&wire.Reader{Rest: log.Append(nil)})
	if err := cmp.Or(err, unsynced, log.Close(), restored.Open(fs, "dir", 16)); err != nil || len(files) < 10 {
		t.Fatalf("with %d files: %v", len(files), err)
	}
	count := func(number uint64, mark int64) (n int, failure error) {
		for _, err := range restored.From(number, mark) {
			n, failure = n+1, err
		}
		return n, failure
	}
	if n, err := count(991, 0); n != 10 || err != nil {
		t.Errorf("by number, %d records: %v", n, err)
	}
	if n, err := count(1, 991); n < 10 || err != nil {
		t.Errorf("by mark, %d records: %v", n, err)
	}
	if _, err := count(1, 0); err == nil {
		t.Error("the oldest were read without their file")
	}
}
