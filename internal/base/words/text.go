package words

import (
	"fmt"
	"io"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewTextReader gives a file's text as UTF-8. It heeds and drops a byte-order mark, as Windows programs write one.
func NewTextReader(file io.Reader) io.Reader {
	return transform.NewReader(file, textunicode.BOMOverride(transform.Nop))
}

// Unsafe reports whether r could steer a terminal, or reorder or break the line that it is on.
func Unsafe(r rune) bool {
	return unicode.IsControl(r) || r > unicode.MaxLatin1 && unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// Printable spells out the unsafe characters of text as JSON does, such as
// \u001b. Applied to a line of compact JSON, it keeps the meaning.
func Printable(text string) string {
	text = strings.ToValidUTF8(text, string(unicode.ReplacementChar))
	if !strings.ContainsFunc(text, Unsafe) {
		return text
	}
	var out strings.Builder
	for _, r := range text {
		if Unsafe(r) {
			fmt.Fprintf(&out, `\u%04x`, r)
		} else {
			out.WriteRune(r)
		}
	}
	return out.String()
}

// PrintableLines is Printable for text whose line breaks are the program's own.
func PrintableLines(text string) string {
	lines := strings.Split(text, "\n")
	for i := range lines {
		lines[i] = Printable(lines[i])
	}
	return strings.Join(lines, "\n")
}

// ShellQuote makes a word safe to paste into a shell, as part of a suggested command.
func ShellQuote(word string) string {
	if !strings.ContainsAny(word, " \t\n'\"\\$`&|;<>()*?[]{}~#!") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
