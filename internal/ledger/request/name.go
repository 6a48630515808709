package request

import (
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

func singleSpaced(s string) string { return strings.Join(strings.Fields(s), " ") }

// Fold gives text in one letter case and one Unicode composition.
func Fold(s string) string { return cases.Fold().String(norm.NFC.String(s)) }

var unicode15 = sync.OnceValue(func() *unicode.RangeTable { return rangetable.Assigned("15.0.0") })

// foldAsUnicode15 leaves alone the characters that Unicode 15.0 didn't have, as
// its tables did. Later tables treat the text between them as it did, and a
// test holds every build to that.
func foldAsUnicode15(s string) string {
	var folded strings.Builder
	start := 0
	for i, r := range s {
		if !unicode.Is(unicode15(), r) {
			folded.WriteString(Fold(s[start:i]))
			n, _ := folded.WriteRune(r)
			start = i + n
		}
	}
	return folded.String() + Fold(s[start:])
}
