package service_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
)

// message is a pacs.008 or a pacs.004 of some transactions, each of which is formatted with its index.
func message(name, root string, count int, transaction string) []byte {
	text := fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s><GrpHdr><MsgId>m</MsgId><NbOfTxs>%d</NbOfTxs></GrpHdr>`, name, root, count)
	for i := range count {
		text = fmt.Appendf(text, transaction, i)
	}
	return fmt.Appendf(text, "</%s></Document>", root)
}

func transfers(count int, from string) []byte {
	return message("pacs.008.001.08", "FIToFICstmrCdtTrf", count, `<CdtTrfTxInf><PmtId><EndToEndId>inv-%[1]d</EndToEndId><TxId>tx-%[1]d</TxId></PmtId><IntrBkSttlmAmt Ccy="XXX">0.02</IntrBkSttlmAmt>`+
		`<DbtrAcct><Id><Othr><Id>`+from+`</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>earth-1:2</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>`)
}

func isoAccount(name, account string) string {
	return fmt.Sprintf("<%s><Id><Othr><Id>%s</Id></Othr></Id></%[1]s>", name, account)
}

func returns(count int, payer string) []byte {
	return message("pacs.004.001.09", "PmtRtr", count, `<TxInf><OrgnlEndToEndId>inv-%d</OrgnlEndToEndId><RtrdIntrBkSttlmAmt Ccy="XXX">0.01</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf>`+
		`<OrgnlTxRef>`+isoAccount("DbtrAcct", payer)+isoAccount("CdtrAcct", "earth-1:2")+`</OrgnlTxRef></TxInf>`)
}

func TestAMessageIsCarriedOutOnceAtAnyReplica(t *testing.T) {
	t.Parallel()
	n, ctx := rig.Start(t, rig.Options{Replicas: 3, Node: rig.Real}), rig.Context(t)
	c := n.Client(0, 0, client.Config{})
	rig.Must(c.Deposit(ctx, &api.CashRequest{Key: "funds", Account: "earth-1:1", AmountMinor: 1000}))(t)
	available := func() int64 {
		return rig.Must(c.GetBalance(ctx, &api.GetBalanceRequest{Account: "earth-1:2"}))(t).GetAvailableMinor()
	}
	before := available()
	for slot := range network.Slot(3) {
		report := rig.Must(n.Client(0, slot, client.Config{}).SubmitMessage(ctx, &api.SubmitMessageRequest{Document: transfers(300, "earth-1:1")}))(t)
		if report.Status != "ACSC" || len(report.Transactions) != 300 || !strings.Contains(report.Document, "<ClrSysRef>"+report.Transactions[299].Answer.Id+"<") {
			t.Fatalf("the payments get %.500s", report.Document)
		}
		if report := rig.Must(n.Client(0, slot, client.Config{}).SubmitMessage(ctx, &api.SubmitMessageRequest{Document: returns(5, "earth-1:1")}))(t); report.Status != "ACSC" {
			t.Fatalf("the returns get %s", report.Document)
		}
	}
	equal(t, "what the payee has kept", available()-before, 595)
	for reason, documents := range map[string][][]byte{
		api.ReasonTooLarge:  {transfers(api.MaxBatch+1, "earth-1:1"), returns(api.MaxReturns+1, "earth-1:1")},
		api.ReasonMalformed: {nil, transfers(1, "earth-2:1"), transfers(2, "earth-1:1")[:400]},
	} {
		for _, document := range documents {
			_, err := c.SubmitMessage(ctx, &api.SubmitMessageRequest{Document: document})
			equal(t, "the reason", client.Reason(err), reason)
		}
	}
}

// Both banks call their first return rt-0, and the tenant pays each month under one reference.
func TestANewBanksReturnIsNotSettledByTheOldOnes(t *testing.T) {
	r, ctx := newRegistry(t), rig.Context(t)
	back := bytes.ReplaceAll(returns(1, "earth-1:1"), []byte("<TxInf>"), []byte("<TxInf><RtrId>rt-0</RtrId>"))
	send := func(b bank) string {
		got := rig.Must(b.SubmitMessage(ctx, &api.SubmitMessageRequest{Document: back}))(t).Transactions[0]
		return got.Status + got.Code
	}
	rent := func(month string) {
		rig.Must(r.admin().Pay(ctx, &api.Payment{Key: month, From: "earth-1:1", To: "earth-1:2", AmountMinor: 1, EndToEndId: "inv-0"}))(t)
	}
	old := r.bank("old", "2-5")
	rent("march")
	equal(t, "the old bank's return, and its retry", send(old)+send(old), "ACSCACSC")
	r.revoke(old)
	next := r.bank("new", "2-5")
	rent("april")
	equal(t, "the new bank's", send(next), "RJCTAM05")
}
