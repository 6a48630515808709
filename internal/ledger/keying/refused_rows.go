package keying

import (
	"slices"

	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// A refused atomic batch leaves its rows' keys unused, so a row may get an answer of its own
// afterwards. The batch's replay must still be its first answer (R7). From Format4 on it
// therefore records which rows had answers then: a bit for each, in annexes of its key.

const (
	rowsPerAnnex   = 64
	firstRowsAnnex = OutpostAnnex + 1
	_              = uint8(firstRowsAnnex + request.MaxBatch/rowsPerAnnex)
)

func rowsAnnex(b *request.LoggedBatch, row int) *keys.Key {
	return new(b.Key.Annex(uint8(firstRowsAnnex + row/rowsPerAnnex)))
}

// RecordAnswered records which rows of a batch that is being refused have answers of their own.
func (ix *Index) RecordAnswered(b *request.LoggedBatch, answers []request.Answer) {
	row := 0
	for some := range slices.Chunk(answers, rowsPerAnnex) {
		record := keys.Record{Code: uint8(request.BatchRefused)}
		for i, a := range some {
			if a.Outcome != 0 {
				record.Fields |= 1 << i
			}
		}
		ix.Put(rowsAnnex(b, row), record)
		row += len(some)
	}
}

// DropLaterAnswers clears the answers that rows have got since their batch was refused.
func (ix *Index) DropLaterAnswers(b *request.LoggedBatch, answers []request.Answer) error {
	row := 0
	for some := range slices.Chunk(answers, rowsPerAnnex) {
		record, found, err := ix.Get(rowsAnnex(b, row))
		if err != nil || !found { // it was refused before Format4
			return err
		}
		for i := range some {
			if record.Fields&(1<<i) == 0 {
				some[i] = request.Answer{}
			}
		}
		row += len(some)
	}
	return nil
}

// OutpostAnnex is the annex that holds a batch's key in the outpost's scope, apart from the openings' keys.
const OutpostAnnex = 1
