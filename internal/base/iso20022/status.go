package iso20022

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

// Original is how a sender knows one of its transactions.
type Original struct {
	// Block is the PmtInfId in a pain.001.
	Block                                          string
	InstructionID, EndToEndID, TransactionID, UETR string
}

// ForPayee is the end-to-end id, or "" if the message says that it is not provided.
func (o *Original) ForPayee() string {
	if !provided(o.EndToEndID) {
		return ""
	}
	return o.EndToEndID
}

// OwnID is the TransactionID, or "" if that is not provided.
func (o *Original) OwnID() string {
	if !provided(o.TransactionID) {
		return ""
	}
	return o.TransactionID
}

// The statuses that reports use. Only a whole message can be Partial.
const (
	Settled  = "ACSC" // the payer has been debited, for good
	Rejected = "RJCT" // the ledger has recorded a refusal or another transaction under its id
	Pending  = "PDNG" // anything else, which must keep its id when it is sent again
	Partial  = "PART"
)

// Status is what became of one transaction.
type Status struct {
	Original
	Status string
	// Answer has the entry's id, or else a reason of the API.
	Answer *api.Answer
}

// reasonCodes gives the ExternalStatusReason1Code for those of the API's reasons that have one.
var reasonCodes = map[string]string{
	"invalid_account": "AC01", "unknown_account": "AC02", "unknown_payee": "AC03", "account_closed": "AC05", "payee_closed": "AC07",
	"frozen": "AC06", "frozen_by_operator": "AC06", "forbidden": "AG01", "not_refundable": "AG03", "invalid_amount": "AM12",
	"insufficient_funds": "AM04", "exceeds_payment": "AM09", "daily_limit": "AM14", "payee_name_mismatch": "BE01", "cancelled": "DS02",
	"key_reused": "AM05", "payer_changed": "AM05", "possible_duplicate": "AM05", "record_missing": "AM05", "refusal_in_doubt": "AM05",
}

// Code is the standard's reason for a status other than Settled. NARR says that only words give it.
func (s *Status) Code() string {
	if s.Status == Settled {
		return ""
	}
	return cmp.Or(reasonCodes[s.Answer.Reason], "NARR")
}

// Report answers a message.
type Report struct {
	Of       Header
	Created  time.Time
	Statuses []Status
}

// Count is how many transactions have a status.
func (r *Report) Count(status string) (n int) {
	for i := range r.Statuses {
		if r.Statuses[i].Status == status {
			n++
		}
	}
	return n
}

// Status is the whole message's.
func (r *Report) Status() string {
	switch settled := r.Count(Settled); {
	case settled == len(r.Statuses):
		return Settled
	case settled > 0:
		return Partial
	case r.Count(Pending) > 0:
		return Pending
	}
	return Rejected
}

const documentStart = xml.Header + `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:`

// CustomerReportStart is how every answer to a pain.001 begins.
const CustomerReportStart = documentStart + "pain.002"

// Write gives a pain.002 for a pain.001, in the version that goes with it, and else a pacs.002. Each transaction has a line.
func (r *Report) Write(to io.Writer) error {
	version, root := "pacs.002.001.10", "FIToFIPmtStsRpt"
	customer := strings.HasPrefix(r.Of.Name, "pain")
	old := customer && strings.HasSuffix(r.Of.Name, ".03")
	if old {
		version, root = "pain.002.001.03", "CstmrPmtStsRpt"
	} else if customer {
		version, root = "pain.002.001.10", "CstmrPmtStsRpt"
	}
	w := writer{bufio.NewWriter(to)}
	fmt.Fprintf(w, "%s%s\">\n<%s>\n<GrpHdr>", documentStart, version, root)
	w.element("MsgId", rand.Text())
	w.element("CreDtTm", r.Created.UTC().Format("2006-01-02T15:04:05.999Z"))
	w.markup("</GrpHdr>\n<OrgnlGrpInfAndSts>")
	w.element("OrgnlMsgId", requiredID(r.Of.ID))
	w.element("OrgnlMsgNmId", r.Of.Name)
	w.element("OrgnlNbOfTxs", fmt.Sprint(len(r.Statuses)))
	w.element("GrpSts", r.Status())
	w.markup("</OrgnlGrpInfAndSts>\n")
	for i := range r.Statuses {
		s := &r.Statuses[i]
		if customer && (i == 0 || s.Block != r.Statuses[i-1].Block) {
			w.markup("<OrgnlPmtInfAndSts>")
			w.element("OrgnlPmtInfId", requiredID(s.Block))
			w.markup("\n")
		}
		if w.status(s, customer, old); customer && (i+1 == len(r.Statuses) || s.Block != r.Statuses[i+1].Block) {
			w.markup("</OrgnlPmtInfAndSts>\n")
		}
	}
	fmt.Fprintf(w, "</%s>\n</Document>\n", root)
	return w.Flush()
}

func requiredID(id string) string {
	if id == "" || !fitsID(id) {
		return "NOTPROVIDED"
	}
	return id
}

// writer leaves its first error to Flush.
type writer struct{ *bufio.Writer }

func (w writer) markup(text string) { _, _ = w.WriteString(text) }

// element leaves out one with no text, since the schemas allow none.
func (w writer) element(name, text string) {
	if text != "" {
		w.markup("<" + name + ">")
		_ = xml.EscapeText(w, []byte(text))
		w.markup("</" + name + ">")
	}
}

// identifier leaves out one that is too long. Nothing is cut to fit, since two might then look the same.
func (w writer) identifier(name, id string) {
	if fitsID(id) {
		w.element(name, id)
	}
}

func (w writer) status(s *Status, customer, old bool) {
	w.markup("<TxInfAndSts>")
	w.identifier("OrgnlInstrId", s.InstructionID)
	w.identifier("OrgnlEndToEndId", s.EndToEndID)
	w.identifier("OrgnlTxId", s.TransactionID)
	if uetr, _ := entry.ParseUETR(s.UETR); !old {
		w.element("OrgnlUETR", uetr.String())
	}
	w.element("TxSts", s.Status)
	if code, note := s.Code(), s.note(); code != "" || note != "" {
		if w.markup("<StsRsnInf>"); code != "" {
			w.markup("<Rsn><Cd>" + code + "</Cd></Rsn>")
		}
		const longestNote = 105
		for piece := range slices.Chunk([]rune(note), longestNote) {
			w.element("AddtlInf", string(piece))
		}
		if s.Status == Pending { // another copy of it may have been made, or may yet be
			w.element("AddtlInf", "Keep its id when you send it again")
		}
		w.markup("</StsRsnInf>")
	}
	if s.Status == Settled && customer {
		w.identifier("AcctSvcrRef", s.Answer.Id)
	} else if s.Status == Settled {
		w.identifier("ClrSysRef", s.Answer.Id)
	}
	w.markup("</TxInfAndSts>\n")
}

func (s *Status) note() string {
	switch a := s.Answer; {
	case s.Status != Settled:
		return strings.TrimPrefix(a.Reason+": "+a.Message, ": ")
	case a.Replayed:
		return "replayed: it had been accepted as " + a.Id
	case !fitsID(a.Id):
		return "accepted as " + a.Id
	}
	return ""
}
