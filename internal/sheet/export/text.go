package export

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/words"
)

// AppendCell appends people's text as a CSV cell that no spreadsheet takes for
// a formula. An apostrophe goes before a sign that would start one: at the
// start of the text, and after anything at which another dialect splits cells.
func AppendCell(dst []byte, text string) []byte {
	if isPlain(text) {
		return append(dst, text...)
	}
	quoted := strings.ContainsAny(text, ",;\"\t\r\n")
	if quoted {
		dst = append(dst, '"')
	}
	starting := true
	for i, r := range text {
		switch {
		case starting && strings.ContainsRune("=+-@＝＋－＠", r), i == 0 && (r == '\t' || r == '\r'):
			dst = append(dst, '\'')
		case r == '"':
			dst = append(dst, '"')
		}
		dst = utf8.AppendRune(dst, r)
		blank := r == '"' || unicode.IsSpace(r) || !unicode.IsGraphic(r)
		starting = r == ';' || r == '\t' || r == '\r' || r == '\n' || starting && blank
	}
	if quoted {
		dst = append(dst, '"')
	}
	return dst
}

// isPlain reports quickly whether a cell needs no care, as most don't: it is printable ASCII with no separator or quote, and can't start a formula.
func isPlain(text string) bool {
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' || b == ',' || b == ';' || b == '"' {
			return false
		}
	}
	return text == "" || text[0] >= '0' && text[0] != '=' && text[0] != '@'
}

var jsonEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// appendString appends a JSON string that is also safe on a terminal.
func appendString(dst []byte, text string) []byte {
	if strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' || r == '"' || r == '\\' }) {
		text = words.Printable(jsonEscapes.Replace(text))
	}
	return append(append(append(dst, '"'), text...), '"')
}
