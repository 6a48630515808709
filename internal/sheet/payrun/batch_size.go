package payrun

import (
	"iter"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/sheet"
)

// rowBytes is more than a row takes in a request, besides its texts: a key, two accounts, an amount, a UETR, a date and a mask.
const rowBytes = 400

// requestBytes is at least what a payment takes in a batch. With details, a full batch may be too large for a call.
func requestBytes(p *sheet.Payment) int {
	size := rowBytes + len(p.Memo) + len(p.PayeeName)
	if p.Details != nil {
		size += len(p.Details.EndToEndID) + len(p.Details.Remittance)
	}
	return size
}

func fitOneBatch(payments []sheet.Payment) bool {
	size := 0
	for i := range payments {
		size += requestBytes(&payments[i])
	}
	return size <= api.MaxBatchBytes
}

// batches cuts rows into the longest batches that a call takes.
func batches(rows []*Row) iter.Seq[[]*Row] {
	return func(yield func([]*Row) bool) {
		for len(rows) > 0 {
			n := 0
			for size := 0; n < min(len(rows), api.MaxBatch); n++ {
				if size += requestBytes(&rows[n].Payment); size > api.MaxBatchBytes && n > 0 {
					break
				}
			}
			if !yield(rows[:n:n]) {
				return
			}
			rows = rows[n:]
		}
	}
}
