package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/export"
)

type paymentCommand struct {
	ID         string `arg:"" optional:"" help:"The payment's id, such as earth-1-21001, or the word cancel."`
	Payer      string `placeholder:"ACCOUNT" help:"With --key, in place of an id."`
	Key        string `type:"text" placeholder:"K" help:"The key that it was sent with."`
	At         string `placeholder:"OUTPOST" help:"Ask only this outpost."`
	Unreleased bool   `help:"Show a dated payment before its release too. Its payer and the network's folder always see it."`
	waitFlags
}

func (*paymentCommand) Help() string {
	return `A payment is accepted (saved at the payer's home), then incoming (seen at the payee's home), spendable (by the payee) and final. A dated one can be final before it is spendable. With the operator's folder, both homes are asked, and "final" means at both. With a token or --at, the state is as that one outpost sees it.

"payment cancel" makes sure that a key never pays. It exits with 0 only if the key is cancelled, with 1 if it had paid, and with 3 if that is not known.

Examples:

	meridian payment earth-1-21001
	meridian payment --payer earth-1:1 --key order-1041
	meridian payment cancel --payer earth-1:1 --key order-1042
	meridian payment earth-1-21001 --token-file shop.token --wait spendable`
}

// paymentReport is what the outposts that were asked know of a payment.
type paymentReport struct {
	Outcome       string    `json:"outcome"`
	Reason        string    `json:"reason"`
	State         string    `json:"state"`
	ID            string    `json:"id"`
	Kind          string    `json:"kind,omitempty"`
	From          string    `json:"from,omitempty"`
	To            string    `json:"to,omitempty"`
	Amount        int64     `json:"amount_minor,string"`
	Memo          string    `json:"memo"`
	AcceptedAt    time.Time `json:"accepted_at,omitzero"`
	DateInDoubt   bool      `json:"date_in_doubt,omitempty"`
	ReleaseAt     time.Time `json:"release_at,omitzero"`
	Stamp         time.Time `json:"stamp,omitzero"`
	Position      uint64    `json:"position,omitempty"`
	At            string    `json:"at"`
	Clock         time.Time `json:"clock"`
	FinalPosition uint64    `json:"final_position"`
	// PayeeSees is the state at the payee's home, if that was asked too and knows of it.
	PayeeSees            string    `json:"state_at_payee,omitempty"`
	ExpectedFinal        time.Time `json:"expected_final_at,omitzero"`
	ExpectedFinalAtPayee time.Time `json:"expected_final_at_payee,omitzero"`
	ExpectedSpendable    time.Time `json:"expected_spendable_at,omitzero"`
	FinalAtPayee         bool      `json:"final_at_payee"`
	ClearedAtPayee       bool      `json:"cleared_at_payee"`
	Silent               []string  `json:"silent,omitempty"`
	// Unreleased and SpendableBy are known only if the payee's home was asked.
	Unreleased  bool         `json:"unreleased,omitempty"`
	SpendableBy time.Time    `json:"spendable_by,omitzero"`
	Blackouts   []planReport `json:"planned_blackouts,omitempty"`
	terms
	export.Details
	// HoldState and EndedBy are known at a hold's home, and at its payee's once it has ended. Refunded is known at a payment's payee's.
	HoldState string `json:"hold_state,omitempty"`
	EndedBy   string `json:"ended_by,omitempty"`
	Refunded  int64  `json:"refunded_minor,string,omitempty"`
	// RequestState is known at the homes of a request to pay's accounts.
	RequestState string `json:"request_state,omitempty"`

	speed float64
}

// acceptedText is a time of acceptance for people. It is no wider for one that is in doubt.
func acceptedText(at time.Time, inDoubt bool) string {
	if inDoubt {
		return at.UTC().Format(time.DateOnly) + " or later"
	}
	return words.Time(at)
}

// spendableText rounds up, so that the time is still one by which the credit could be spent.
func spendableText(by time.Time) string {
	return words.Time(by.Add(time.Second - 1).Truncate(time.Second))
}

func optionalTime(t *timestamppb.Timestamp) time.Time {
	if t == nil {
		return time.Time{}
	}
	return t.AsTime()
}

func newPaymentReport(at string, speed float64, p *api.GetPaymentResponse) *paymentReport {
	e := p.GetEntry()
	return &paymentReport{
		Outcome: p.Outcome, Reason: p.Reason, State: p.State,
		ID: e.GetId(), Kind: e.GetKind(), From: e.GetFrom(), To: e.GetTo(), Amount: e.GetAmountMinor(), Memo: e.GetMemo(),
		AcceptedAt: optionalTime(e.GetAcceptedAt()), DateInDoubt: e.GetDateInDoubt(), Stamp: optionalTime(e.GetStamp()), Position: e.GetPosition(),
		ReleaseAt: optionalTime(e.GetReleaseAt()), Unreleased: e.GetUnreleased(),
		terms: termsOf(e), Details: export.DetailsOf(e), HoldState: p.HoldState, EndedBy: p.EndedBy, Refunded: p.GetRefundedMinor(), RequestState: p.RequestState,
		At: at, Clock: p.Clock.AsTime(), FinalPosition: p.FinalPosition, speed: speed, Silent: p.Silent,
		ExpectedFinal: optionalTime(p.ExpectedFinalAt), ExpectedFinalAtPayee: optionalTime(p.ExpectedFinalAtPayee), FinalAtPayee: p.FinalAtPayee,
		ExpectedSpendable: optionalTime(p.ExpectedSpendableAt), ClearedAtPayee: p.ClearedAtPayee, SpendableBy: optionalTime(e.GetSpendableBy()),
	}
}

func (c *paymentCommand) Run(ctx context.Context, env *Env) error {
	if c.ID == "cancel" {
		return c.cancel(ctx, env)
	}
	if byKey := c.Payer != "" || c.Key != ""; byKey == (c.ID != "") || byKey && (c.Payer == "" || c.Key == "") {
		return usagef("give a payment's id, or else both --payer and --key")
	}
	if err := c.check(); err != nil {
		return err
	}
	operator := !env.Remote() && env.TokenFile == "" // a till always has a token of its own
	r, err := c.await(ctx, env, c.At, &api.GetPaymentRequest{Id: c.ID, Payer: c.Payer, Key: c.Key, Unreleased: c.Unreleased || operator})
	if r == nil {
		return err
	}
	r.addBlackouts(ctx, env)
	if printErr := env.Print(r, r.write); printErr != nil {
		return printErr
	}
	if r.Outcome == api.OutcomeRefused {
		return &exitError{code: exitFailed}
	}
	return err
}

func (r *paymentReport) write(w io.Writer) {
	if r.Outcome == api.OutcomeRefused {
		fmt.Fprintf(w, "It was refused: %s. No money moved, and another try needs a new key.\n", r.Reason)
		return
	}
	fmt.Fprintf(w, "%s is %s.\n\n", r.ID, r.State)
	rows := newTable(w)
	for _, row := range [][2]string{
		{"Kind", r.Kind}, {"Amount", words.Amount(r.Amount)}, {"From", r.From}, {"To", r.To},
		{"Memo", words.Printable(r.Memo)}, {"Accepted", acceptedText(r.AcceptedAt, r.DateInDoubt)},
	} {
		if row[1] != "" {
			fmt.Fprintf(rows, "%s\t%s\n", row[0], row[1])
		}
	}
	if !r.ReleaseAt.IsZero() {
		fmt.Fprintf(rows, "Release at\t%s\n", spendableText(r.ReleaseAt))
	}
	writeDetails(rows, r.Details)
	r.writeTerms(rows)
	if r.Position > 0 {
		fmt.Fprintf(rows, "Position\t%d\n", r.Position)
	}
	switch expected := r.ExpectedSpendable; {
	case !r.SpendableBy.IsZero():
		fmt.Fprintf(rows, "Spendable\tby %s\n", spendableText(r.SpendableBy))
	case r.ClearedAtPayee:
		fmt.Fprintf(rows, "Spendable\tnow: %s has cleared it, though it is not final there\n", homeName(r.To))
	case expected.IsZero():
	case expected.Before(r.Clock):
		fmt.Fprintf(rows, "Spendable\texpected since %s; word from %s is on its way\n", words.Time(expected), homeName(r.To))
	default:
		r.writeExpected(rows, "Spendable", expected)
	}
	for _, e := range r.awaited() {
		r.writeExpected(rows, "Final at "+e.outpost, e.at)
	}
	rows.Flush()
	if len(r.Silent) > 0 && (r.State == api.StateSpendable || !r.ExpectedSpendable.IsZero()) {
		fmt.Fprintf(w, "\nTo be final it needs news from %s, which is overdue. The payee doesn't wait for that.\n", strings.Join(r.Silent, " and "))
	} else if len(r.Silent) > 0 {
		fmt.Fprintf(w, "\nIt waits for news from %s, which is overdue. The payment is safe meanwhile.\n", strings.Join(r.Silent, " and "))
	}
	r.writeBlackouts(w)
}

func (r *paymentReport) writeTerms(rows io.Writer) {
	switch {
	case r.Returned != "":
		fmt.Fprintf(rows, "Return of\t%s, for the reason %s\n", r.RefundOf, r.Returned)
	case r.RefundOf != "":
		fmt.Fprintf(rows, "Refund of\t%s\n", r.RefundOf)
	case r.Request != "":
		fmt.Fprintf(rows, "Answers\tthe request %s\n", r.Request)
	case r.Requested != 0:
		fmt.Fprintf(rows, "Asks for\t%s, until %s\n", words.Amount(r.Requested), words.Time(r.ExpiresAt))
	case r.Hold != "":
		fmt.Fprintf(rows, "Ends hold\t%s\n", r.Hold)
	case r.Held != 0:
		fmt.Fprintf(rows, "Held\t%s until %s\n", words.Amount(r.Held), words.Time(r.ExpiresAt))
	}
	switch {
	case r.RequestState != "":
		fmt.Fprintf(rows, "Request\t%s\n", strings.TrimSuffix(r.RequestState+", as "+r.EndedBy, ", as "))
	case r.EndedBy != "":
		fmt.Fprintf(rows, "Hold\t%s, as %s\n", r.HoldState, r.EndedBy)
	case r.HoldState != "":
		fmt.Fprintf(rows, "Hold\t%s\n", r.HoldState)
	case r.Kind == entry.Hold.String():
		fmt.Fprintf(rows, "Hold\tmay have ended; %s can't tell, so ask the payer's outpost\n", r.At)
	}
	if r.Refunded != 0 {
		fmt.Fprintf(rows, "Refunded\t%s\n", words.Amount(r.Refunded))
	}
}

// expectation is when a payment should be final at an outpost, or the zero time if that is not known.
type expectation struct {
	outpost string
	at      time.Time
}

// awaited lists where it is not known to be final yet: the outpost that was asked, and the payee's home.
func (r *paymentReport) awaited() (list []expectation) {
	if r.Position == 0 {
		list = append(list, expectation{r.At, r.ExpectedFinal})
	}
	if payee := homeName(r.To); r.To != "" && r.Amount != 0 && payee != r.At && !r.FinalAtPayee {
		list = append(list, expectation{payee, r.ExpectedFinalAtPayee})
	}
	return list
}

func (r *paymentReport) writeExpected(w io.Writer, label string, at time.Time) {
	if at.IsZero() {
		fmt.Fprintf(w, "%s\tnot known\n", label)
		return
	}
	left := max(at.Sub(r.Clock).Seconds(), 0)
	fmt.Fprintf(w, "%s\tabout %s, in %s", label, words.Time(at), roughSeconds(left))
	if r.speed != 1 {
		fmt.Fprintf(w, " (%s on your clock)", roughSeconds(left/r.speed))
	}
	fmt.Fprintln(w)
}
