package sheet

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"meridian.example/meridian/internal/ledger"
)

// keyPrefix keeps a spreadsheet from taking a key for a number, a date or a formula.
const keyPrefix = "key:"

// KeyCell gives the cell of the column original_key that has a row paid under exactly that key.
func KeyCell(key string) string { return keyPrefix + url.PathEscape(key) }

// Maker says what made an original key. Its values begin the cells of keys that runs made.
type Maker string

// The makers. Only the runs of gateways and operators share their references.
const (
	AnyClient  Maker = ""
	StaffRun   Maker = "run"
	PrivateRun Maker = "row"
)

// MaxAttempt is the last attempt at a row that a cell can name.
const MaxAttempt = 1<<20 - 1

// IsRunKey reports whether a key has the shape of those that runs make.
func IsRunKey(key string) bool {
	id, err := uuid.Parse(key)
	return err == nil && id.String() == key
}

// RunKeyCell is KeyCell for the key of an attempt at a run's row. The cell leads to the row's other keys.
func RunKeyCell(by Maker, key string, attempt uint32) string {
	return fmt.Sprintf("%s:%d:%s", by, attempt, key)
}

// maskMark comes before a cell's mask. An escaped key has no slash.
const maskMark = "/mask/"

// WithMask adds a row's Mask to its key's cell.
func WithMask(cell string, mask uint64) string {
	if mask == 0 {
		return cell
	}
	return fmt.Sprintf("%s%s%016x", cell, maskMark, mask)
}

func isKeyCell(cell string) bool {
	return strings.HasPrefix(cell, keyPrefix) || cell != "" && new(Payment).readKey(cell) == nil
}

// readKey undoes KeyCell, RunKeyCell and WithMask. An empty cell gives no key.
func (p *Payment) readKey(cell string) error {
	if cell == "" {
		return nil
	}
	if rest, digits, masked := strings.Cut(cell, maskMark); masked {
		if p.Mask, _ = strconv.ParseUint(digits, 16, 64); WithMask(rest, p.Mask) != cell {
			return fmt.Errorf("the original_key %q is not as `backup compare` wrote it", cell)
		}
		cell = rest
	}
	if by, rest, _ := strings.Cut(cell, ":"); Maker(by) == StaffRun || Maker(by) == PrivateRun {
		number, key, _ := strings.Cut(rest, ":")
		attempt, err := strconv.ParseUint(number, 10, 32)
		if err != nil || attempt > MaxAttempt || !IsRunKey(key) {
			return fmt.Errorf("the original_key %q is not as `backup compare` wrote it", cell)
		}
		p.OriginalKey, p.OriginalAttempt, p.KeyMaker = key, uint32(attempt), Maker(by)
		return nil
	}
	escaped, marked := strings.CutPrefix(cell, keyPrefix)
	if key, err := url.PathUnescape(escaped); marked && err == nil && ledger.ValidKey(key) {
		p.OriginalKey = key
		return nil
	}
	return fmt.Errorf("the original_key %q is not %s and then a payment's key, with %%20 for a space and %%25 for %%", cell, keyPrefix)
}

// memoPrefix marks a memo that is escaped like a key.
const memoPrefix = "memo:"

// plainMemo matches the memos that neither a spreadsheet nor a sheet's reader changes, or takes for anything but text.
var plainMemo = regexp.MustCompile(`^(\pL\pL+( \pL+)*)?$`)

// MemoCell gives the memo's cell in a row that has an original_key, or a reference with LostPrefix. A key repeats a request only with the very same memo.
func MemoCell(memo string) string {
	if plainMemo.MatchString(memo) {
		return memo
	}
	return memoPrefix + url.QueryEscape(memo)
}

// originalMemo undoes MemoCell.
func originalMemo(cell string) (string, error) {
	escaped, marked := strings.CutPrefix(cell, memoPrefix)
	if !marked {
		return cell, nil
	}
	memo, err := url.QueryUnescape(escaped)
	if err != nil {
		return "", fmt.Errorf("the memo %q is not as `backup compare` wrote it: %w", cell, err)
	}
	return memo, nil
}

// LostPrefix begins the reference of a payment that a restore lost. It keeps an id such as mars-10 from reading as a date.
const LostPrefix = "lost-"

// keylessMemo undoes MemoCell in a lost payment's row. A cell that MemoCell can't have written is the clerk's own text.
func keylessMemo(reference, cell string) string {
	if strings.HasPrefix(reference, LostPrefix) {
		if memo, err := originalMemo(cell); err == nil && MemoCell(memo) == cell {
			return memo
		}
	}
	return cell
}

// checkKeys finds a payer's key that two rows have, and rows without keys among rows with them.
// The ledger keeps the references of a batch only if all its keys are the run's own.
func checkKeys(payments []Payment, problems *Problems) {
	rowOf := map[Payment]int{}
	keyed := slices.ContainsFunc(payments, func(p Payment) bool { return p.OriginalKey != "" })
	for _, p := range payments {
		if p.OriginalKey == "" {
			if keyed {
				problems.Add(p.Row, errors.New("it has no original_key, unlike other rows; put its key back, or pay it from a sheet of its own if it is a new payment"))
			}
			continue
		}
		key := Payment{From: p.From, OriginalKey: p.OriginalKey}
		if first, seen := rowOf[key]; seen {
			problems.Add(p.Row, fmt.Errorf("its payer and original_key are also in row %d, and a key pays once; delete one of the rows", first))
		} else {
			rowOf[key] = p.Row
		}
	}
}
