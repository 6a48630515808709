package money

import (
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/table"
)

// upperDigits holds two totals for each number, but for the lowest 32 bits of the first, which the caller keeps. Each other
// 32 bits take memory only where they aren't zero. So totals of any size are exact, and ordinary ones take 4 bytes or none.
type upperDigits [7]*table.Paged[uint32]

// secondTotal is the place at which the second total begins.
const secondTotal = 3

func newUpperDigits() (u upperDigits) {
	for i := range u {
		u[i] = new(table.Paged[uint32])
	}
	return u
}

func (u *upperDigits) get(n, lowest uint32) (first, second entry.Total) {
	var d [len(u)]uint64
	for i, digits := range u {
		digit, _ := digits.Get(n)
		d[i] = uint64(digit)
	}
	return entry.Total{Lo: uint64(lowest) | d[0]<<32, Hi: d[1] | d[2]<<32}, entry.Total{Lo: d[3] | d[4]<<32, Hi: d[5] | d[6]<<32}
}

func (u *upperDigits) set(n uint32, first, second entry.Total, rank int64, when table.When) {
	for i, word := range [len(u)]uint64{first.Lo >> 32, first.Hi, first.Hi >> 32, second.Lo, second.Lo >> 32, second.Hi, second.Hi >> 32} {
		if uint32(word) != 0 {
			u[i].Set(n, uint32(word), rank, when)
		} else {
			u[i].Delete(n, when)
		}
	}
}

// needsUpper reports whether any of the upper digits of two totals isn't zero.
func needsUpper(first, second entry.Total) bool {
	return first.Lo>>32|first.Hi|second.Lo|second.Hi != 0
}

// freeze gives the digits as they are now, until they are passed to thaw.
func (u *upperDigits) freeze() (frozen upperDigits) {
	for i := range u {
		frozen[i] = u[i].Freeze()
	}
	return frozen
}

func (u *upperDigits) thaw(frozen *upperDigits) {
	for i := range u {
		u[i].Thaw(frozen[i])
	}
}

func (u *upperDigits) clear() {
	for i := range u {
		u[i].Clear()
	}
}

// filteredDigits is table.Filtered for each place.
type filteredDigits [len(upperDigits{})]table.Filtered[uint32]

// filter and adopt are those of table.Paged.
func (u *upperDigits) filter(rank int64, share, shares int, keep func(n uint32) (rank int64, kept bool)) (f filteredDigits) {
	for i := range u {
		f[i] = u[i].Filter(rank, share, shares, func(n, _ uint32) (int64, bool) { return keep(n) })
	}
	return f
}

func (u *upperDigits) adopt(f *filteredDigits) {
	for i := range u {
		u[i].Adopt(f[i])
	}
}
