package audit

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
)

// Receipt is a payment that its home outpost acknowledged. Zero fields are not known.
type Receipt struct {
	ID       entry.ID
	From, To entry.Account
	Amount   entry.Amount

	change            *entry.Amount // to the account whose statement has it
	stamp, acceptedAt time.Time
	releaseAt         time.Time
	memo              *string
	guarded           bool // the memo is a CSV cell, which may have gained apostrophes
}

// changed is the account whose statement has the receipt, if it says.
func (r *Receipt) changed() entry.Account {
	switch {
	case r.change == nil:
		return 0
	case *r.change < 0:
		return r.From
	}
	return r.To
}

// differs says how an entry is unlike the receipt, or is "".
func (r *Receipt) differs(n *network.Network, e entry.Entry) string {
	var found []string
	compare := func(field string, known bool, has, receipt string) {
		if known && has != receipt {
			found = append(found, fmt.Sprintf("its %s is %q, and not %q", field, has, receipt))
		}
	}
	exact := func(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
	compare("kind", true, e.Kind.String(), entry.Payment.String())
	compare("payer", !r.From.None(), n.FormatAccount(e.From), n.FormatAccount(r.From))
	compare("payee", !r.To.None(), n.FormatAccount(e.To), n.FormatAccount(r.To))
	compare("amount", r.Amount != 0, words.Amount(e.Amount), words.Amount(r.Amount))
	compare("stamp", !r.stamp.IsZero(), exact(entry.Time(e.Stamp).UTC()), exact(r.stamp))
	compare("time of acceptance", !r.acceptedAt.IsZero(), exact(e.AcceptedAt.UTC()), exact(r.acceptedAt))
	compare("release time", !r.releaseAt.IsZero(), exact(e.ReleaseAt().UTC()), exact(r.releaseAt))
	if r.change != nil {
		moved := e.Amount
		if e.From == e.To {
			moved = 0
		}
		compare("change", true, words.Amount(moved), strings.TrimPrefix(words.Amount(*r.change), "-"))
	}
	if r.memo != nil {
		compare("memo", !r.guarded || unguarded(e.Memo) != unguarded(*r.memo), e.Memo, *r.memo)
	}
	return strings.Join(found, "; ")
}

var formulaGuard = regexp.MustCompile(`'+([-=+@＝＋－＠\t\r\n])`)

// unguarded drops what a text may gain or lose as a CSV cell: an apostrophe that keeps it from being a formula, and the \r of a line's end.
func unguarded(text string) string {
	return strings.ReplaceAll(formulaGuard.ReplaceAllString(text, "$1"), "\r", "")
}

// copies is all the receipts of one payment. They count as one, and each is compared.
type copies struct {
	ID  entry.ID
	all []*Receipt
}

// byPayment groups receipts by their ids, in the order in which those first appear.
func byPayment(receipts []Receipt) (groups []copies) {
	places := make(map[entry.ID]int, len(receipts))
	for i := range receipts {
		r := &receipts[i]
		place, seen := places[r.ID]
		if !seen {
			place = len(groups)
			places[r.ID], groups = place, append(groups, copies{ID: r.ID})
		}
		groups[place].all = append(groups[place].all, r)
	}
	return groups
}

// differs says how an entry is unlike the first copy that it doesn't match, or is "".
func (c copies) differs(n *network.Network, e entry.Entry) string {
	for _, r := range c.all {
		if how := r.differs(n, e); how != "" {
			return how
		}
	}
	return ""
}
