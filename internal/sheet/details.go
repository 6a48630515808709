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
	if shortened.MatchString(id) {
		return fmt.Errorf("end_to_end_id %q looks like a number that a spreadsheet has shortened, which the payee could not match; format the column as text, and enter it again", id)
	}
	var badID, badText error
	d.EndToEndID, badID = p.readText(id)
	d.Remittance, badText = p.readText(remittance)
	p.Details = d.OrNil()
	return cmp.Or(badID, badText, p.Details.Check())
}

// readText undoes MemoCell, in the rows that may have been written with it.
func (p *Payment) readText(cell string) (string, error) {
	if p.OriginalKey != "" {
		return originalMemo(cell)
	}
	return keylessMemo(p.Reference, cell), nil
}
