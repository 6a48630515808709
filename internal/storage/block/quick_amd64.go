//go:build !purego

package block

import "golang.org/x/sys/cpu"

// The decoder's two hottest loops are also written in assembly (journal/finalizing.md). Each does
// the start of a column, up to anything unusual, and says how many symbols that was. The loop in Go
// does the rest, which on other processors is everything.

// quick says that the processor has the instructions. Tests turn it off.
var quick = cpu.X86.HasBMI2

func (c *columnDecoder) roundsQuickly(r *bitReader, column []byte, turns *[maxWays]transition) int {
	if !quick {
		return 0
	}
	return roundsBMI2(r, column, &c.table, turns)
}

func (r *bitReader) numbersQuickly(numbers *[Size]uint64, column []byte, spans *spanTable) int {
	if !quick {
		return 0
	}
	return numbersBMI2(r, column, spans, numbers)
}

//go:noescape
func roundsBMI2(r *bitReader, column []byte, table *[1 << maxTableLog]transition, turns *[maxWays]transition) int

//go:noescape
func numbersBMI2(r *bitReader, column []byte, spans *spanTable, numbers *[Size]uint64) int
