// Package trace reads and writes the CSV files that `bench replay` runs. Files
// are streamed, so they may be larger than memory.
package trace

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// table is one file of a trace. The last of its columns may be left out if optionalLast.
type table struct {
	file         string
	columns      []string
	optionalLast bool
}

var (
	accountsTable = table{"accounts.csv", []string{"account", "opening_balance"}, false}
	paymentsTable = table{"payments.csv", []string{"at_ms", "key", "from", "to", "amount", "memo"}, true}
	faultsTable   = table{"faults.csv", []string{"at_ms", "action", "target", "value"}, true}
)

// Payment is a row of payments.csv. A retry repeats a row at a later time.
type Payment struct {
	At     time.Duration // mission time from the start
	Key    string
	From   entry.Account
	To     string // as written, since it is for the outpost to judge
	Amount entry.Amount
	Memo   string
}

// Fault is a row of faults.csv.
type Fault struct {
	At                    time.Duration
	Action, Target, Value string
}

// Openings yields the accounts of the trace in dir.
func Openings(dir string, n *network.Network) iter.Seq2[network.Opening, error] {
	return read(dir, accountsTable, func(row []string) (o network.Opening, err error) {
		if o.Account, err = n.ParseAccount(row[0]); err == nil {
			o.Balance, err = parseAmount(row[1])
		}
		return o, err
	})
}

// Payments yields its payments, in the order of the file.
func Payments(dir string, n *network.Network) iter.Seq2[Payment, error] {
	return read(dir, paymentsTable, func(row []string) (Payment, error) {
		at, badTime := parseTime(row[0])
		from, badPayer := n.ParseAccount(row[2])
		amount, badAmount := parseAmount(row[4])
		return Payment{at, row[1], from, row[3], amount, row[5]}, errors.Join(badTime, badPayer, badAmount)
	})
}

// Faults yields its faults, and nothing if it has no such file.
func Faults(dir string) iter.Seq2[Fault, error] {
	if _, err := os.Stat(filepath.Join(dir, faultsTable.file)); errors.Is(err, os.ErrNotExist) {
		return func(func(Fault, error) bool) {}
	}
	return read(dir, faultsTable, func(row []string) (Fault, error) {
		at, err := parseTime(row[0])
		return Fault{at, row[1], row[2], row[3]}, err
	})
}

// read yields a table's rows. An error is the last thing that it yields.
func read[T any](dir string, t table, parse func(row []string) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		path := filepath.Join(dir, t.file)
		err := t.scan(path, func(row []string) (bool, error) {
			value, err := parse(row)
			return err == nil && yield(value, nil), err
		})
		if err != nil {
			yield(*new(T), fmt.Errorf("%s: %w", path, err))
		}
	}
}

func (t table) scan(path string, visit func(row []string) (more bool, err error)) error {
	file, err := os.Open(path)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer file.Close()
	rows := csv.NewReader(bufio.NewReaderSize(words.NewTextReader(file), 1<<16))
	rows.FieldsPerRecord, rows.ReuseRecord = -1, true
	for first, more := true, true; more; first = false {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		line, _ := rows.FieldPos(0)
		short := t.optionalLast && len(row) == len(t.columns)-1
		switch {
		case first:
			if !slices.Equal(row, t.columns) && (!short || !slices.Equal(row, t.columns[:len(row)])) {
				err = fmt.Errorf("the first row must be %s", strings.Join(t.columns, ","))
			}
		case short:
			more, err = visit(append(row, ""))
		case len(row) == len(t.columns):
			more, err = visit(row)
		default:
			err = fmt.Errorf("it has %d columns, not %d", len(row), len(t.columns))
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	return nil
}

func parseTime(text string) (time.Duration, error) {
	const latest = 1e12
	ms, err := strconv.ParseFloat(text, 64)
	if err != nil || !(ms >= 0 && ms <= latest) {
		return 0, fmt.Errorf("%q is not a time in milliseconds from the start", text)
	}
	return time.Duration(ms * float64(time.Millisecond)), nil
}

func parseAmount(text string) (entry.Amount, error) {
	amount, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a whole number of minor units", text)
	}
	return entry.Amount(amount), nil
}

// write makes a table's file, which must not exist yet.
func (t table) write(dir string, rows iter.Seq[[]string]) (err error) {
	file, err := os.OpenFile(filepath.Join(dir, t.file), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	w := csv.NewWriter(file)
	if err := w.Write(t.columns); err != nil {
		return err
	}
	for row := range rows {
		if err := w.Write(row); err != nil {
			return err
		}
	}
	w.Flush()
	return w.Error()
}
