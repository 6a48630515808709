package ledger

import (
	"slices"

	"meridian.example/meridian/internal/storage/keys"
)

// A refused atomic batch leaves its rows' keys unused, so a row may get an answer of its own
// afterwards. The batch's replay must still be its first answer (R7). From Format4 on it
// therefore records which rows had answers then: a bit for each, in annexes of its key.

const (
	rowsPerAnnex   = 64
	firstRowsAnnex = outpostAnnex + 1
	_              = uint8(firstRowsAnnex + MaxBatch/rowsPerAnnex)
)

func rowsAnnex(b *loggedBatch, row int) *keys.Key {
	return new(b.key.Annex(uint8(firstRowsAnnex + row/rowsPerAnnex)))
}

// recordAnswered records which rows of a batch that is being refused have answers of their own.
func (ix *keyIndex) recordAnswered(b *loggedBatch, answers []Answer) {
	row := 0
	for some := range slices.Chunk(answers, rowsPerAnnex) {
		record := keys.Record{Code: uint8(BatchRefused)}
		for i, a := range some {
			if a.Outcome != 0 {
				record.Fields |= 1 << i
			}
		}
		ix.Put(rowsAnnex(b, row), record)
		row += len(some)
	}
}

// dropLaterAnswers clears the answers that rows have got since their batch was refused.
func (ix *keyIndex) dropLaterAnswers(b *loggedBatch, answers []Answer) error {
	row := 0
	for some := range slices.Chunk(answers, rowsPerAnnex) {
		record, found, err := ix.Get(rowsAnnex(b, row))
		if err != nil || !found { // it was refused before Format4
			return err
		}
		for i := range some {
			if record.Fields&(1<<i) == 0 {
				some[i] = Answer{}
			}
		}
		row += len(some)
	}
	return nil
}

// outpostAnnex is the annex that holds a batch's key in the outpost's scope, apart from the openings' keys.
const outpostAnnex = 1
