package money

import (
	"testing"
	"unsafe"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

func TestEveryBitOfTwoTotalsIsKept(t *testing.T) {
	sums, arrivals, h := newAdvisedSums(), newArrivedSums(), new(advice.Header)
	sums.headers = append(sums.headers, h)
	for bit := range 257 { // the last sets none
		var words [5]uint64
		words[bit/64] = 1 << (bit % 64)
		first, second := entry.Total{Lo: words[0], Hi: words[1]}, entry.Total{Lo: words[2], Hi: words[3]}
		sums.set(7, advised{total: first, later: second, advice: h}, 0, table.Now)
		arrivals.replace(7, arrivals.get(7), arrived{first, second}, table.Now)
		if c, r := sums.get(7), arrivals.get(7); c.total != first || c.later != second || r != (arrived{first, second}) {
			t.Fatalf("bit %d is read as %+v and %+v", bit, c, r)
		}
	}
	for place := range sums.upper {
		for n := range sums.upper[place].All() {
			t.Errorf("number %d keeps a digit in place %d", n, place)
		}
	}
}

func bytesOfRows[T any](pages ...*table.Paged[T]) (bytes uintptr) {
	for _, p := range pages {
		for _, row := range p.All() {
			bytes += unsafe.Sizeof(row)
		}
	}
	return bytes
}

// With the row's 60, that is the 76 bytes that the manual allows an account.
func TestAdvisedArrivedAndLaterCreditsTake16Bytes(t *testing.T) {
	sums, arrivals, wage := newAdvisedSums(), newArrivedSums(), entry.Total{Lo: 5000_00}
	sums.set(7, advised{total: wage, later: wage, advice: new(advice.Header)}, 0, table.Now)
	arrivals.replace(7, arrived{}, arrived{cleared: wage}, table.Now)
	if bytes := bytesOfRows(sums.rows) + bytesOfRows(sums.upper[:]...) + bytesOfRows(arrivals.rows) + bytesOfRows(arrivals.upper[:]...); bytes != 16 {
		t.Errorf("an account's credits take %d bytes", bytes)
	}
}
