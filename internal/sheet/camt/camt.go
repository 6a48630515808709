// Package camt writes statements as ISO 20022 camt.053, version 08, one line at a time.
package camt

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/sheet/books"
)

const namespace = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"

// Options is what all of a document's statements share.
type Options struct {
	// Network is the network's id, which goes into each statement's.
	Network  string
	Currency string
	// The period includes Since, and leaves out Until.
	Since, Until, Created time.Time
	// Day and CloseID are the number and the id of a day's close, if the statements are that day's. Until is then included too.
	Day     uint64
	CloseID string
	// Final says that the period can't change.
	Final bool
	// DetailsPending says that some entry's details are still on their way.
	DetailsPending bool
	// Screen spells out the characters that could steer a terminal.
	Screen bool
}

// Writer writes one document. Until Close it is not well-formed, so no reader takes part of one for the whole.
type Writer struct {
	Options
	out    *xml.Encoder
	buffer *bufio.Writer
	begun  bool
}

// NewWriter writes nothing before the first line.
func NewWriter(to io.Writer, o Options) *Writer {
	// An encoder flushes after each element, and would flush this buffer too if it could see its type.
	buffer := bufio.NewWriterSize(to, 1<<16)
	return &Writer{Options: o, out: xml.NewEncoder(struct{ io.Writer }{buffer}), buffer: buffer}
}

var (
	documentElement  = xml.StartElement{Name: xml.Name{Space: namespace, Local: "Document"}}
	messageElement   = element("BkToCstmrStmt")
	statementElement = element("Stmt")
)

func element(name string) xml.StartElement { return xml.StartElement{Name: xml.Name{Local: name}} }

var newline = xml.CharData("\n")

// tag and put each write a line of the file.
func (w *Writer) tag(t xml.Token) error {
	return cmp.Or(w.out.EncodeToken(t), w.out.EncodeToken(newline))
}

func (w *Writer) put(name string, value any) error {
	return cmp.Or(w.out.EncodeElement(value, element(name)), w.out.EncodeToken(newline))
}

// Write takes the statements' next line. It leaves out an entry that doesn't change the balance, such as a hold.
func (w *Writer) Write(line *books.Line) error {
	switch {
	case line.Closing:
		return w.tag(statementElement.End())
	case line.Entry == nil:
		return cmp.Or(w.begin(), w.beginStatement(line.Account))
	case line.Change == 0:
		return nil
	}
	return w.put("Ntry", w.entry(line.Entry, int64(line.Change)))
}

// Close ends the document.
func (w *Writer) Close() error {
	if !w.begun {
		return errors.New("no account was open in that period, and camt.053 needs at least one")
	}
	return cmp.Or(w.tag(messageElement.End()), w.tag(documentElement.End()), w.out.Close(), w.buffer.Flush())
}

func (w *Writer) begin() error {
	if w.begun {
		return nil
	}
	w.begun = true
	return cmp.Or(
		w.tag(xml.ProcInst{Target: "xml", Inst: []byte(`version="1.0" encoding="UTF-8"`)}), w.tag(documentElement), w.tag(messageElement),
		w.put("GrpHdr", groupHeader{fmt.Sprintf("%.*s", maxID, rand.Text()), dateTime(w.Created)}))
}

func (w *Writer) beginStatement(a *api.Books_Account) error {
	// The standard's periods include their ends, and times of acceptance are whole milliseconds.
	last, closing := w.Until.Add(-time.Nanosecond), "CLBD"
	// Importers know a statement again by its id, so one that can no longer change keeps it.
	name := fmt.Appendln(nil, w.Network, a.Account, dateTime(w.Since), dateTime(w.Until), a.OpeningMinor, a.ClosingMinor)
	if w.Day != 0 {
		last, name = w.Until, append(name, w.CloseID...)
	}
	if !w.Final {
		closing = "XPCD"
	}
	if !w.Final || w.DetailsPending {
		name = append(name, dateTime(w.Created)...)
	}
	id := sha256.Sum256(name)
	return cmp.Or(
		w.tag(statementElement),
		w.put("Id", hex.EncodeToString(id[:16])),
		w.sequence(),
		w.put("CreDtTm", dateTime(w.Created)),
		w.put("FrToDt", period{dateTime(w.Since), dateTime(last)}),
		w.put("Acct", ownAccount{accountID(a.Account), w.Currency, w.text(a.Name)}),
		w.put("Bal", balance{"OPBD", w.signed(a.OpeningMinor), dateTime(w.Since)}),
		w.put("Bal", balance{closing, w.signed(a.ClosingMinor), dateTime(last)}))
}

// sequence numbers a day's statement.
func (w *Writer) sequence() error {
	if w.Day == 0 {
		return nil
	}
	return w.put("ElctrncSeqNb", w.Day)
}

func dateTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.999Z") }

func (w *Writer) signed(minor int64) signedAmount {
	if minor < 0 {
		return signedAmount{amount{w.Currency, words.Amount(-minor)}, "DBIT"}
	}
	return signedAmount{amount{w.Currency, words.Amount(minor)}, "CRDT"}
}

// text is for what users wrote. It gives nil for none, since the schema allows no empty element.
func (w *Writer) text(s string) *string {
	switch {
	case s == "":
		return nil
	case w.Screen:
		s = words.Printable(s)
	}
	return &s
}
