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
	"strconv"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab/check"
)

// Receipt is a payment that its home outpost acknowledged.
type Receipt struct {
	ID entry.ID
	check.Receipt
}

// receiptText is a receipt as a file has it. Only the id is required.
type receiptText struct {
	ID      string      `json:"id"`
	Outcome string      `json:"outcome"`
	From    string      `json:"from"`
	To      string      `json:"to"`
	Amount  json.Number `json:"amount_minor"`
	Memo    string      `json:"memo"`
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
func ReadReceipts(source io.Reader, n *network.Network) ([]Receipt, error) {
	buffered := bufio.NewReader(words.NewTextReader(source))
	next, what := csvReceipts(buffered), "row"
	if start, _ := buffered.Peek(64); bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) {
		decoder := json.NewDecoder(buffered)
		next, what = func(t *receiptText) error { return decoder.Decode(t) }, "object"
	}
	var receipts []Receipt
	for count := 1; ; count++ {
		var text receiptText
		err := next(&text)
		if errors.Is(err, io.EOF) {
			return receipts, nil
		}
		if err == nil && text.paid() {
			var r Receipt
			r, err = text.parse(n)
			receipts = append(receipts, r)
		}
		if err != nil {
			return nil, fmt.Errorf("receipt %s %d: %w", what, count, err)
		}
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
		// Memos are left out, because exports change those that a spreadsheet would take for a formula.
		*t = receiptText{ID: cell("id"), Outcome: cell("outcome"), Kind: cell("kind"), From: cell("from"), To: cell("to"), Amount: json.Number(cell("amount_minor"))}
		return nil
	}
}

func (t *receiptText) parse(n *network.Network) (r Receipt, err error) {
	r.Memo = t.Memo
	r.ID, err = n.ParseID(t.ID)
	r.Number = r.ID.Number
	if err == nil && t.From != "" {
		r.From, err = n.ParseAccount(t.From)
	}
	if err == nil && t.To != "" {
		r.To, err = n.ParseAccount(t.To)
	}
	if err == nil && t.Amount != "" {
		amount, bad := strconv.ParseInt(string(t.Amount), 10, 64)
		if r.Amount = entry.Amount(amount); bad != nil || amount <= 0 {
			err = fmt.Errorf("%q is not a whole number of minor units above zero", t.Amount)
		}
	}
	return r, err
}
