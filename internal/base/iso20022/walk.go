package iso20022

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

// These are far beyond the schemas' limits. Paths, namespaces and a group's fields are gone over for each element within them.
const (
	maxDepth          = 64
	maxPathBytes      = 1024
	maxNamespaceBytes = 256
	maxFieldBytes     = 1024
)

// layout says what is read of one kind of message.
type layout struct {
	// namespace has a group around the message's name and version.
	namespace *regexp.Regexp
	// parts begins with the message's own element. Each of the rest lies directly within the one before it.
	parts []partLayout
	// enveloped allows other elements around the message's Document, such as a business header.
	enveloped bool
}

type partLayout struct {
	name string
	// None of the fields may come twice. The texts may, and are joined.
	fields, texts []string
}

// Header is what a report says of the message that it answers.
type Header struct {
	// Name is such as pacs.008.001.08.
	Name, ID string
}

// part is a message, a block or a payment.
type part struct {
	*partLayout
	line int
	// depth is how many elements enclose it, and pathStart is where its fields' names start in the walker's path.
	depth, pathStart int
	fields           []field
	repeated         []field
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
	return field{name: name, line: p.line}
}

// text joins the texts that have some names.
func (p *part) text(names ...string) string {
	var texts []string
	for _, f := range p.repeated {
		if slices.Contains(names, f.name) {
			texts = append(texts, f.text)
		}
	}
	return strings.Join(texts, " ")
}

func (p *part) add(f field) error {
	if f.name == dateField+"/Dt" || f.name == dateField+"/DtTm" { // as version 09 has it
		f.name = dateField
	}
	switch {
	case f.text != "" && slices.Contains(p.texts, f.name):
		p.repeated = append(p.repeated, f)
	case !slices.Contains(p.partLayout.fields, f.name):
	case p.get(f.name).given:
		return fmt.Errorf("this %s has a second %s", p.name, f.name)
	case len(f.text) > maxFieldBytes:
		return fmt.Errorf("%s has %d bytes, which is far too many", f.name, len(f.text))
	default:
		p.fields = append(p.fields, f)
	}
	return nil
}

// walker goes through a file's tokens. Unlike xml.Unmarshal it keeps each field's line, and notices one that comes twice.
type walker struct {
	layouts []layout
	// unknown is the error for a file that has none of the layouts.
	unknown error
	// end is called as each part ends, which is the last of its argument. The others enclose it.
	end func([]*part)

	// found is set once the message has begun.
	found  *layout
	header Header
	parts  []*part
	// path has the names of the open elements, each with a slash after it.
	path  []byte
	depth int
	// leaf is the element that was opened last, unless one has been closed since.
	leaf field
	text []byte
}

// read walks through a file. If that can't be read to its end, report is told where and why.
func (w *walker) read(source io.Reader, report reporter) Header {
	if line, err := w.walk(source); err != nil {
		report(line, err)
	}
	return w.header
}

func (w *walker) walk(source io.Reader) (line int, err error) {
	const mark = "\ufeff"
	file := bufio.NewReader(source)
	start, _ := file.Peek(len(mark)) // the decoder meets any error again
	marked := string(start) == mark || bytes.HasPrefix(start, []byte{0xff, 0xfe}) || bytes.HasPrefix(start, []byte{0xfe, 0xff})
	d := xml.NewDecoder(words.NewTextReader(file))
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
	case w.found == nil:
		return line, fmt.Errorf("%w, and this has no %s", w.unknown, w.layouts[0].parts[0].name)
	}
	return 0, nil
}

func (w *walker) open(e xml.StartElement, line int) error {
	name := e.Name.Local
	switch {
	case w.depth == maxDepth:
		return fmt.Errorf("elements are nested over %d deep", maxDepth)
	case len(w.path)+len(name) > maxPathBytes:
		return fmt.Errorf("the names of nested elements have over %d bytes", maxPathBytes)
	case len(e.Name.Space) > maxNamespaceBytes:
		return fmt.Errorf("a namespace has %d bytes, and may have %d", len(e.Name.Space), maxNamespaceBytes)
	case w.leaf.given && len(bytes.TrimSpace(w.text)) > 0:
		return fmt.Errorf("a text has the element %.40s in it; write < as &lt;", name)
	}
	w.path = append(append(w.path, name...), '/')
	if len(w.parts) == 0 {
		if err := w.openOutside(e.Name); err != nil {
			return err
		}
	}
	if level := w.levelOf(name); level >= 0 {
		if level != len(w.parts) || level > 0 && w.depth != w.parts[level-1].depth+1 || level == 0 && w.depth != 1 && !w.found.enveloped {
			return fmt.Errorf("this %s is out of place", name)
		}
		w.parts = append(w.parts, &part{partLayout: &w.found.parts[level], line: line, depth: w.depth, pathStart: len(w.path)})
	}
	w.depth, w.leaf, w.text = w.depth+1, field{line: line, given: true}, w.text[:0]
	for _, attribute := range e.Attr {
		if attribute.Name.Local == "Ccy" && w.leaf.currency != "" {
			return fmt.Errorf("this %.40s has a second Ccy", name)
		} else if attribute.Name.Local == "Ccy" {
			w.leaf.currency = attribute.Value
		}
	}
	return nil
}

// anyOrder matches the namespaces of payments' messages. None may be passed over as part of an envelope.
var anyOrder = regexp.MustCompile(`(pacs|pain|camt)\.\d{3}\.`)

// openOutside judges an element that is not within the message, and may begin it.
func (w *walker) openOutside(name xml.Name) error {
	for i := range w.layouts {
		l := &w.layouts[i]
		switch version := l.namespace.FindStringSubmatch(name.Space); {
		case version == nil:
		case name.Local == "Document", name.Local != l.parts[0].name && w.depth > 0 && !l.enveloped:
			return nil
		case name.Local != l.parts[0].name || w.depth == 0 && !l.enveloped:
		case w.found != nil:
			return errors.New("a second message starts here; give each a file of its own")
		default:
			w.found, w.header.Name = l, version[1]
			return nil
		}
	}
	if w.layouts[0].enveloped && !anyOrder.MatchString(name.Space) {
		return nil
	}
	return fmt.Errorf("%w, and this is a %.40s in the namespace %.200q", w.unknown, name.Local, name.Space)
}

// levelOf gives an element's index among the parts of the message, or -1.
func (w *walker) levelOf(name string) int {
	if w.found == nil {
		return -1
	}
	return slices.IndexFunc(w.found.parts, func(p partLayout) bool { return p.name == name })
}

func (w *walker) close(e xml.EndElement) (err error) {
	if w.depth--; len(w.parts) > 0 {
		switch p := w.parts[len(w.parts)-1]; {
		case p.depth == w.depth:
			if len(w.parts) == 1 {
				w.header.ID = p.get("GrpHdr/MsgId").text
			}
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
