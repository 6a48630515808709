package export

import (
	"strconv"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/books"
)

// LineHeader is the header of the CSV that AppendLine writes.
const LineHeader = "account,name,kind,change,balance" + entryColumns

const entryColumns = ",id,state,accepted_at,from,to,memo,key" + lastColumns

// afterBalance is the empty cells that end a line which has only a balance.
var afterBalance = strings.Repeat(",", strings.Count(entryColumns, ",")) + "\n"

// AppendLine appends a line of one of many statements as CSV. r is the line's entry, if it has one.
func (e *Encoder) AppendLine(b []byte, line *books.Line, r *Row) []byte {
	b = e.AppendText(append(append(b, line.Account.Account...), ','), line.Account.Name)
	if line.Entry == nil {
		kind := ",opening_balance,,"
		if line.Closing {
			kind = ",closing_balance,,"
		}
		return append(words.AppendAmount(append(b, kind...), line.Balance), afterBalance...)
	}
	b = append(append(append(b, ','), line.Entry.Kind...), ',')
	b = append(words.AppendAmount(b, line.Change), ',')
	if balance := line.KnownBalance(); balance != nil {
		b = words.AppendAmount(b, *balance)
	}
	b = append(append(append(append(b, ','), line.Entry.Id...), ','), line.Entry.State...)
	b = e.acceptances.append(append(b, ','), r.AcceptedAt)
	b = append(append(append(append(b, ','), line.Entry.From...), ','), line.Entry.To...)
	b = e.AppendText(append(e.AppendText(append(b, ','), r.Memo), ','), r.Key)
	return append(e.appendLastCells(b, r, true), '\n')
}

// AppendText appends people's text as a cell of the encoder's CSV.
func (e *Encoder) AppendText(b []byte, text string) []byte {
	if text == "" {
		return b
	} else if e.Format == ScreenCSV {
		text = words.Printable(text)
	}
	return AppendCell(b, text)
}

// AppendObject appends a row of JSON that has some names, each followed by its text.
func (e *Encoder) AppendObject(b []byte, fields ...string) []byte {
	if e.Format == JSONList {
		b = append(b, ',')
	}
	for lead := byte('{'); len(fields) > 1; lead, fields = ',', fields[2:] {
		b = appendString(append(append(append(b, lead, '"'), fields[0]...), '"', ':'), fields[1])
	}
	if b = append(b, '}'); e.Format == JSONLines {
		b = append(b, '\n')
	}
	return b
}

// bookColumns names the columns that Balances and Keys add.
func (e *Encoder) bookColumns() (columns string) {
	if e.Balances && e.Account.None() {
		columns = ",from_balance,to_balance"
	} else if e.Balances {
		columns = ",balance"
	}
	if e.Keys {
		columns += ",key"
	}
	return columns
}

func (e *Encoder) appendBookCells(b []byte, r *Row) []byte {
	add := func(balance *entry.Amount) {
		if b = append(b, ','); balance != nil {
			b = words.AppendAmount(b, *balance)
		}
	}
	if e.Balances && e.Account.None() {
		add(r.FromBalance)
		add(r.ToBalance)
	} else if e.Balances {
		add(r.Balance)
	}
	if e.Keys {
		b = e.AppendText(append(b, ','), r.Key)
	}
	return b
}

func appendBookFields(b []byte, r *Row) []byte {
	add := func(lead string, balance *entry.Amount) {
		if balance != nil {
			b = append(strconv.AppendInt(append(b, lead...), int64(*balance), 10), '"')
		}
	}
	add(`,"balance_minor":"`, r.Balance)
	add(`,"from_balance_minor":"`, r.FromBalance)
	add(`,"to_balance_minor":"`, r.ToBalance)
	if r.Key != "" {
		b = appendString(append(b, `,"key":`...), r.Key)
	}
	return b
}
