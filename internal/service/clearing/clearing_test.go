package clearing

import (
	"context"
	"encoding/xml"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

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
		"DbtrAcct: ":                                         {"mars:1", "venus:1"},
		"over 140 characters":                                {"Café", strings.Repeat("é", 140)},
		"cut short":                                          {"</Document>", ""},
		"a second IntrBkSttlmAmt":                            {"<ChrgBr>SLEV</ChrgBr>", `<IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>`},
		"a second message":                                   {"</Document>", second + `pacs.004.001.09"><PmtRtr/></Document>`},
		"camt.056":                                           {"</Document>", second + `camt.056.001.08"/>`},
		"pacs.009":                                           {"pacs.008", "pacs.009"},
	} {
		if _, err := example(t, "pacs008.xml", edits...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %q", err, want)
		}
	}
	for want, edits := range map[string][]string{
		"four letters or digits": {"<Cd>AC06</Cd>", "<Prtry>blocked</Prtry>"},
		"nothing names":          {"inv-2001", "NOTPROVIDED", "OrgnlUETR", "OrgnlTxId"},
		"no transactions":        {"TxInf", "OrgnlGrpInf", ">1<", ">0<"},
	} {
		if _, err := example(t, "pacs004.xml", edits...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %q", err, want)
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
	if doubted, frozen := read.Each[0], read.Each[1]; read.Status != iso20022.Pending || doubted.Status != iso20022.Pending || len(doubted.Notes) != 2 ||
		frozen.ID != "№ <2>" || frozen.Status != iso20022.Rejected || frozen.Code != "AC06" {
		t.Errorf("the report is %+v", read)
	}
}
