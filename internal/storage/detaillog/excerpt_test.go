package detaillog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const testExcerptBytes = 3 * 4096

func excerptOf(t testing.TB, l *Log, wanted bounds, most int) ([]byte, uint64) {
	r := l.Reader()
	defer r.Close()
	body, through, err := r.Excerpt(nil, ownSource, wanted.low, wanted.high, 7, most)
	must(t, err)
	return body, through
}

func TestAnExcerptHasJustItsRecordsAndKeepsItsBytesAsTheLogGrows(t *testing.T) {
	l, random := openLog(t, vfs.NewMem(), nil), rand.New(rand.NewPCG(2, 2))
	early := map[bounds][]byte{}
	for last := uint64(3); last <= 3000; last += 3 {
		must(t, l.Add(ownSource, new(recordOf(last))))
		l.Flush()
		wanted := bounds{last - random.Uint64N(min(last, 1<<random.IntN(11))), last + random.Uint64N(3)}
		body, through := excerptOf(t, l, wanted, testExcerptBytes)
		var want []Record
		for key := (wanted.low + 2) / 3 * 3; key <= through; key += 3 {
			want = append(want, recordOf(key))
			want[len(want)-1].Key += 7 - wanted.low
		}
		got, err := new(Decoder).DecodeExcerpt(body)
		if must(t, err); !slices.Equal(got, want) || len(body) > testExcerptBytes || through < wanted.high && len(body) < testExcerptBytes-4096 {
			t.Fatalf("%v gave %d records up to %d in %d bytes, want %d", wanted, len(got), through, len(body), len(want))
		}
		if early[wanted] = body; cap(body) > 3*len(body)+64 {
			t.Fatalf("%d bytes keep %d in memory", len(body), cap(body))
		}
	}
	for l.Due() {
		_, err := l.Maintain()
		must(t, err)
	}
	for wanted, was := range early {
		if now, _ := excerptOf(t, l, wanted, testExcerptBytes); !bytes.Equal(now, was) {
			t.Fatalf("the bytes of %v have changed", wanted)
		}
	}
}

func FuzzDecodeExcerpt(f *testing.F) {
	l := openLog(f, vfs.NewMem(), nil)
	for key := range uint64(60) {
		must(f, l.Add(ownSource, new(recordOf(key+1))))
	}
	l.Flush()
	body, _ := excerptOf(f, l, bounds{2, 59}, testExcerptBytes)
	f.Add(body)
	f.Add(body[:len(body)-1])
	f.Add(bytes.Repeat([]byte{0, 2, 0x80, 0x20}, 100))
	f.Fuzz(func(t *testing.T, data []byte) {
		if records, _ := new(Decoder).DecodeExcerpt(data); cap(records) > 2*len(data) {
			t.Fatalf("%d bytes took room for %d records", len(data), cap(records))
		}
	})
}

// BenchmarkExcerpt makes parcels of 64 KiB from a backlog. Coding all records again is what a parcel would take without whole pages.
func BenchmarkExcerpt(b *testing.B) {
	l, records := openLog(b, vfs.NewMem(), nil), bankRecords(1<<16, bankTexts[1].text)
	for i := range records {
		must(b, l.Add(ownSource, &records[i]))
	}
	for l.Flush(); l.Due(); {
		_, err := l.Maintain()
		must(b, err)
	}
	all := bounds{records[0].Key, records[len(records)-1].Key}
	b.Run("whole pages", func(b *testing.B) {
		for b.Loop() {
			for rest := all; rest.low <= rest.high; rest.low++ {
				_, rest.low = excerptOf(b, l, rest, 64<<10)
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/record")
	})
	b.Run("coded again", func(b *testing.B) {
		for b.Loop() {
			var e Encoder
			must(b, l.Reader().Range(ownSource, all.low, all.high, func(r *Record) bool {
				if !e.Fits(r, 64<<10) {
					e.Reset()
				}
				e.Add(r)
				return true
			}))
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/record")
	})
}
