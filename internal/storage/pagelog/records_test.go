package pagelog

import (
	"bytes"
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
	must(log.Open(fs, "dir", "file"))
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
			must(log.Open(fs, "dir", "file"))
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
