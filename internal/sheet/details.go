package sheet

import (
	"cmp"
	"fmt"
	"strings"

	"meridian.example/meridian/internal/base/entry"
)

// Text is what tells a payment from others of the same accounts and amount: its memo, or else its remittance text.
// The previous release paid a pain.001 file's RmtInf as the memo, so such a row has the same text in both.
func (p *Payment) Text() string {
	if p.Memo != "" || p.Details == nil {
		return p.Memo
	}
	return p.Details.Remittance
}

// MayLackText reports whether the row is from a list of given-up entries, and has no text. Its sender may have given remittance text.
func (p *Payment) MayLackText() bool {
	return p.OriginalKey == "" && p.Text() == "" && strings.HasPrefix(p.Reference, LostPrefix)
}

// readDetails takes the cells of the columns uetr, end_to_end_id and remittance. The row has its reference and its key by then.
func (p *Payment) readDetails(uetr, id, remittance string) (err error) {
	if uetr == "" && id == "" && remittance == "" {
		return nil
	}
	var d entry.Details
	if d.UETR, err = entry.ParseUETR(uetr); err != nil {
		return fmt.Errorf("uetr is %.40q, but %w", uetr, err)
	}
	for i, cell := range [...]string{id, remittance} {
		if shortened.MatchString(cell) {
			return fmt.Errorf("%s %q looks like a number that a spreadsheet has shortened, which the payee could not match; format the column as text, and enter it again", textDetails[i], cell)
		}
	}
	var badID, badText error
	d.EndToEndID, badID = p.readText(id)
	d.Remittance, badText = p.readText(remittance)
	if bareID, bareText := unmarked(id), unmarked(remittance); bareID != id || bareText != remittance {
		p.Marked = new(d)
		if bareID != id {
			d.EndToEndID = bareID
		}
		if bareText != remittance {
			d.Remittance = bareText
		}
	}
	p.Details = d.OrNil()
	return cmp.Or(badID, badText, p.Details.Check())
}

// textDetails are the columns whose cells the payee gets as they are.
var textDetails = [...]string{"end_to_end_id", "remittance"}

// cutDetails watches those columns for numbers that have lost their last digits.
type cutDetails [len(textDetails)]struct {
	rows  Problems
	zeros int
	whole bool
}

// leastZeros end a true number, or several, about once in a thousand times. Unlike a reference, the payee's number can't be changed to get past the check.
const leastZeros = 3

func (c *cutDetails) note(row int, cells []string) {
	for i, cell := range cells {
		if column := &c[i]; !column.whole {
			switch lost := lostDigits(strings.TrimLeft(cell, "0")); {
			case lost == "":
			case strings.Trim(lost, "0") != "":
				column.whole = true
			default:
				column.zeros += len(lost)
				column.rows.Add(row, fmt.Errorf("%s %q looks like a number that a spreadsheet has cut to %d digits, which the payee could not match; "+
					"format the column as text, and enter it again. If it is right, put an apostrophe before it", textDetails[i], cell, keptDigits))
			}
		}
	}
}

func (c *cutDetails) report(problems *Problems) {
	for _, column := range c {
		if problems.Count == 0 && !column.whole && column.zeros >= leastZeros {
			*problems = column.rows
		}
	}
}

// unmarked drops the apostrophe that marks a long number as text.
func unmarked(cell string) string {
	if number, marked := strings.CutPrefix(cell, "'"); marked && lostDigits(number) != "" {
		return number
	}
	return cell
}

// readText undoes MemoCell, in the rows that may have been written with it.
func (p *Payment) readText(cell string) (string, error) {
	if p.OriginalKey != "" {
		return originalMemo(cell)
	}
	return keylessMemo(p.Reference, cell), nil
}
