package clearing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/iso20022"
)

// credited is an outpost that has some credits, and keeps their returns under their keys as the ledger does.
type credited struct {
	Calls
	credits       []*api.Entry
	awaited, lost []string
	// unseen are in the payee's statement, which has no end if endless, and in no search.
	unseen  []*api.Entry
	endless bool
	// arriving get their details just before the first statement.
	arriving []*api.Entry
	returns  map[string]*api.Entry
	named    map[string]string
}

func newCredited(ids ...string) *credited {
	c := &credited{returns: map[string]*api.Entry{}, named: map[string]string{}}
	for _, id := range ids {
		c.credits = append(c.credits, &api.Entry{
			Id: id, Kind: "payment", From: "mars:1", To: "mars:2", AmountMinor: 90_00, EndToEndId: "inv-2001", Uetr: "0b3d5f0e-6f43-4c1e-9d57-2a7c8e41b9a6",
		})
	}
	return c
}

func (c *credited) FindReference(context.Context, *api.FindReferenceRequest) (*api.FoundReferences, error) {
	return &api.FoundReferences{Entries: c.credits, DetailsAwaited: c.awaited, DetailsLost: c.lost}, nil
}

func (c *credited) GetStatement(_ context.Context, in *api.GetStatementRequest) (*api.Statement, error) {
	if c.credits, c.arriving = append(c.credits, c.arriving...), nil; c.endless {
		return &api.Statement{Entries: slices.Repeat(c.credits[:1], int(in.Limit)), NextPage: "more"}, nil
	} else if in.Page == "" {
		return &api.Statement{Entries: c.credits, NextPage: "last"}, nil
	}
	return &api.Statement{Entries: c.unseen}, nil
}

func (c *credited) GetPayment(_ context.Context, in *api.GetPaymentRequest) (*api.GetPaymentResponse, error) {
	if i := slices.IndexFunc(c.credits, func(e *api.Entry) bool { return e.Id == in.Id }); i >= 0 {
		return &api.GetPaymentResponse{Entry: c.credits[i]}, nil
	}
	return nil, errors.New(api.ReasonRemade)
}

func (c *credited) LookUpKeys(_ context.Context, in *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	out := new(api.LookUpKeysResponse)
	for _, k := range in.Keys {
		out.Results = append(out.Results, &api.LookUpKeysResponse_Result{Entry: c.returns[k.Key]})
	}
	return out, nil
}

func (c *credited) ReturnPayment(_ context.Context, in *api.ReturnPaymentRequest) (*api.Answer, error) {
	if c.returns[in.Key] == nil {
		c.named[in.Key] = in.Id
		c.returns[in.Key] = &api.Entry{Id: fmt.Sprint("mars-10", len(c.returns)), To: "mars:1", AmountMinor: in.GetAmountMinor(), RefundOf: in.Id, ReturnReason: in.Reason}
	} else if c.named[in.Key] != in.Id {
		return nil, errors.New(api.ReasonKeyReused)
	}
	return &api.Answer{Outcome: api.OutcomeAccepted, Id: c.returns[in.Key].Id}, nil
}

// want sends the example with some edits, and compares the status with the return's id or the reason.
func (c *credited) want(t *testing.T, want string, edits ...string) {
	t.Helper()
	m, err := example(t, "pacs004.xml", edits...)
	if err != nil {
		t.Fatal(err)
	}
	report, err := (&Outpost{Calls: c, Name: "mars", Explain: func(err error) (string, string) { return fmt.Sprint(err), "" }}).Settle(t.Context(), m)
	if err != nil {
		t.Fatal(err)
	} else if s := report.Statuses[0]; s.Status+" "+s.Answer.Id+s.Answer.Reason != want {
		t.Errorf("with the edits %q it got %s, %v, and want %s", edits, s.Status, s.Answer, want)
	}
}

var withoutID = []string{"<RtrId>rt-1</RtrId>", ""}

func naming(id string) []string {
	return []string{"</OrgnlUETR>", "</OrgnlUETR><OrgnlClrSysRef>" + id + "</OrgnlClrSysRef>"}
}

func TestAReturnIsMadeOnceThoughItsPaymentIsRemade(t *testing.T) {
	for _, edits := range [][]string{nil, withoutID} {
		for _, returnRemade := range []bool{false, true} {
			c := newCredited("mars-7")
			c.want(t, "ACSC mars-100", edits...)
			c.credits[0].Id = "mars-7.7f3a9c01d2e4"
			for _, back := range c.returns {
				if returnRemade {
					back.RefundOf = c.credits[0].Id
				}
			}
			c.want(t, "ACSC mars-100", edits...)
		}
	}
}

func TestAReturnWithNoIDIsMadeOnceForEachPayment(t *testing.T) {
	byID := slices.Concat(withoutID, naming("mars-7"))
	for _, ways := range [][2][]string{{withoutID, byID}, {byID, withoutID}} {
		c := newCredited("mars-7")
		c.want(t, "ACSC mars-100", ways[0]...)
		c.want(t, "ACSC mars-100", ways[1]...)
		c.credits = newCredited("mars-8", "mars-7").credits
		c.want(t, "ACSC mars-100", withoutID...)
		c.want(t, "ACSC mars-101", slices.Concat(withoutID, naming("mars-8"))...)
	}
}

func TestAReturnIsNotSettledByAnothersUnderItsID(t *testing.T) {
	c := newCredited("mars-7", "mars-8", "mars-9")
	c.want(t, "ACSC mars-100", naming("mars-7")...)
	c.want(t, "RJCT key_reused", naming("mars-8")...)
}

func TestAReturnWaitsForReferencesThatAreOnTheirWay(t *testing.T) {
	c := newCredited()
	c.want(t, "RJCT not_found")
	c.awaited = []string{"earth"}
	c.want(t, "PDNG match_in_doubt")
	c.awaited, c.lost = nil, c.awaited
	c.want(t, "PDNG match_in_doubt")
}

func TestAReturnIsNotMadeOfACreditThatMayHaveAnUnseenTwin(t *testing.T) {
	account := func(side, id string) string {
		return "<" + side + "><Id><Othr><Id>" + id + "</Id></Othr></Id></" + side + ">"
	}
	giving := func(accounts string) []string {
		return []string{"</TxInf>", "<OrgnlTxRef>" + accounts + "</OrgnlTxRef></TxInf>"}
	}
	payee, payer := account("CdtrAcct", "mars:2"), account("DbtrAcct", "mars:1")
	twin := func(details string) []*api.Entry {
		return []*api.Entry{{Id: "earth-3", Kind: "payment", From: "earth:1", To: "mars:2", AmountMinor: 90_00, Details: details}}
	}
	const made, doubted = "ACSC mars-100", "PDNG match_in_doubt"
	earth := []string{"earth"}
	for name, c := range map[string]struct {
		credited
		edits []string
		want  string
	}{
		"a twin's details are lost":         {credited{lost: earth, unseen: twin(api.DetailsLost)}, giving(payee), doubted},
		"they are on their way":             {credited{awaited: earth, unseen: twin(api.DetailsPending)}, nil, doubted},
		"it may have paid another account":  {credited{lost: earth}, nil, doubted},
		"the payee has too many entries":    {credited{lost: earth, endless: true}, giving(payee), doubted},
		"the payee has no such credit":      {credited{lost: earth, unseen: twin("")}, giving(payee), made},
		"others' details are on their way":  {credited{awaited: earth}, nil, made},
		"the payer's outpost has lost none": {credited{lost: earth, unseen: twin(api.DetailsLost)}, giving(payer), made},
		"the return names another payer":    {credited{lost: []string{"earth", "mars"}, unseen: twin(api.DetailsLost)}, giving(payer + payee), made},
		"the return gives the payment's id": {credited{lost: earth, unseen: twin(api.DetailsLost)}, naming("mars-7"), made},
	} {
		t.Run(name, func(t *testing.T) {
			outpost := newCredited("mars-7")
			outpost.awaited, outpost.lost, outpost.unseen, outpost.endless = c.awaited, c.lost, c.unseen, c.endless
			outpost.want(t, c.want, c.edits...)
		})
	}
}

// The bank may have read the details of another payee's credit, which the restore of its own outpost has made pending again.
func TestAReturnNeedsItsPayeeWhileARestoredOutpostAwaitsDetails(t *testing.T) {
	giving := func(accounts string) []string {
		return []string{"</TxInf>", "<OrgnlTxRef><DbtrAcct><Id><Othr><Id>earth:1</Id></Othr></Id></DbtrAcct>" + accounts + "</OrgnlTxRef></TxInf>"}
	}
	restored := func(awaited ...string) *credited {
		c := newCredited("earth-3")
		c.credits[0].From, c.awaited, c.lost = "earth:1", awaited, []string{"mars"}
		return c
	}
	restored("earth").want(t, "PDNG match_in_doubt", giving("")...)
	restored("earth").want(t, "ACSC mars-100", giving("<CdtrAcct><Id><Othr><Id>mars:2</Id></Othr></Id></CdtrAcct>")...)
	restored().want(t, "ACSC mars-100", giving("")...)
}

func TestAReturnSeesATwinWhoseDetailsArriveMeanwhile(t *testing.T) {
	c := newCredited("mars-7")
	c.awaited, c.arriving = []string{"earth"}, newCredited("earth-3").credits
	c.want(t, "RJCT ambiguous")
}

// failing pays one batch, and refuses the next.
type failing struct {
	Calls
	paid int
}

func (f *failing) PayBatch(_ context.Context, batch *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	if f.paid > 0 {
		return nil, errors.New(api.ReasonForbidden)
	}
	f.paid = len(batch.Payments)
	return &api.PayBatchResponse{Answers: slices.Repeat([]*api.Answer{{Outcome: api.OutcomeAccepted}}, f.paid)}, nil
}

// Callers take an error with an empty report to mean that nothing was paid.
func TestAFailedMessageReportsWhatItHasPaid(t *testing.T) {
	long := iso20022.Transaction{Text: strings.Repeat("𝄞", 140), PayeeName: strings.Repeat("𝄞", 140)}
	outpost := new(failing)
	report, err := (&Outpost{Calls: outpost}).Settle(t.Context(), &Message{Transactions: slices.Repeat([]iso20022.Transaction{long}, api.MaxBatch)})
	if err == nil || len(report.Statuses) != outpost.paid {
		t.Errorf("%d were paid, and it reports %d with the error %v", outpost.paid, len(report.Statuses), err)
	}
}
