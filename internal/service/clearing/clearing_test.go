package clearing

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/iso20022"
	"meridian.example/meridian/internal/base/network"
)

func example(t *testing.T, name string, edits ...string) (*Message, error) {
	t.Helper()
	text, err := os.ReadFile("../../../examples/" + name)
	if err != nil {
		t.Fatal(err)
	}
	n := &network.Network{Currency: "EUR", Outposts: []network.Outpost{{Name: "earth"}, {Name: "mars"}}}
	return Read(strings.NewReader(strings.NewReplacer(edits...).Replace(string(text))), n, 2)
}

func TestAMistakeStopsTheWholeMessage(t *testing.T) {
	const second = `</Document><Document xmlns="urn:iso:std:iso:20022:tech:xsd:`
	for want, edits := range map[string][]string{
		"line 23: payment 2: an earlier one has the same id": {"tx-2", "tx-1"},
		"neither a TxId nor a UETR":                          {"tx-2", "NOTPROVIDED"},
		"TxId has 36 characters":                             {"tx-2", strings.Repeat("x", 36)},
		"NbOfTxs is":                                         {">2<", ">3<"},
		"in USD and not in EUR":                              {`"EUR">30`, `"USD">30`},
		"no fraction of a cent":                              {"30.00", "30.001"},
		"UUID of version 4":                                  {"-4c1e", "-1c1e"},
		"is an IBAN":                                         {"<Othr><Id>mars:3</Id></Othr>", "<IBAN>DE02</IBAN>"},
		"payment's payer: ":                                  {"mars:1", "venus:1"},
		"over 140 characters":                                {"Café", strings.Repeat("é", 140)},
		"cut short":                                          {"</Document>", ""},
		"a second IntrBkSttlmAmt":                            {"<ChrgBr>SLEV</ChrgBr>", `<IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>`},
		"a second message":                                   {"</Document>", second + `pacs.004.001.09"><PmtRtr/></Document>`},
		"camt.056":                                           {"</Document>", second + `camt.056.001.08"/>`},
		"payment's payee: ":                                  {"mars:2", "MARS:2"},
		"no control characters":                              {"inv-2001", "inv&#10;2001"},
		"Cdtr/Nm has over":                                   {"Holder 2", strings.Repeat("x", 141)},
		`TtlIntrBkSttlmAmt has the currency "USD"`:           {`"EUR">75`, `"USD">75`},
		"pacs.009":                                           {"pacs.008", "pacs.009"},
	} {
		if _, err := example(t, "pacs008.xml", edits...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %q", err, want)
		}
	}
	for want, edits := range map[string][]string{
		"four letters or digits":              {"<Cd>AC06</Cd>", "<Prtry>blocked</Prtry>"},
		"nothing names":                       {"inv-2001", "NOTPROVIDED", "OrgnlUETR", "OrgnlTxId"},
		"no transactions":                     {"TxInf", "OrgnlGrpInf", ">1<", ">0<"},
		"no control characters":               {"inv-2001", "inv&#9;2001"},
		"OrgnlClrSysRef: ":                    naming("MARS-16"),
		"is an IBAN":                          {"<Othr><Id>mars:2</Id></Othr>", "<IBAN>DE02</IBAN>"},
		"contradict each other":               adding("<RtrChain>" + account("DbtrAcct", "mars:1") + "</RtrChain>"),
		`has the currency "USD"`:              adding(`<OrgnlIntrBkSttlmAmt Ccy="USD">90.00</OrgnlIntrBkSttlmAmt>`),
		"the same amount of the same payment": slices.Concat(withoutID, twice(naming("mars-7")[1], naming("mars-7")[1])),
	} {
		if _, err := example(t, "pacs004.xml", edits...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %q", err, want)
		}
	}
}

func TestAMessageWaitsForItsOutpostItsDayAndOneCurrency(t *testing.T) {
	eve := time.Date(2027, 1, 11, 9, 59, 0, 0, time.UTC) // a minute before the 12th begins anywhere
	for _, date := range []string{"2027-01-12", "2027-01-12+14:00", "2027-01-12Z", "2027-01-12-05:00"} {
		m, err := example(t, "pacs008.xml", "<SttlmInf>", "<IntrBkSttlmDt>"+date+"</IntrBkSttlmDt><SttlmInf>")
		if err != nil {
			t.Fatal(err)
		}
		if early, due := (&Outpost{Name: "mars", Now: eve}).Check(m), (&Outpost{Name: "mars", Now: eve.Add(time.Minute)}).Check(m); early == nil || due != nil {
			t.Errorf("%s gets %v a minute early, and %v on time", date, early, due)
		}
	}
	m, err := example(t, "pacs004.xml")
	if err != nil {
		t.Fatal(err)
	}
	alarmed := &api.Status{Outposts: []*api.OutpostStatus{{Name: "mars", Alarms: []*api.OutpostStatus_Alarm{{Kind: "currency"}}}}}
	for want, o := range map[string]Outpost{"<nil>": {Name: "mars"}, "a message of its own": {Name: "earth"}, "differ in theirs": {Name: "mars", Status: alarmed}} {
		if err := o.Check(m); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, and want %q", err, want)
		}
	}
}

func TestOnlyWhatTheLedgerRecordedIsRejected(t *testing.T) {
	for want, answers := range map[string][]*api.Answer{
		iso20022.Rejected: {{Outcome: api.OutcomeRefused, Reason: api.ReasonFrozen}, invalid(api.ReasonKeyReused, ""), invalid(api.ReasonPayerChanged, "")},
		iso20022.Pending:  {invalid(api.ReasonForbidden, ""), invalid(api.ReasonPossibleDuplicate, ""), invalid("a reason of a later release", "")},
	} {
		for _, a := range answers {
			if got := statusOf(a); got != want {
				t.Errorf("%v is %s", a, got)
			}
		}
	}
}

// failing pays one batch, and fails the next.
type failing struct {
	Calls
	reason string
	paid   int
}

func (f *failing) PayBatch(_ context.Context, batch *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	if f.paid > 0 {
		return nil, errors.New(f.reason)
	}
	f.paid = len(batch.Payments)
	return &api.PayBatchResponse{Answers: slices.Repeat([]*api.Answer{{Outcome: api.OutcomeAccepted}}, f.paid)}, nil
}

// Callers take an error with an empty report to mean that nothing was paid. An error that would always recur must not hide the report.
func TestAFailedMessageReportsWhatItHasPaid(t *testing.T) {
	long := iso20022.Transaction{Remittance: strings.Repeat("𝄞", 140), PayeeName: strings.Repeat("𝄞", 140)}
	for reason, fails := range map[string]bool{api.ReasonNoMajority: true, api.ReasonForbidden: false} {
		outpost := &failing{reason: reason}
		report, err := (&Outpost{Calls: outpost, Explain: explain}).Settle(t.Context(), &Message{Transactions: slices.Repeat([]iso20022.Transaction{long}, api.MaxBatch)})
		answered := api.MaxBatch
		if fails {
			answered = outpost.paid
		}
		if (err != nil) != fails || len(report.Statuses) != answered || report.Count(iso20022.Settled) != outpost.paid || report.Count(iso20022.Rejected) > 0 {
			t.Errorf("%d were paid before %s, and it reports %d with the error %v", outpost.paid, reason, len(report.Statuses), err)
		}
	}
}

// answering is an outpost that gives a batch some answers.
type answering struct {
	Calls
	answers []*api.Answer
	keys    []string
}

func (a *answering) PayBatch(_ context.Context, batch *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	for _, p := range batch.Payments {
		a.keys = append(a.keys, p.Key)
	}
	return &api.PayBatchResponse{Answers: a.answers}, nil
}

func TestAnEnvelopeIsOpenedAndKeysNeverChange(t *testing.T) {
	m, err := example(t, "pacs008.xml", "<Document", `<Envelope><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><MsgDefIdr>pacs.008.001.08</MsgDefIdr></AppHdr><Document`,
		"</Document>", "</Document></Envelope>", "<TxId>tx-1</TxId>", "", "0b3d5f0e", "0B3D5F0E", "tx-2", "№ &lt;2&gt;")
	if err != nil {
		t.Fatal(err)
	}
	outpost := &answering{answers: []*api.Answer{
		{Outcome: api.OutcomeInvalid, Reason: api.ReasonPossibleDuplicate, Message: strings.Repeat("<é>", 50)},
		{Outcome: api.OutcomeRefused, Reason: api.ReasonFrozen},
	}}
	report, err := (&Outpost{Calls: outpost}).Settle(t.Context(), m)
	described, writeErr := Describe(report)
	var read struct {
		Status string `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts>GrpSts"`
		Each   []struct {
			ID     string   `xml:"OrgnlTxId"`
			Status string   `xml:"TxSts"`
			Code   string   `xml:"StsRsnInf>Rsn>Cd"`
			Notes  []string `xml:"StsRsnInf>AddtlInf"`
		} `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
	}
	if err := errors.Join(err, writeErr, xml.Unmarshal([]byte(described.Document), &read)); err != nil {
		t.Fatal(err)
	}
	if want := []string{"pacs.008 0b3d5f0e-6f43-4c1e-9d57-2a7c8e41b9a6", "pacs.008#a6456e3b05238e80e2b78ea8bf1e8f139021550a6ee6d918"}; !slices.Equal(outpost.keys, want) {
		t.Errorf("the keys are %q", outpost.keys)
	}
	// A payment that a restore may have kept is not called rejected.
	if doubted, frozen := read.Each[0], read.Each[1]; read.Status != iso20022.Pending || doubted.Status != iso20022.Pending || len(doubted.Notes) != 3 || !strings.HasPrefix(doubted.Notes[2], "Keep its id") ||
		frozen.ID != "№ <2>" || frozen.Status != iso20022.Rejected || frozen.Code != "AC06" {
		t.Errorf("the report is %+v", read)
	}
}
