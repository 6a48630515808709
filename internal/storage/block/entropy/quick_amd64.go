//go:build !purego

package entropy

import "golang.org/x/sys/cpu"

// The decoder's two hottest loops are also written in assembly (journal/finalizing.md). Each does
// the start of a column, up to anything unusual, and says how many symbols that was. The loop in Go
// does the rest, which on other processors is everything.

// Quick says that the processor has the instructions. Tests turn it off.
var Quick = cpu.X86.HasBMI2

func (c *ColumnDecoder) roundsQuickly(r *Reader, column []byte, turns *[maxWays]transition) int {
	if !Quick {
		return 0
	}
	return roundsBMI2(r, column, &c.table, turns)
}

func (r *Reader) numbersQuickly(numbers *[MaxColumn]uint64, column []byte, spans *SpanTable) int {
	if !Quick {
		return 0
	}
	return numbersBMI2(r, column, spans, numbers)
}

//go:noescape
func roundsBMI2(r *Reader, column []byte, table *[1 << maxTableLog]transition, turns *[maxWays]transition) int

//go:noescape
func numbersBMI2(r *Reader, column []byte, spans *SpanTable, numbers *[MaxColumn]uint64) int
