package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
)

// point is a flag for a position or a time. Its bound is nil if it was not
// given, and a time in it is compared with stamps.
type point struct{ bound *api.Bound }

func (p *point) UnmarshalText(text []byte) error {
	if position, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		p.bound = api.AtPosition(position)
		return nil
	}
	t, err := words.ParseTime(string(text))
	if err != nil {
		return fmt.Errorf("%w, or give a position", err)
	}
	p.bound = api.AtTime(t)
	return nil
}

// AfterApply is kong's hook. A number of four digits or more may have been meant as a year or a date,
// such as 2027 or 20270301, so the command says how it was read.
func (p *point) AfterApply(k *kong.Kong, at *kong.Path) error {
	if position := p.bound.GetPosition(); position >= 1000 {
		fmt.Fprintf(k.Stderr, "--%s %d is a position in the history. A date is written like 2027-03-01.\n", at.Flag.Name, position)
	}
	return nil
}

func (p point) isPosition() bool { return p.bound != nil && p.bound.GetTime() == nil }

func (p point) exactTime() string { return p.bound.GetTime().AsTime().Format(time.RFC3339Nano) }

type periodFlags struct {
	Since point `placeholder:"POSITION|TIME" help:"Start at this position or time. A time is UTC unless it has an offset."`
	Until point `placeholder:"POSITION|TIME" help:"End with this position, or just before this time. A date means its first moment."`
}

func (f *periodFlags) check() error {
	since, until := f.Since.bound, f.Until.bound
	switch {
	case until == nil:
	case until.GetTime() == nil && until.GetPosition() == 0:
		return usagef("--until needs a time, or a position from 1")
	case until.GetTime() == nil && since.GetPosition() > until.GetPosition(),
		until.GetTime() != nil && since.GetTime() != nil && !since.GetTime().AsTime().Before(until.GetTime().AsTime()):
		return usagef("the period is empty: --until must come after --since (a date means its first moment, so for one day give the next as --until)")
	}
	return nil
}

type byFlag struct {
	By string `enum:"accepted,stamp" default:"accepted" placeholder:"accepted|stamp" help:"Compare times with when entries were accepted (the default), or with their stamps, which a lead or a planned conjunction makes later."`
}

// bound gives a point as --by means it.
func (f byFlag) bound(p point) *api.Bound {
	if t := p.bound.GetTime(); t != nil && f.By == "accepted" {
		return api.AtAcceptance(t.AsTime())
	}
	return p.bound
}

// coverageReport says in JSON whether an answer by time may be incomplete.
type coverageReport struct {
	Complete       *bool       `json:"complete,omitempty"`
	Awaited        []string    `json:"awaited,omitempty"`
	CompleteBefore time.Time   `json:"complete_before,omitzero"`
	DatesInDoubt   []doubtSpan `json:"dates_in_doubt,omitempty"`
	// verb says what kind of time that is.
	verb string
}

// doubtSpan is an api.DoubtSpan.
type doubtSpan struct {
	Outpost string    `json:"outpost"`
	From    time.Time `json:"from"`
	Until   time.Time `json:"until,omitzero"`
}

func (f byFlag) coverageReport(c *api.Coverage) coverageReport {
	if c == nil {
		return coverageReport{}
	}
	verb := "accepted"
	if f.By == "stamp" {
		verb = "stamped"
	}
	return coverageReport{&c.Complete, c.Awaited, optionalTime(c.CompleteBefore), doubtSpans(c.DatesInDoubt), verb}
}

func doubtSpans(spans []*api.DoubtSpan) (doubts []doubtSpan) {
	for _, d := range spans {
		doubts = append(doubts, doubtSpan{d.Outpost, optionalTime(d.From), optionalTime(d.Until)})
	}
	return doubts
}

// caveat is a sentence on what the outpost that was asked may lack, and one on each span of doubt. It is "" if there is neither.
func (r coverageReport) caveat(at string) string {
	var text strings.Builder
	if r.Complete != nil && !*r.Complete {
		fmt.Fprintf(&text, "This may be incomplete: %s has everything %s before %s, and later entries may still come from %s.\n",
			at, r.verb, words.Time(r.CompleteBefore), strings.Join(r.Awaited, ", "))
	}
	for _, d := range r.DatesInDoubt {
		if d.Until.IsZero() {
			fmt.Fprintf(&text, "Dates are in doubt: %s has had no clock that it can trust since %s, so its entries from then on may be much later than their dates.\n",
				d.Outpost, words.Time(d.From))
		} else {
			fmt.Fprintf(&text, "Dates are in doubt: %s had no clock that it could trust from %s, and its entries that are marked date_in_doubt may be as late as %s.\n",
				d.Outpost, words.Time(d.From), words.Time(d.Until))
		}
	}
	return text.String()
}
