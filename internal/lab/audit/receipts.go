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
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// Receipts is what a file of receipts has.
type Receipts struct {
	Payments []Receipt
	// Checkpoints are those in signed receipts of final payments.
	Checkpoints []Checkpoint
	// LeftOut counts the rows that are not of accepted payments.
	LeftOut int
}

// receiptText is a receipt as a file has it, by the names of its columns or fields. Only the id is required.
type receiptText map[string]string

var (
	// compared are the fields that a payment's receipt can't have blank. Its memo is compared too.
	compared = []string{"outcome", "kind", "from", "to", "amount_minor", "change", "change_minor", "stamp", "accepted_at"}
	// unpaid are the outcomes of the rows that are left out. A dry run's are not_sent.
	unpaid = []string{api.OutcomeRefused, api.OutcomeInvalid, api.OutcomeUnavailable, api.OutcomeUnknown, "not_sent"}
	// moneyless are the kinds that name two accounts and pay nothing.
	moneyless = []string{entry.Hold.String(), entry.Void.String(), entry.Close.String(), entry.Ask.String(), entry.Decline.String()}
	// statusOutcomes has the outcomes that go with each status of a sheet's row.
	statusOutcomes = map[string][]string{
		"new": {api.OutcomeAccepted, "not_sent"}, "replayed": {api.OutcomeAccepted}, "refused": {api.OutcomeRefused}, "unsettled": {api.OutcomeUnknown},
	}
)

// takenBack is the kind of a followed statement's row that undoes an earlier one.
const takenBack = "taken_back"

// paid reports whether t is of a payment that was accepted. A row that says both yes and no is an error, or altering one cell would take it out of the check.
func (t receiptText) paid() (bool, error) {
	payment := entry.Payment.String()
	outcome, kind := cmp.Or(t["outcome"], api.OutcomeAccepted), cmp.Or(t["kind"], payment)
	switch fitting, ofSheet := statusOutcomes[t["status"]]; {
	case t["error"] != "" && t["id"] == "":
		return false, nil
	case t["account"] != "" && t["id"] != "" && t["from"] == "" && t["to"] == "": // an operator's work on one account
		return false, nil
	case outcome != api.OutcomeAccepted && !slices.Contains(unpaid, outcome):
		return false, fmt.Errorf("%q is not an outcome", outcome)
	case ofSheet && t["outcome"] != "" && !slices.Contains(fitting, outcome):
		return false, fmt.Errorf("its status is %s, but its outcome is %s", t["status"], outcome)
	case slices.Contains(moneyless, kind) && cmp.Or(t["amount_minor"], "0") == "0" && (t["amount_minor"] != "" || t["held_minor"] != ""):
		return false, nil
	case kind != payment && kind != takenBack && t["from"] != "" && t["to"] != "":
		return false, fmt.Errorf("its kind is %q, but only a payment has two accounts", kind)
	}
	return outcome == api.OutcomeAccepted && kind == payment, nil
}

// ReadReceipts reads JSON objects, as `pay --json` prints them, CSV with a
// header row, or signed receipts. What is not an accepted payment is left out.
func ReadReceipts(source io.Reader, n *network.Network, keys KeySource) (all Receipts, _ error) {
	buffered := bufio.NewReader(words.NewTextReader(source))
	next, what := csvReceipts(buffered), "row"
	start, _ := buffered.Peek(64)
	if IsSigned(string(start)) {
		return readSigned(buffered, n, keys)
	}
	isCSV := !bytes.HasPrefix(bytes.TrimSpace(start), []byte("{"))
	if !isCSV {
		next, what = jsonReceipts(buffered), "object"
	}
	var holder entry.Account // whose statement a CSV file is
	for count := 1; ; count++ {
		text, err := next()
		if errors.Is(err, io.EOF) {
			return all, nil
		}
		paid := false
		if err == nil {
			paid, err = text.paid()
		}
		if err == nil && !paid {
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

// jsonReceipts gives each string's text, and any other value but null as it is written.
func jsonReceipts(source io.Reader) func() (receiptText, error) {
	decoder := json.NewDecoder(source)
	return func() (receiptText, error) {
		var fields map[string]json.RawMessage
		err := decoder.Decode(&fields)
		t := receiptText{}
		for name, value := range fields {
			text := string(value)
			if value[0] == '"' {
				err = cmp.Or(err, json.Unmarshal(value, &text))
			}
			if value[0] != 'n' {
				t[strings.ToLower(name)] = text
			}
		}
		return t, err
	}
}

// csvReceipts gives rows that are valid until the next. A feed that resumes writes its header again if it can't see that it is there,
// if it was cut short, or if an upgrade has added columns. The longest so far is the header from there on.
func csvReceipts(source io.Reader) func() (receiptText, error) {
	rows, t := csv.NewReader(source), receiptText{}
	rows.FieldsPerRecord = -1
	var header []string
	return func() (receiptText, error) {
		row, err := rows.Read()
		changed := false
		for ; err == nil; row, err = rows.Read() {
			if header == nil || isStartOf(header, row) && slices.Contains(row, "id") {
				header, changed = row, true
			} else if !isStartOf(row, header) {
				break
			}
		}
		if changed {
			err = cmp.Or(checkHeader(header), err)
		}
		if err != nil {
			return nil, err
		}
		if len(row) != len(header) {
			return nil, fmt.Errorf("it has %d cells, and the header row has %d", len(row), len(header))
		}
		for i, name := range header {
			t[name] = row[i]
		}
		return t, nil
	}
}

// isStartOf reports whether part is what is left of a row that was cut anywhere, or not at all.
func isStartOf(part, row []string) bool {
	last := len(part) - 1
	return part[0] != "" && last < len(row) && slices.Equal(part[:last], row[:last]) && strings.HasPrefix(row[last], part[last])
}

func checkHeader(header []string) error {
	if !slices.Contains(header, "id") {
		return errors.New(`the header row has no column "id"; columns must have commas between them`)
	}
	for i, name := range header {
		if (name == "id" || name == "memo" || slices.Contains(compared, name)) && slices.Contains(header[:i], name) {
			return fmt.Errorf("the header row has two columns %q", name)
		}
	}
	return nil
}

func (t receiptText) parse(n *network.Network, r *Receipt) (err error) {
	if memo, given := t["memo"]; given {
		r.memo = &memo
	}
	if r.ID, err = n.ParseID(t["id"]); err != nil {
		return err
	}
	if text := t["release_at"]; text != "" {
		if r.releaseAt, err = words.ParseTime(text); err != nil {
			return err
		}
	}
	// A statement has the id's parts in columns of their own.
	outpost, hasOutpost := t["outpost"]
	if number, hasNumber := t["number"]; hasOutpost && hasNumber && (outpost != n.Name(r.ID.Stream) || number != fmt.Sprint(uint64(r.ID.Number))) {
		return fmt.Errorf("its outpost %q and number %q are not those of its id, %s", outpost, number, t["id"])
	}
	for _, name := range compared {
		switch text, given := t[name]; {
		case !given:
		case text == "":
			return fmt.Errorf("its %q is blank; fill it in, or leave that column out of the file", name)
		default:
			if err := r.set(n, name, text); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Receipt) set(n *network.Network, name, text string) (err error) {
	switch name {
	case "from":
		r.From, err = n.ParseAccount(text)
	case "to":
		r.To, err = n.ParseAccount(text)
	case "amount_minor":
		amount, bad := strconv.ParseInt(text, 10, 64)
		if r.Amount = entry.Amount(amount); bad != nil || amount <= 0 {
			err = fmt.Errorf("%q is not a whole number of minor units above zero", text)
		}
	case "change_minor":
		change, bad := strconv.ParseInt(text, 10, 64)
		if r.change = new(entry.Amount(change)); bad != nil {
			err = fmt.Errorf("%q is not a whole number of minor units", text)
		}
	case "change":
		size, debit := strings.CutPrefix(text, "-")
		r.change = new(entry.Amount)
		if *r.change, err = words.ParseAmount(size); debit {
			*r.change = -*r.change
		}
	case "stamp":
		r.stamp, err = words.ParseTime(text)
	case "accepted_at":
		r.acceptedAt, err = words.ParseTime(text)
	}
	return err
}
