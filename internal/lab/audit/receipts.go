package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// Receipts is what a file of receipts has.
type Receipts struct {
	Payments []Receipt
	// LeftOut counts the rows that are not of accepted payments.
	LeftOut int
}

// receiptText is a receipt as a file has it. Only the id is required.
type receiptText struct {
	ID         string      `json:"id"`
	Outcome    string      `json:"outcome"`
	From       string      `json:"from"`
	To         string      `json:"to"`
	Amount     json.Number `json:"amount_minor"`
	Change     json.Number `json:"change_minor"`
	Memo       *string     `json:"memo"`
	Stamp      string      `json:"stamp"`
	AcceptedAt string      `json:"accepted_at"`
	// These fields identify the output of other commands, and that of a command that failed.
	Kind    string `json:"kind"`
	Account string `json:"account"`
	Error   string `json:"error"`
}

// paid reports whether t is of a payment that was accepted.
func (t *receiptText) paid() bool {
	payment := entry.Payment.String()
	switch {
	case t.Error != "" && t.ID == "":
		return false
	case t.Account != "" && t.ID != "" && t.From == "" && t.To == "": // an operator's work on one account
		return false
	}
	return cmp.Or(t.Outcome, api.OutcomeAccepted) == api.OutcomeAccepted && cmp.Or(t.Kind, payment) == payment
}

// ReadReceipts reads JSON objects, as `pay --json` prints them, or CSV with a
// header row. What is not an accepted payment is left out.
func ReadReceipts(source io.Reader, n *network.Network) (all Receipts, _ error) {
	buffered := bufio.NewReader(words.NewTextReader(source))
	next, what := csvReceipts(buffered), "row"
	start, _ := buffered.Peek(64)
	isCSV := !bytes.HasPrefix(bytes.TrimSpace(start), []byte("{"))
	if !isCSV {
		decoder := json.NewDecoder(buffered)
		next, what = func(t *receiptText) error { return decoder.Decode(t) }, "object"
	}
	var holder entry.Account // whose statement a CSV file is
	for count := 1; ; count++ {
		var text receiptText
		err := next(&text)
		if errors.Is(err, io.EOF) {
			return all, nil
		}
		if err == nil && !text.paid() {
			all.LeftOut++
			continue
		}
		r := Receipt{guarded: isCSV}
		if err == nil {
			err = text.parse(n, &r)
		}
		if changed := r.changed(); err == nil && isCSV && !changed.None() {
			if holder = cmp.Or(holder, changed); changed != holder {
				err = fmt.Errorf("its change is that of %s, and those before it are of %s; give one account's statement at a time", n.FormatAccount(changed), n.FormatAccount(holder))
			}
		}
		if err != nil {
			return Receipts{}, fmt.Errorf("receipt %s %d: %w", what, count, err)
		}
		all.Payments = append(all.Payments, r)
	}
}

func csvReceipts(source io.Reader) func(*receiptText) error {
	rows := csv.NewReader(source)
	var header []string
	return func(t *receiptText) (err error) {
		if header == nil {
			if header, err = rows.Read(); err != nil {
				return err
			}
			if !slices.Contains(header, "id") {
				return errors.New(`the header row has no column "id"; columns must have commas between them`)
			}
		}
		row, err := rows.Read()
		if err != nil {
			return err
		}
		cell := func(name string) string {
			if i := slices.Index(header, name); i >= 0 {
				return row[i]
			}
			return ""
		}
		*t = receiptText{
			ID: cell("id"), Outcome: cell("outcome"), Kind: cell("kind"), From: cell("from"), To: cell("to"),
			Amount: json.Number(cell("amount_minor")), Stamp: cell("stamp"), AcceptedAt: cell("accepted_at"),
		}
		if slices.Contains(header, "memo") {
			t.Memo = new(cell("memo"))
		}
		if change := cell("change"); change != "" {
			size, debit := strings.CutPrefix(change, "-")
			minor, err := words.ParseAmount(size)
			if debit {
				minor = -minor
			}
			t.Change = json.Number(fmt.Sprint(int64(minor)))
			return err
		}
		return nil
	}
}

func (t *receiptText) parse(n *network.Network, r *Receipt) (err error) {
	r.memo = t.Memo
	r.ID, err = n.ParseID(t.ID)
	if err == nil && t.From != "" {
		r.From, err = n.ParseAccount(t.From)
	}
	if err == nil && t.To != "" {
		r.To, err = n.ParseAccount(t.To)
	}
	if err == nil && t.Amount != "" {
		amount, bad := t.Amount.Int64()
		if r.Amount = entry.Amount(amount); bad != nil || amount <= 0 {
			err = fmt.Errorf("%q is not a whole number of minor units above zero", t.Amount)
		}
	}
	if err == nil && t.Change != "" {
		change, bad := t.Change.Int64()
		if r.change = new(entry.Amount(change)); bad != nil {
			err = fmt.Errorf("%q is not a whole number of minor units", t.Change)
		}
	}
	if err == nil && t.Stamp != "" {
		r.stamp, err = words.ParseTime(t.Stamp)
	}
	if err == nil && t.AcceptedAt != "" {
		r.acceptedAt, err = words.ParseTime(t.AcceptedAt)
	}
	return err
}
