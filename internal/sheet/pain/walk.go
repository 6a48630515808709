package pain

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"

	"meridian.example/meridian/internal/base/words"
)

// A file's message has blocks, each with one payer and one date, and a block has transfers.
const (
	messageElement  = "CstmrCdtTrfInitn"
	blockElement    = "PmtInf"
	transferElement = "CdtTrfTxInf"

	amountField = "Amt/InstdAmt"
	dateField   = "ReqdExctnDt"

	// maxDepth is far beyond the schema's, and keeps paths short.
	maxDepth = 64
)

var partNames = []string{messageElement, blockElement, transferElement}

// fieldNames lists what is read of each part. None may come twice.
var fieldNames = map[string][]string{
	messageElement:  {"GrpHdr/NbOfTxs", "GrpHdr/CtrlSum"},
	blockElement:    {"PmtMtd", "NbOfTxs", "CtrlSum", dateField, "DbtrAcct/Id/IBAN", "DbtrAcct/Id/Othr/Id", "DbtrAcct/Id/Othr/Issr"},
	transferElement: {"PmtId/InstrId", "PmtId/EndToEndId", "PmtId/UETR", amountField, "Cdtr/Nm", "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id", "CdtrAcct/Id/Othr/Issr"},
}

// remittanceNames lists the texts that make up the remittance text.
var remittanceNames = []string{"RmtInf/Ustrd", "RmtInf/Strd/RfrdDocInf/Nb", "RmtInf/Strd/CdtrRefInf/Ref", "RmtInf/Strd/AddtlRmtInf"}

// knownNamespace also matches national variants, such as Germany's pain.001.003.03, Switzerland's
// pain.001.001.03.ch.02.xsd and Austria's ISO:pain.001.001.03:APC:STUZZA:payments:003.
var knownNamespace = regexp.MustCompile(`pain\.001\.00\d\.0[39](\D|$)`)

// part is a message, a block or a transfer.
type part struct {
	name string
	line int
	// depth is how many elements enclose it, and pathStart is where its fields' names start in the walker's path.
	depth, pathStart int
	fields           []field
	remittance       []string
}

type field struct {
	name, text, currency string
	line                 int
	given                bool
}

// get gives a field, or else an empty one at the part's line.
func (p *part) get(name string) field {
	if i := slices.IndexFunc(p.fields, func(f field) bool { return f.name == name }); i >= 0 {
		return p.fields[i]
	}
	return field{line: p.line}
}

func (p *part) add(f field) error {
	if f.name == dateField+"/Dt" || f.name == dateField+"/DtTm" { // as version 09 has it
		f.name = dateField
	}
	switch {
	case f.text != "" && slices.Contains(remittanceNames, f.name):
		p.remittance = append(p.remittance, f.text)
	case !slices.Contains(fieldNames[p.name], f.name):
	case p.get(f.name).given:
		return fmt.Errorf("this %s has a second %s", p.name, f.name)
	default:
		p.fields = append(p.fields, f)
	}
	return nil
}

// walker goes through a file's tokens. Unlike xml.Unmarshal it keeps each field's line, and notices one that comes twice.
type walker struct {
	end   func([]*part)
	parts []*part
	// path has the names of the open elements, each with a slash after it.
	path  []byte
	depth int
	// leaf is the element that was opened last, unless one has been closed since.
	leaf     field
	text     []byte
	messages int
}

// walk calls end as each part ends. If the file can't be read to its end, it says where and why.
func walk(source io.Reader, end func([]*part)) (line int, err error) {
	const mark = "\ufeff"
	file := bufio.NewReader(source)
	start, _ := file.Peek(len(mark)) // the decoder meets any error again
	marked := string(start) == mark || bytes.HasPrefix(start, []byte{0xff, 0xfe}) || bytes.HasPrefix(start, []byte{0xfe, 0xff})
	d, w := xml.NewDecoder(words.NewTextReader(file)), walker{end: end}
	d.CharsetReader = func(label string, text io.Reader) (io.Reader, error) {
		if _, name := charset.Lookup(label); marked || strings.HasPrefix(name, "utf-") { // it has been decoded already
			return text, nil
		}
		return charset.NewReaderLabel(label, text)
	}
	for err == nil {
		var token xml.Token
		line, _ = d.InputPos()
		token, err = d.Token()
		switch token := token.(type) {
		case xml.StartElement:
			err = w.open(token, line)
		case xml.CharData:
			w.text = append(w.text, token...)
		case xml.EndElement:
			err = w.close(token)
		}
	}
	if syntax, ok := errors.AsType[*xml.SyntaxError](err); ok {
		return syntax.Line, fmt.Errorf("the XML is broken or cut short: %s", syntax.Msg)
	}
	switch {
	case !errors.Is(err, io.EOF):
		return line, err
	case w.messages == 0:
		return line, fmt.Errorf("the file has no %s, so it is not pain.001", messageElement)
	}
	return 0, nil
}

func (w *walker) open(e xml.StartElement, line int) error {
	name := e.Name.Local
	switch {
	case w.depth == 0 && (name != "Document" || !knownNamespace.MatchString(e.Name.Space)):
		return fmt.Errorf("an XML file must be a Document of pain.001, version 03 or 09, and this is a %.40s in the namespace %.200q", name, e.Name.Space)
	case w.depth == maxDepth:
		return fmt.Errorf("elements are nested over %d deep", maxDepth)
	case w.leaf.given && len(bytes.TrimSpace(w.text)) > 0:
		return fmt.Errorf("a text has the element %.40s in it; write < as &lt;", name)
	}
	w.path = append(append(w.path, name...), '/')
	if level := slices.Index(partNames, name); level >= 0 {
		if level != len(w.parts) || w.depth != level+1 {
			return fmt.Errorf("this %s is out of place", name)
		}
		if name == messageElement {
			if w.messages++; w.messages > 1 {
				return errors.New("a second message starts here; pay each from a file of its own")
			}
		}
		w.parts = append(w.parts, &part{name: name, line: line, depth: w.depth, pathStart: len(w.path)})
	}
	w.depth, w.leaf, w.text = w.depth+1, field{line: line, given: true}, w.text[:0]
	for _, attribute := range e.Attr {
		if attribute.Name.Local == "Ccy" {
			w.leaf.currency += attribute.Value // so that two make no currency
		}
	}
	return nil
}

func (w *walker) close(e xml.EndElement) (err error) {
	if w.depth--; len(w.parts) > 0 {
		switch p := w.parts[len(w.parts)-1]; {
		case p.depth == w.depth:
			w.end(w.parts)
			w.parts = w.parts[:len(w.parts)-1]
		case w.leaf.given:
			w.leaf.name, w.leaf.text = string(w.path[p.pathStart:len(w.path)-1]), string(bytes.TrimSpace(w.text))
			err = p.add(w.leaf)
		}
	}
	w.path, w.leaf = w.path[:len(w.path)-len(e.Name.Local)-1], field{}
	return err
}
