package workload

import (
	"strings"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/entry"
)

// Longest pads a memo or a name to the most characters that it may have, with one that takes four bytes.
func Longest(text string) string {
	return text + strings.Repeat("𠮷", entry.MaxMemoRunes-utf8.RuneCountInString(text))
}
