package clearing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/knowntest"
)

// credited is an outpost that has some credits, and keeps their returns under their keys as the ledger does.
type credited struct {
	Calls
	credits []*api.Entry
	// blind is what a search says if it can't list the credits that lack their details.
	blind    []string
	returns  map[string]*api.Entry
	refusals map[string]string
	// returned is by credit, whatever its id.
	returned map[*api.Entry]int64
}

const uetr = "0b3d5f0e-6f43-4c1e-9d57-2a7c8e41b9a6"

// newCredited has credits that the example fits.
func newCredited(ids ...string) *credited {
	c := &credited{returns: map[string]*api.Entry{}, refusals: map[string]string{}, returned: map[*api.Entry]int64{}}
	for _, id := range ids {
		c.add(id)
	}
	return c
}

func (c *credited) add(id string) *api.Entry {
	e := &api.Entry{Id: id, Kind: "payment", From: "mars:1", To: "mars:2", AmountMinor: 90_00, Details: api.DetailsPresent, EndToEndId: "inv-2001", Uetr: uetr}
	c.credits = append(c.credits, e)
	return e
}

func hide(e *api.Entry, state string) { e.Details, e.EndToEndId, e.Uetr = state, "", "" }

// FindReference leaves the matching to its caller, and gives each credit a page.
func (c *credited) FindReference(_ context.Context, in *api.FindReferenceRequest) (*api.FoundReferences, error) {
	out, i := &api.FoundReferences{DetailsLost: c.blind}, len(in.Page)
	if i < len(c.credits) {
		out.Entries, out.NextPage = c.credits[i:i+1], in.Page+"."
	}
	return out, nil
}

func (c *credited) GetPayment(_ context.Context, in *api.GetPaymentRequest) (*api.GetPaymentResponse, error) {
	if i := slices.IndexFunc(c.credits, func(e *api.Entry) bool { return e.Id == in.Id }); i >= 0 {
		return &api.GetPaymentResponse{Entry: c.credits[i], RefundedMinor: new(c.returned[c.credits[i]])}, nil
	}
	return nil, errors.New(api.ReasonRemade)
}

func (c *credited) LookUpKeys(_ context.Context, in *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	k, result := in.Keys[0], new(api.LookUpKeysResponse_Result)
	if back := c.returns[k.Key]; back.GetFrom() == k.Payer {
		result.Outcome, result.Entry = api.OutcomeAccepted, back
	} else if result.Reason = c.refusals[k.Key]; result.Reason != "" {
		result.Outcome = api.OutcomeRefused
	}
	return &api.LookUpKeysResponse{Results: []*api.LookUpKeysResponse_Result{result}}, nil
}

func (c *credited) ReturnPayment(ctx context.Context, in *api.ReturnPaymentRequest) (*api.Answer, error) {
	if back := c.returns[in.Key]; back == nil {
		found, err := c.GetPayment(ctx, &api.GetPaymentRequest{Id: in.Id})
		if err != nil {
			return nil, err
		}
		paid := found.Entry
		c.returned[paid] += in.GetAmountMinor()
		c.returns[in.Key] = &api.Entry{Id: fmt.Sprint("mars-10", len(c.returns)), From: paid.To, To: paid.From, AmountMinor: in.GetAmountMinor(), RefundOf: in.Id, ReturnReason: in.Reason}
	} else if back.RefundOf != in.Id || back.ReturnReason != in.Reason {
		return nil, errors.New(api.ReasonKeyReused)
	}
	return &api.Answer{Outcome: api.OutcomeAccepted, Id: c.returns[in.Key].Id}, nil
}

func explain(err error) (reason, message string) { return fmt.Sprint(err), "" }

// send sends the example with some edits, and gives each status with the return's id or the reason.
func (c *credited) send(t *testing.T, edits ...[]string) string {
	t.Helper()
	m, err := example(t, "pacs004.xml", slices.Concat(edits...)...)
	if err != nil {
		t.Fatal(err)
	}
	report, err := (&Outpost{Calls: c, Name: "mars", Explain: explain}).Settle(t.Context(), m)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, s := range report.Statuses {
		got = append(got, s.Status+" "+s.Answer.Id+s.Answer.Reason)
	}
	return strings.Join(got, ", ")
}

func (c *credited) want(t *testing.T, want string, edits ...[]string) {
	t.Helper()
	if got := c.send(t, edits...); got != want {
		t.Errorf("with the edits %q it got %s, and want %s", edits, got, want)
	}
}

const made, doubted, notFound, needsID, reused = "ACSC mars-100", "PDNG match_in_doubt", "PDNG not_found", "PDNG needs_return_id", "RJCT key_reused"

var (
	withoutID       = []string{"<RtrId>rt-1</RtrId>", ""}
	withoutAccounts = []string{"OrgnlTxRef>", "SplmtryData>"}
	otherReason     = []string{"AC06", "AC04"}
)

func naming(id string) []string {
	return []string{"</OrgnlUETR>", "</OrgnlUETR><OrgnlClrSysRef>" + id + "</OrgnlClrSysRef>"}
}

func adding(elements string) []string { return []string{"<RtrRsnInf>", elements + "<RtrRsnInf>"} }

func account(side, id string) string {
	return "<" + side + "><Id><Othr><Id>" + id + "</Id></Othr></Id></" + side + ">"
}

// twice repeats the example's return with no RtrId. Each of the two has some text in place of </OrgnlUETR>.
func twice(first, second string) []string {
	return []string{">1<", ">2<", "</OrgnlUETR>", first, "</TxInf>", `</TxInf><TxInf><OrgnlEndToEndId>inv-2001</OrgnlEndToEndId><OrgnlUETR>` + uetr + second +
		`<RtrdIntrBkSttlmAmt Ccy="EUR">45.00</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AC06</Cd></Rsn></RtrRsnInf>` +
		"<OrgnlTxRef>" + account("DbtrAcct", "mars:1") + account("CdtrAcct", "mars:2") + "</OrgnlTxRef></TxInf>"}
}

func TestAReturnIsMadeOnceThoughItsPaymentIsRemade(t *testing.T) {
	const remade = "mars-7.7f3a9c01d2e4"
	for _, returnRemade := range []bool{false, true} {
		for _, first := range [][]string{nil, naming("mars-7")} {
			with, without := newCredited("mars-7"), newCredited("mars-7")
			with.want(t, made, first)
			without.want(t, made, first, withoutID)
			for _, c := range []*credited{with, without} {
				c.credits[0].Id = remade
				for _, back := range c.returns {
					if returnRemade {
						back.RefundOf = remade
					}
				}
			}
			for _, again := range [][]string{nil, naming(remade)} {
				with.want(t, made, again)
				without.want(t, needsID, again, withoutID)
			}
			with.want(t, made, naming("mars-7"))
		}
	}
}

func TestKnownIssueARejectedReturnWithNoIDIsMadeOnceItsPaymentIsRemade(t *testing.T) {
	c := newCredited("mars-7")
	c.refusals["pacs.004-of mars-7 4500"] = api.ReasonFrozen
	c.want(t, "RJCT frozen", withoutID)
	c.credits[0].Id = "mars-7.7f3a9c01d2e4"
	got := c.send(t, withoutID)
	knowntest.ExpectFailure(t, got == "RJCT frozen", "a copy of the rejected return got %s", got)
}

// The release of format 7 gave the example this key, if it had no RtrId.
const exampleFormerKey = "pacs.004-of#2f15c18d83becf7f79d1e79c7f442a70c05d20e367611e92"

func TestAReturnOfTheLastReleaseKeepsItsAnswer(t *testing.T) {
	c := newCredited("mars-7")
	if _, err := c.ReturnPayment(t.Context(), &api.ReturnPaymentRequest{Key: exampleFormerKey, Id: "mars-7", Reason: "AC06", AmountMinor: new(int64(45_00))}); err != nil {
		t.Fatal(err)
	}
	c.want(t, made, withoutID)
	c.want(t, made, withoutID, naming("mars-7"))
	c.want(t, needsID, withoutID, otherReason)
	c.add("mars-8")
	c.want(t, "ACSC mars-101", withoutID, naming("mars-8"))

	c = newCredited("mars-7")
	c.refusals[exampleFormerKey] = api.ReasonFrozen
	c.want(t, "RJCT frozen", withoutID)
}

func TestAReturnWithNoIDIsMadeOnceForEachPayment(t *testing.T) {
	for _, ways := range [][2][]string{{nil, naming("mars-7")}, {naming("mars-7"), nil}} {
		c := newCredited("mars-7")
		c.want(t, made, withoutID, ways[0])
		c.want(t, made, withoutID, ways[1])
		c.want(t, reused, withoutID, ways[1], otherReason)
		c.want(t, needsID, withoutID, ways[1], []string{"45.00", "5.00"})
		c.add("mars-8")
		c.want(t, "PDNG ambiguous", withoutID)
		c.want(t, "ACSC mars-101", withoutID, naming("mars-8"))
	}
	newCredited("mars-7").want(t, made+", "+needsID, withoutID, twice(naming("mars-7")[1], "</OrgnlUETR>"))
}

func TestAReturnKeepsItsAnswerWhateverASearchWouldFind(t *testing.T) {
	c := newCredited("mars-7")
	c.want(t, made)
	for i := range 300 {
		c.add(fmt.Sprint("mars-2", i))
	}
	c.want(t, made)
	c.want(t, reused, naming("mars-20"))
	c.want(t, reused, naming("mars-20"), withoutAccounts)
	c.want(t, reused, []string{"inv-2001", "inv-2002"})
	c.want(t, doubted, withoutAccounts)
	hide(c.credits[0], api.DetailsLost)
	c.want(t, made)
}

func TestAllThatAReturnSaysMustMatch(t *testing.T) {
	within := func(elements string) []string { return []string{"</OrgnlTxRef>", elements + "</OrgnlTxRef>"} }
	chain := func(from, to string) []string {
		return slices.Concat(withoutAccounts, adding("<RtrChain>"+account("DbtrAcct", from)+account("CdtrAcct", to)+"</RtrChain>"))
	}
	amount := func(name, sum string) string { return fmt.Sprintf(`<%s Ccy="EUR">%s</%[1]s>`, name, sum) }
	text := func(text string) []string { return within("<RmtInf><Ustrd>" + text + "</Ustrd></RmtInf>") }
	for _, edits := range [][2][]string{
		{chain("mars:2", "mars:1"), chain("mars:4", "mars:3")},
		{nil, {"mars:1", "mars:3"}},
		{{"inv-2001", "INV-2001"}, {"inv-2001", "inv-2002"}},
		{{"0b3d", "0B3D"}, {"0b3d", "1b3d"}},
		{adding(amount("OrgnlIntrBkSttlmAmt", "90")), adding(amount("OrgnlIntrBkSttlmAmt", "91"))},
		{within(amount("IntrBkSttlmAmt", "90")), within(amount("IntrBkSttlmAmt", "91"))},
		{within("<Amt>" + amount("InstdAmt", "90") + "</Amt>"), within("<Amt>" + amount("InstdAmt", "91") + "</Amt>")},
		{text("Rent, January"), text("Rent, February")},
		{text("Rent, January</Ustrd><Ustrd>Flat 4"), text("Rent")},
	} {
		for _, way := range [][]string{nil, naming("mars-7")} {
			c := newCredited("mars-7")
			c.credits[0].EndToEndId, c.credits[0].Remittance, c.credits[0].Memo = "inv-2001  ", "Rent, January", "Flat 4"
			c.want(t, notFound, way, edits[1])
			c.want(t, made, way, edits[0])
		}
	}
	c := newCredited("mars-7")
	hide(c.credits[0], "")
	c.want(t, notFound, naming("mars-7"))
	hide(c.credits[0], api.DetailsPending)
	c.want(t, doubted, naming("mars-7"), withoutAccounts)
	c.want(t, made, naming("mars-7"))
}

// Another payer's credit with the same reference may be on a link, where no search can see it.
func TestAReferenceNeedsBothAccounts(t *testing.T) {
	for _, reference := range [][]string{{"OrgnlUETR", "OrgnlTxId"}, {"inv-2001", "NOTPROVIDED"}} {
		c := newCredited("mars-7")
		for _, left := range [][]string{withoutAccounts, {"DbtrAcct", "Dbtr"}, {"CdtrAcct", "Cdtr"}} {
			c.want(t, doubted, reference, left)
		}
		c.want(t, made, reference)
	}
}

func TestAReturnIsNotMadeOfACreditThatMayHaveAnUnseenTwin(t *testing.T) {
	for _, state := range []string{api.DetailsPending, api.DetailsLost} {
		c := newCredited("mars-7")
		twin := c.add("mars-8")
		hide(twin, state)
		c.want(t, doubted)
		twin.AmountMinor++
		c.want(t, made, adding(`<OrgnlIntrBkSttlmAmt Ccy="EUR">90</OrgnlIntrBkSttlmAmt>`))
	}
	c := newCredited("mars-7")
	c.blind = []string{"mars"}
	c.want(t, doubted)
	c.blind = []string{"earth"}
	c.want(t, made)
}

// A refund can't go back, but a bank may mean it all the same.
func TestARefundWithTheReferenceIsATwinToo(t *testing.T) {
	c := newCredited("mars-7")
	c.add("mars-8").RefundOf = "mars-3"
	c.want(t, "PDNG ambiguous")
}

// The release of format 7 could refuse a return by its payment's id, and then make it by reference, under another key.
func TestAReturnThatTheLastReleaseMadeOutranksItsRefusal(t *testing.T) {
	c := newCredited("mars-7")
	c.refusals["pacs.004-of mars-7 4500"] = api.ReasonFrozen
	c.want(t, "RJCT frozen", withoutID)
	if _, err := c.ReturnPayment(t.Context(), &api.ReturnPaymentRequest{Key: exampleFormerKey, Id: "mars-7", Reason: "AC06", AmountMinor: new(int64(45_00))}); err != nil {
		t.Fatal(err)
	}
	c.want(t, made, withoutID)
	c.want(t, made, withoutID, naming("mars-7"))
}

func TestAReturnMayCopyBothTextsOfAStatement(t *testing.T) {
	c := newCredited("mars-7")
	paid := c.credits[0]
	paid.Remittance, paid.Memo = strings.Repeat("é", 140), strings.Repeat("ü", 140)
	c.want(t, made, []string{"</OrgnlTxRef>", "<RmtInf><Ustrd>" + paid.Remittance + "</Ustrd><Ustrd>" + paid.Memo + "</Ustrd></RmtInf></OrgnlTxRef>"})
}
