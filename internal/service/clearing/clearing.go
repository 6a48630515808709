// Package clearing carries out a message between banks, which is a pacs.008 of payments or a pacs.004 of returns.
//
// It makes only the API's own calls, under keys that follow from the message. So a replica and the command line
// run the same code, and a message can be sent again by either way, with any token that may act on its accounts.
//
// A bank answers a rejection with a new id. So a transaction is rejected only if the ledger has recorded something under
// its id that keeps it from ever being made. A mistake fails the whole message, and whatever else is not made is pending.
package clearing

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica/status"
)

// Calls is the part of the API that messages need.
type Calls interface {
	PayBatch(context.Context, *api.PayBatchRequest) (*api.PayBatchResponse, error)
	ReturnPayment(context.Context, *api.ReturnPaymentRequest) (*api.Answer, error)
	GetPayment(context.Context, *api.GetPaymentRequest) (*api.GetPaymentResponse, error)
	FindReference(context.Context, *api.FindReferenceRequest) (*api.FoundReferences, error)
	LookUpKeys(context.Context, *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error)
}

// Message has been read, and has no mistake.
type Message struct {
	iso20022.Header
	Transactions []iso20022.Transaction
	// PayersHome is that of all of a pacs.008's payers.
	PayersHome string
}

// Returns reports whether the message is a pacs.004.
func (m *Message) Returns() bool { return m.Transactions[0].Return != nil }

// mostMistakes are listed, so that one in every transaction doesn't flood a screen.
const mostMistakes = 20

// ErrTooMany is the error of a message that has more transactions than its reader takes.
var ErrTooMany = errors.New("the message has too many transactions")

// Read checks a whole message, of up to so many transactions. Its error lists the mistakes by their lines.
func Read(source io.Reader, n *network.Network, most int) (*Message, error) {
	m, seen, mistakes := new(Message), map[string]int{}, []string(nil)
	taken, found := 0, 0
	m.Header = iso20022.ReadInterbank(source, func(t iso20022.Transaction) error {
		if taken++; taken > most {
			return nil
		}
		m.Transactions = append(m.Transactions, t)
		id := identity(&t)
		known := id
		if id == "" {
			known = termsOf(&t)
		}
		switch seen[known]++; {
		case seen[known] == 1:
			return m.check(&t, n)
		case id == "":
			return errors.New("an earlier one returns the same amount of the same payment; if they are two returns, give this one an RtrId")
		}
		return fmt.Errorf("an earlier one has the same id, %q", id)
	}, func(line int, err error) {
		if found++; found <= mostMistakes {
			mistakes = append(mistakes, fmt.Sprintf("line %d: %v", line, err))
		}
	})
	switch {
	case taken > most:
		return nil, ErrTooMany
	case found > mostMistakes:
		mistakes = append(mistakes, fmt.Sprintf("and %d more", found-mostMistakes))
	case found == 0:
		return m, nil
	}
	return nil, errors.New(strings.Join(mistakes, "\n"))
}

func (m *Message) check(t *iso20022.Transaction, n *network.Network) error {
	if t.Currency != n.Currency.Code() {
		return fmt.Errorf("it is %w", n.Currency.Refuse(t.Currency))
	}
	if _, err := n.ParseAccount(t.To); err != nil && t.To != "" {
		return fmt.Errorf("its payment's payee: %w", err)
	}
	payer, err := n.ParseAccount(t.From)
	if err != nil && t.From != "" {
		return fmt.Errorf("its payment's payer: %w", err)
	}
	if t.Return != nil {
		return checkNaming(t, n)
	}
	if home := n.Name(payer.Home()); m.PayersHome == "" {
		m.PayersHome = home
	} else if home != m.PayersHome {
		return fmt.Errorf("its payer is at %s, and an earlier one is at %s; each outpost needs a message of its own", home, m.PayersHome)
	}
	return nil
}

// checkNaming finds what is wrong with the way in which a return names its payment.
func checkNaming(t *iso20022.Transaction, n *network.Network) error {
	if id := t.Return.ClearingReference; id != "" {
		if _, err := n.ParseID(id); err != nil {
			return fmt.Errorf("OrgnlClrSysRef: %w", err)
		}
	} else if t.UETR == "" && t.ForPayee() == "" {
		return errors.New("nothing names the payment that it returns; give that payment's id as OrgnlClrSysRef, or its OrgnlUETR or OrgnlEndToEndId")
	}
	return nil
}

// termsOf tells the returns that have no id apart. No id has its first byte.
func termsOf(t *iso20022.Transaction) string {
	return fmt.Sprintf("\x00%d %d %q", t.Amount, t.Return.Paid, []string{t.Return.ClearingReference, t.UETR, t.EndToEndID, t.From, t.To, t.Remittance})
}

func homeOf(account string) string {
	home, _, _ := strings.Cut(account, ":")
	return home
}

// identity is what its sender knows a transaction by. A return may have none.
func identity(t *iso20022.Transaction) string {
	if id := t.OwnID(); id != "" || t.Return != nil {
		return id
	}
	return strings.ToLower(t.UETR)
}

// keyOf can never change, or a message that is sent again after an upgrade would be paid twice.
func keyOf(kind, id string) string {
	if key := kind + " " + id; ledger.ValidKey(key) {
		return key
	}
	return fmt.Sprintf("%s#%.24x", kind, sha256.Sum256([]byte(id)))
}

// Outpost carries out messages at one outpost.
type Outpost struct {
	Calls
	Name string
	// Now is the time by its clock.
	Now time.Time
	// Explain gives the reason and the words of a failed call.
	Explain        func(error) (reason, message string)
	AllowDuplicate bool
	// Status has its alarms.
	Status *api.Status

	// made has the keys of the returns with no RtrId that the message has had so far.
	made map[string]bool
	// begun says that some of the message's payments have been answered, so that it needs a report.
	begun bool
}

// earliestZone is how long before UTC a date begins somewhere.
const earliestZone = 14 * time.Hour

// Check fails if a message is not for this outpost, or not for today. That is no rejection, since it says nothing of earlier attempts.
func (o *Outpost) Check(m *Message) error {
	if !m.Returns() && m.PayersHome != o.Name {
		return fmt.Errorf("its payers' home is %s; send it there", m.PayersHome)
	}
	if i := slices.IndexFunc(m.Transactions, func(t iso20022.Transaction) bool { return t.Return != nil && t.To != "" && homeOf(t.To) != o.Name }); i >= 0 {
		return fmt.Errorf("payment %d: it returns a credit of %s, and this is %s; each outpost needs a message of its own", i+1, m.Transactions[i].To, o.Name)
	}
	if i := slices.IndexFunc(m.Transactions, func(t iso20022.Transaction) bool { return t.Date.After(o.Now.Add(earliestZone)) }); i >= 0 {
		return fmt.Errorf("payment %d: its settlement date, %s, is still ahead; send the message then", i+1, m.Transactions[i].Date.Format(time.DateOnly))
	}
	return CheckCurrency(o.Status, o.Name)
}

// CheckCurrency fails while an outpost knows of another that counts in a different currency. No file that names one can then be right for both.
func CheckCurrency(s *api.Status, outpost string) error {
	for _, o := range s.GetOutposts() {
		if o.Name == outpost && slices.ContainsFunc(o.Alarms, func(a *api.OutpostStatus_Alarm) bool { return a.Kind == string(status.AlarmCurrency) }) {
			return fmt.Errorf("it names a currency, and %s has heard that the outposts differ in theirs; send it again once an operator has ended the alarm %q", outpost, status.AlarmCurrency)
		}
	}
	return nil
}

// Settle carries out a message in order. With an error, the report has the transactions that were answered before it.
func (o *Outpost) Settle(ctx context.Context, m *Message) (*iso20022.Report, error) {
	report := &iso20022.Report{Of: m.Header, Created: o.Now}
	settle, atOnce := o.pay, api.MaxBatch
	if m.Returns() {
		settle, atOnce, o.made = o.giveBack, 1, map[string]bool{}
	}
	for some := range slices.Chunk(m.Transactions, atOnce) {
		answers, err := settle(ctx, some)
		for i, a := range answers {
			if a.Reason == api.ReasonPayerChanged {
				a.Message = "its id and UETR came before with another DbtrAcct, so nothing was done; that copy may have been paid, so look it up before you use a new id"
			}
			report.Statuses = append(report.Statuses, iso20022.Status{Original: some[i].Original, Status: statusOf(a), Answer: a})
		}
		if err != nil {
			return report, err
		}
	}
	return report, nil
}

func statusOf(a *api.Answer) string {
	switch {
	case a.Outcome == api.OutcomeAccepted:
		return iso20022.Settled
	case a.Outcome == api.OutcomeRefused, a.Reason == api.ReasonKeyReused, a.Reason == api.ReasonPayerChanged:
		return iso20022.Rejected
	}
	return iso20022.Pending
}

// A row has at most 1.7 KB of texts, so a full batch of the longest would be too large for a call.
const largestBatchBytes = api.MaxBatchBytes / 2

func (o *Outpost) pay(ctx context.Context, some []iso20022.Transaction) (answers []*api.Answer, _ error) {
	for len(answers) < len(some) {
		batch := new(api.PayBatchRequest)
		for i, size := len(answers), 0; i < len(some) && size < largestBatchBytes; i++ {
			t := &some[i]
			p := &api.Payment{
				Key: keyOf(request.OrderKind, identity(t)), From: t.From, To: t.To, AmountMinor: int64(t.Amount), PayeeName: t.PayeeName,
				Uetr: t.UETR, EndToEndId: t.ForPayee(), Remittance: t.Remittance, AllowDuplicate: o.AllowDuplicate,
			}
			batch.Payments, size = append(batch.Payments, p), size+p.SizeVT()
		}
		response, err := o.PayBatch(ctx, batch)
		if err == nil {
			answers, o.begun = append(answers, response.Answers...), true
		} else if reason, message := o.Explain(err); reason == api.ReasonForbidden && o.begun { // the token may pay none of this batch's rows
			answers = append(answers, slices.Repeat([]*api.Answer{invalid(reason, "%s", message)}, len(batch.Payments))...)
		} else {
			return answers, err
		}
	}
	return answers, nil
}

// Describe gives a report as the API has it.
func Describe(r *iso20022.Report) (*api.MessageReport, error) {
	var document strings.Builder
	err := r.Write(&document)
	out := &api.MessageReport{Document: document.String(), Status: r.Status(), Transactions: make([]*api.MessageReport_Transaction, len(r.Statuses))}
	for i, s := range r.Statuses {
		out.Transactions[i] = &api.MessageReport_Transaction{Status: s.Status, Code: s.Code(), Answer: s.Answer}
	}
	return out, err
}
