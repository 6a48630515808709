package sheet

import "iter"

// readAhead reads records on a goroutine of its own, so that splitting a large sheet and checking its rows take a processor each.
func readAhead(records iter.Seq[record]) iter.Seq[record] {
	const batchRows, batches = 512, 4
	type batch struct {
		records []record
		cells   []string
	}
	return func(yield func(record) bool) {
		empty, filled := make(chan *batch, batches), make(chan *batch, batches)
		for range batches - 1 {
			empty <- new(batch)
		}
		go func() {
			defer close(filled)
			b := new(batch)
			for r := range records {
				b.cells = append(b.cells, r.cells...)
				r.cells = b.cells[len(b.cells)-len(r.cells) : len(b.cells) : len(b.cells)]
				if b.records = append(b.records, r); len(b.records) == batchRows {
					filled <- b
					if b = <-empty; b == nil {
						return
					}
				}
			}
			filled <- b
		}()
		defer func() {
			for close(empty); <-filled != nil; {
				continue
			}
		}()
		for b := range filled {
			for _, r := range b.records {
				if !yield(r) {
					return
				}
			}
			b.records, b.cells = b.records[:0], b.cells[:0]
			empty <- b
		}
	}
}
