package sheet

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"iter"
	"path"
	"sync"

	"github.com/xuri/excelize/v2"
)

type worksheetRow struct {
	record
	hidden bool
}

// worksheetRows gives every row from the first, with its cells as they are shown or as they are stored.
func worksheetRows(book *excelize.File, name string, stored bool) iter.Seq[worksheetRow] {
	return func(yield func(worksheetRow) bool) {
		var r worksheetRow
		rows, err := book.Rows(name)
		for err == nil && rows.Next() {
			r.row++
			r.hidden = rows.GetRowOpts().Hidden
			if r.cells, err = rows.Columns(excelize.Options{RawCellValue: stored}); err == nil && !yield(r) {
				return
			}
		}
		if err == nil {
			err = rows.Error()
		}
		if err != nil {
			yield(worksheetRow{record: record{row: r.row, err: fmt.Errorf("the workbook is damaged: %w", err)}})
		}
	}
}

// checkWorksheets looks for broken XML, which the library takes for the end of a worksheet's rows.
func checkWorksheets(book *excelize.File) (damage error) {
	book.Pkg.Range(func(key, value any) bool {
		name, _ := key.(string)
		if content, ok := value.([]byte); ok && path.Base(path.Dir(name)) == "worksheets" && path.Ext(name) == ".xml" {
			decoder := xml.NewDecoder(bytes.NewReader(content))
			decoder.CharsetReader = book.CharsetReader
			var root struct{}
			damage = decoder.Decode(&root)
		}
		return damage == nil
	})
	if damage != nil {
		return fmt.Errorf("the workbook is damaged: %w", damage)
	}
	return nil
}

// readAhead reads rows on another core. Next gives an empty row once they have run out.
func readAhead(rows iter.Seq[worksheetRow]) (next func() worksheetRow, stop func()) {
	queue, done := make(chan worksheetRow, 1024), make(chan struct{})
	var reading sync.WaitGroup
	reading.Go(func() {
		defer close(queue)
		for r := range rows {
			select {
			case queue <- r:
			case <-done:
				return
			}
		}
	})
	return func() worksheetRow { return <-queue }, func() {
		close(done)
		reading.Wait()
	}
}
