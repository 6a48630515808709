package sim

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
)

// cells is a row of an export or an entry of an answer, by the names of its fields.
type cells map[string]string

// line has every field that any read may give for an entry. Its row is nil if it stands for a balance.
type line struct {
	row *ledger.Row
	cells
}

// jsonFields must be in JSON unless they are empty.
var jsonFields = []string{"id", "stamp", "accepted_at", "kind", "from", "to", "amount_minor", "memo", "release_at", "date_in_doubt", "refund_of", "hold", "held_minor", "expires_at"}

func timeText[T entry.Time | entry.Stamp](t T) string {
	return entry.Time(t).UTC().Format(time.RFC3339Nano)
}

// setAmount gives a sum both in minor units and with decimals.
func (r cells) setAmount(name string, a entry.Amount) {
	minor, sign := int64(a), ""
	if r[name+"_minor"] = fmt.Sprint(minor); minor < 0 {
		minor, sign = -minor, "-"
	}
	r[name] = fmt.Sprintf("%s%d.%02d", sign, minor/100, minor%100)
}

// setBalance leaves out a negative one, which only a late credit can give.
func (r cells) setBalance(name string, a entry.Amount) {
	if a >= 0 {
		r.setAmount(name, a)
	}
}

func (s *served) line(r *ledger.Row) line {
	m, n, terms := s.model, s.node.Network(), r.Extras.Fields()
	l := cells{
		"id": n.FormatID(r.ID()), "outpost": n.Name(r.Outpost), "number": fmt.Sprint(uint64(r.Number)), "kind": r.Kind.String(), "state": s.wantedState(r).String(),
		"stamp": timeText(r.Stamp), "accepted_at": timeText(r.AcceptedAt), "from": s.name(r.From), "to": s.name(r.To), "memo": r.Memo, "extra": r.Extras.String(),
	}
	if l.setAmount("amount", r.Amount); m.isFinal(r) {
		before, _ := slices.BinarySearchFunc(m.rows, r, byStamp)
		l["position"] = fmt.Sprint(before + 1)
	}
	if r.Dated() {
		l["release_at"] = timeText(r.ReleaseAt())
	}
	if m.unreleased(r) {
		l["unreleased"] = "true"
	}
	if r.DateInDoubt(entry.TimeOf(n.Genesis)) {
		l["date_in_doubt"] = "true"
	}
	switch {
	case r.Kind == entry.Limit && r.Memo != entry.NoLimit:
		l.setAmount("per_day", terms.Sum)
	case terms.Until != 0 && r.Kind != entry.Release:
		l.setAmount("held", terms.Sum)
		if l["expires_at"] = timeText(terms.Until); r.Kind != entry.Hold {
			l["hold"] = n.FormatID(terms.Other)
		}
	case r.Kind == entry.Payment && terms.Other != entry.ID{}:
		l["refund_of"] = n.FormatID(terms.Other)
	}
	return line{r, l}
}

// accountLines is an account's entries, oldest first, with their balances.
func (s *served) accountLines(id entry.Account, before, within *readModel) (lines []line) {
	balance := before.sum(id)
	for _, r := range within.of(id).rows {
		l := s.line(r)
		balance += r.Change(id)
		l.setAmount("change", r.Change(id))
		l.setBalance("balance", balance)
		lines = append(lines, l)
	}
	return lines
}

// sameLines compares every field that a read has given, and those that it must give. Keys are in no history.
func (s *served) sameLines(read string, got []cells, want []line, required ...string) {
	for i, l := range want[:min(len(got), len(want))] {
		for _, field := range required {
			got[i][field] += ""
		}
		for field, text := range got[i] {
			t, err := time.Parse(time.RFC3339Nano, text)
			if err == nil {
				text = timeText(entry.TimeOf(t))
			}
			ok := text == l.cells[field] || field == "key" || field == "memo" && text == "'"+l.cells[field]
			if r := l.row; field == "spendable_by" && text != "" {
				ok = r.To.Home() == s.model.home && s.wantedState(r) >= ledger.StateSpendable && !s.model.unreleased(r) && entry.TimeOf(t) >= max(r.AcceptedAt, r.ReleaseAt())
			}
			if !ok {
				s.Require(false, "%s at %v has the wrong %s in %v, where the model has %v", read, s.at, field, got[i], l.cells)
			}
		}
		if l.row != nil {
			shown := *l.row
			shown.State, shown.Unreleased = s.wantedState(l.row), s.model.unreleased(l.row)
			s.seen[s.model.stateOf(&shown)]++
		}
	}
	s.Require(len(got) == len(want), "%s at %v has %d lines, and the model %d", read, s.at, len(got), len(want))
	s.seen[read] += len(got)
}

func (s *served) number(text string) int64 {
	return rig.Must(strconv.ParseInt(cmp.Or(text, "0"), 10, 64))(s.t)
}

func (s *served) readJSON(lines []byte) (records []cells) {
	d := json.NewDecoder(bytes.NewReader(lines))
	for d.UseNumber(); d.More(); {
		var fields map[string]any
		err := d.Decode(&fields)
		s.Require(err == nil, "JSON from %v: %v", s.at, err)
		r := cells{}
		for name, value := range fields {
			r[name] = fmt.Sprint(value)
		}
		records = append(records, r)
	}
	return records
}

func (s *served) readCSV(text string) (records []cells) {
	rows := rig.Must(csv.NewReader(strings.NewReader(text)).ReadAll())(s.t)
	for _, row := range rows[1:] {
		r := cells{}
		for i, name := range rows[0] {
			r[name] = row[i]
		}
		records = append(records, r)
	}
	return records
}
