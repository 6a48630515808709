package service_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
)

// wish is a payment or a return that a customer wants made once. Its name goes into the entry, so that statements show how often it was.
type wish struct {
	name string
	// of is the payment that a return gives back.
	of *wish
	// id is its TxId or RtrId, and entry is what the bank has been told that it was made as.
	id, entry string
	payer     int
	payee     int
	amount    int
	reference string
	uetr      string
	// A return names its payment by the id or else by the references, with or without the accounts.
	byID, withAccounts bool
	// slip is the kind of mistake that its copies may have.
	slip int
}

// renew gives the wish a new id.
func (w *wish) renew() { w.id = cmp.Or(w.id, w.name) + "+" }

// A sentCopy is a transaction as one message had it.
type sentCopy struct {
	*wish
	id, xml string
}

// clearingHouse has two banks with three accounts each. Their messages are delivered late, out of order and more than once.
type clearingHouse struct {
	*testing.T
	*rand.Rand
	operator *client.Client
	// banks are by account.
	banks  map[int]*client.Client
	wishes []*wish
	sent   [][]sentCopy
	// rejected has the ids that got RJCT with no AM05, and seen has the statuses and reasons.
	rejected map[string]bool
	seen     *sync.Map
}

func local(number int) string { return fmt.Sprint("earth-1:", number) }

func TestBanksThatFollowTheReportsPayAndReturnEverythingOnce(t *testing.T) {
	t.Parallel()
	var seen sync.Map
	t.Cleanup(func() {
		for _, outcome := range []string{"RJCT frozen", "RJCT key_reused", "RJCT payer_changed", "PDNG forbidden", "PDNG not_found", "PDNG match_in_doubt", "PDNG needs_return_id"} {
			if _, met := seen.Load(outcome); !met {
				t.Errorf("no transaction got %s", outcome)
			}
		}
	})
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
			h := &clearingHouse{
				T: t, Rand: rand.New(rand.NewPCG(seed, 1)), operator: n.Client(0, 0, client.Config{}),
				banks: map[int]*client.Client{}, rejected: map[string]bool{}, seen: &seen,
			}
			for _, first := range []int{1, 4} {
				b := newBank(t, n, fmt.Sprint(first, "-", first+2), ample)
				for a := first; a < first+3; a++ {
					h.banks[a] = b.Client
				}
			}
			h.freeze(1, true, "at the start")
			h.freeze(4, true, "at the start")
			for step := range 500 {
				h.step(step)
			}
			h.finish()
		})
	}
}

func (h *clearingHouse) step(step int) {
	switch dice := h.IntN(100); {
	case dice < 12 || len(h.sent) == 0:
		h.wishPayment()
	case dice < 22:
		h.wishReturn()
	case dice < 26:
		h.freeze(1+h.IntN(6), h.IntN(4) == 0, fmt.Sprint("freeze ", step))
	case dice < 55:
		h.compose(h.wishes[len(h.wishes)-1-h.IntN(min(len(h.wishes), 8))])
	case dice < 85:
		h.deliver(h.sent[len(h.sent)-1-h.IntN(min(len(h.sent), 5))], h.IntN(6) > 0)
	default:
		h.deliver(h.sent[h.IntN(len(h.sent))], false)
	}
}

func (h *clearingHouse) freeze(account int, frozen bool, key string) {
	set := h.operator.Unfreeze
	if frozen {
		set = h.operator.Freeze
	}
	rig.Must(set(rig.Context(h.T), &api.FreezeRequest{Key: key, Account: local(account)}))(h.T)
}

// wishPayment gives payments between other accounts the same references and amounts.
func (h *clearingHouse) wishPayment() {
	w := h.wish(1+h.IntN(6), 1+h.IntN(6))
	w.id, w.amount, w.reference, w.uetr = w.name, 100, fmt.Sprint("inv-", h.IntN(2)), fmt.Sprintf("0b3d5f0e-6f43-4c1e-9d57-%012d", h.IntN(2))
	for _, other := range h.wishes {
		if other != w && other.of == nil && other.payer == w.payer && other.payee == w.payee {
			w.amount++
		}
	}
	h.compose(w)
}

func (h *clearingHouse) wishReturn() {
	paid := h.wishes[h.IntN(len(h.wishes))]
	earlier := slices.DeleteFunc(slices.Clone(h.wishes), func(w *wish) bool { return w.of != paid })
	if paid.of != nil || paid.entry == "" || len(earlier) == 3 {
		return
	}
	w := h.wish(paid.payee, paid.payer)
	w.of, w.amount, w.byID, w.withAccounts = paid, 10+len(earlier), h.IntN(3) == 0, h.IntN(3) > 0
	if h.IntN(2) == 0 {
		w.id = w.name
	}
	h.compose(w)
}

func (h *clearingHouse) wish(payer, payee int) *wish {
	h.wishes = append(h.wishes, &wish{name: fmt.Sprint("wish ", len(h.wishes)), payer: payer, payee: payee, slip: h.IntN(4)})
	return h.wishes[len(h.wishes)-1]
}

// compose puts a wish in a new message, which may have another too.
func (h *clearingHouse) compose(w *wish) {
	copies := []sentCopy{h.write(w, h.IntN(3) == 0)}
	if other := h.wishes[h.IntN(len(h.wishes))]; other != w && (other.of == nil) == (w.of == nil) {
		copies = append(copies, h.write(other, false))
	}
	h.sent = append(h.sent, copies)
}

func element(name, text string) string {
	if text == "" {
		return ""
	}
	return fmt.Sprintf("<%s>%s</%[1]s>", name, text)
}

func cents(name string, amount int) string {
	return fmt.Sprintf(`<%s Ccy="XXX">%d.%02d</%[1]s>`, name, amount/100, amount%100)
}

// neighbour is the next account of the same bank.
func neighbour(account int) int { return (account-1)/3*3 + account%3 + 1 }

func (h *clearingHouse) write(w *wish, mistyped bool) sentCopy {
	slip := func(kind int, right, wrong string) string {
		if mistyped && w.slip == kind {
			return wrong
		}
		return right
	}
	p := w.of
	if p == nil {
		// A wrong account that is well-formed can only be told in a second copy.
		mistyped = mistyped && (w.slip < 2 || w.entry != "")
		ids := element("EndToEndId", slip(0, w.reference, "inv\t1")) + element("TxId", w.id) + element("UETR", w.uetr)
		return sentCopy{w, w.id, element("CdtTrfTxInf", element("PmtId", ids)+cents("IntrBkSttlmAmt", w.amount)+
			isoAccount("DbtrAcct", slip(2, local(w.payer), local(neighbour(w.payer))))+
			isoAccount("CdtrAcct", slip(1, slip(3, local(w.payee), local(neighbour(w.payee))), strings.ToUpper(local(w.payee))))+
			element("RmtInf", element("Ustrd", w.name)))}
	}
	var id, chain string
	if w.byID || h.IntN(4) == 0 {
		id = slip(0, p.entry, h.wishes[h.IntN(len(h.wishes))].entry)
	}
	if w.withAccounts || mistyped {
		chain = isoAccount("DbtrAcct", local(w.payer)) + isoAccount("CdtrAcct", local(w.payee))
	}
	var paid string
	if mistyped || h.IntN(2) == 0 {
		paid = cents("OrgnlIntrBkSttlmAmt", p.amount)
	}
	return sentCopy{w, w.id, element("TxInf", element("RtrId", w.id)+element("OrgnlEndToEndId", slip(1, slip(2, p.reference, "inv-0"), "inv\t1"))+element("OrgnlUETR", p.uetr)+
		element("OrgnlClrSysRef", id)+paid+cents("RtrdIntrBkSttlmAmt", w.amount)+element("RtrChain", chain)+
		element("RtrRsnInf", element("Rsn", element("Cd", slip(3, "AC06", "AC04")))+element("AddtlInf", w.name)))}
}

// deliver sends a message with the token of its first transaction's bank, which may not cover the second, or else with one that covers all.
func (h *clearingHouse) deliver(copies []sentCopy, byBank bool) {
	name, root, sender := "pacs.008.001.08", "FIToFICstmrCdtTrf", h.operator
	if copies[0].of != nil {
		name, root = "pacs.004.001.10", "PmtRtr"
	}
	if byBank {
		sender = h.banks[copies[0].payer]
	}
	var body string
	for _, c := range copies {
		body += c.xml
	}
	document := fmt.Sprintf(`<%s xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><GrpHdr><NbOfTxs>%d</NbOfTxs></GrpHdr>%s</%[1]s>`, root, name, len(copies), body)
	report, err := sender.SubmitMessage(rig.Context(h.T), &api.SubmitMessageRequest{Document: []byte(document)})
	if reason := client.Reason(err); err != nil && reason != api.ReasonMalformed {
		h.Fatalf("%v for %s", err, document)
	}
	for i, t := range report.GetTransactions() {
		h.seen.Store(t.Status+" "+t.Answer.Reason, true)
		h.follow(copies[i], t)
	}
}

// follow does as the manual and the report advise.
func (h *clearingHouse) follow(c sentCopy, t *api.MessageReport_Transaction) {
	w, known := c.wish, c.name+" as "+c.id
	switch reason := t.Answer.Reason; {
	case t.Status == "ACSC":
		if made := h.entriesOf(w); h.rejected[known] || len(made) != 1 || made[0].Id != t.Answer.Id {
			h.Fatalf("%s is settled as %s, with the entries %v; rejected before: %v", known, t.Answer.Id, made, h.rejected[known])
		}
		w.entry = t.Answer.Id
	case t.Status == "RJCT" && t.Code != "AM05":
		if h.rejected[known] = true; c.id == w.id {
			w.renew()
		}
	case t.Status == "RJCT", reason == "needs_return_id":
		if c.id == w.id && len(h.entriesOf(w)) == 0 {
			w.renew()
		}
	case reason == "match_in_doubt":
		w.withAccounts = true
	case reason == "ambiguous":
		w.byID = true
	}
}

// entriesOf looks in all the books for what a wish has made.
func (h *clearingHouse) entriesOf(w *wish) (made []*api.Entry) {
	for account := range 6 {
		for _, e := range rig.Must(h.operator.GetStatement(rig.Context(h.T), &api.GetStatementRequest{Account: local(account + 1), Limit: api.MaxPage}))(h.T).Entries {
			if e.From == local(account+1) && (e.RefundOf == "" && e.Remittance == w.name || e.Memo == w.name) {
				made = append(made, e)
			}
		}
	}
	return made
}

// finish has the banks go on until all is made, and then delivers every message once more.
func (h *clearingHouse) finish() {
	for account := range 6 {
		h.freeze(account+1, false, "thaw")
	}
	for _, w := range h.wishes {
		for try := 0; try < 10 && w.entry == ""; try++ {
			h.deliver([]sentCopy{h.write(w, false)}, true)
		}
	}
	for _, i := range h.Perm(len(h.sent)) {
		h.deliver(h.sent[i], false)
	}
	for _, w := range h.wishes {
		made := h.entriesOf(w)
		if len(made) != 1 || made[0].From != local(w.payer) || made[0].To != local(w.payee) || w.of != nil && made[0].RefundOf != w.of.entry {
			h.Errorf("%+v has made %v", w, made)
		}
	}
}
