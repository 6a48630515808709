package xlsx

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"

	"github.com/xuri/excelize/v2"
)

// Row is one row of a worksheet. It is valid until the next.
type Row struct {
	Number int
	Text   []string // of each cell up to the last that has any, as it is shown
	Cells  []Cell   // of the columns that were asked for
	// Aside is the text of a merged cell that begins to the right of those columns, and covers the row.
	Aside string
}

// Texts gives every row from the first, with only its text.
func (w Worksheet) Texts() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		var r Row
		rows, err := w.book.file.Rows(w.alias)
		for err == nil && rows.Next() {
			r.Number++
			if r.Text, err = rows.Columns(); err == nil && !yield(r, nil) {
				return
			}
		}
		if err == nil {
			err = rows.Error()
		}
		if err != nil {
			yield(r, damaged(err))
		}
	}
}

func damaged(cause error) error { return fmt.Errorf("the workbook is damaged: %w", cause) }

// Rows gives every row from the first, with a Cell for each of some columns. They count from 0, and -1 is none.
// An error ends the rows.
func (w Worksheet) Rows(columns []int) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		e, body, err := w.newExaminer(columns)
		if err != nil {
			yield(Row{}, damaged(err))
			return
		}
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		queue := make(chan storedRow, 1024)
		go func() {
			defer close(queue)
			err = readStored(ctx, w.book.decoder(body), queue)
		}()
		var last Row
		for r, bad := range w.Texts() {
			stored, ok := <-queue
			if !ok {
				break
			}
			if last = r; bad == nil {
				bad = e.noteSpills(&stored)
				r.Cells = e.examine(&stored, r.Text)
				r.Aside = e.aside()
			}
			if !yield(r, bad) || bad != nil {
				return
			}
		}
		// The library takes broken XML for the end of the rows.
		if _, more := <-queue; more {
			yield(last, damaged(errors.New("its rows are out of order")))
		} else if err != nil {
			yield(last, damaged(err))
		}
	}
}

var rowsStart = regexp.MustCompile(`<((?:[\w.-]+:)?sheetData)\s*>`)

// split reads what comes before and after a worksheet's rows, and gives the rows' XML.
func (w Worksheet) split(f *frame) (body []byte, _ error) {
	content := w.book.part(w.part)
	tag := rowsStart.FindSubmatchIndex(content)
	if tag == nil {
		return nil, errors.New("its worksheet has no rows")
	}
	start := tag[1]
	end := max(start, bytes.LastIndex(content, append([]byte("</"), content[tag[2]:tag[3]]...)))
	return content[start:end], w.book.decoder(slices.Concat(content[:start], content[end:])).Decode(f)
}

type storedRow struct {
	Number int          `xml:"r,attr"`
	Height *float64     `xml:"ht,attr"` // in points
	Hidden bool         `xml:"hidden,attr"`
	Style  int          `xml:"s,attr"`
	Cells  []storedCell `xml:"c"`
}

type storedCell struct {
	Name    string    `xml:"r,attr"`
	Type    string    `xml:"t,attr"`
	Style   int       `xml:"s,attr"`
	Formula *formula  `xml:"f"`
	Value   *string   `xml:"v"`
	Inline  *richText `xml:"is"`

	column int // from 1
}

// readStored sends every row from the first, the empty ones too.
func readStored(ctx context.Context, d *xml.Decoder, queue chan<- storedRow) error {
	for sent := 0; ; {
		var r storedRow
		if err := d.Decode(&r); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		r.Number = cmp.Or(r.Number, sent+1)
		ordered, before := r.Number > sent, 0
		for i := range r.Cells {
			c, row := &r.Cells[i], r.Number
			if c.column = before + 1; c.Name != "" {
				c.column, row, _ = excelize.CellNameToCoordinates(c.Name) // a bad name gives -1
			}
			ordered, before = ordered && c.column > before && row == r.Number, c.column
		}
		if !ordered {
			return fmt.Errorf("row %d or its cells are out of order", r.Number)
		}
		for ; sent < r.Number; sent++ {
			next := storedRow{Number: sent + 1}
			if next.Number == r.Number {
				next = r
			}
			select {
			case queue <- next:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}
