package sheet

import (
	"errors"
	"fmt"
	"hash/maphash"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/words"
)

// Identity is the form in which references, and the names of runs, are compared.
// It leaves out what a spreadsheet or a typist changes without meaning to:
// letter case, spacing, and a number's leading zeros. Keys are made from it, so
// a change here would pay old sheets again.
func Identity(text string) string {
	text = strings.TrimPrefix(strings.TrimFunc(text, delimited.Blank), "'")
	switch {
	case words.Digits(text):
		return strings.TrimLeft(text[:len(text)-1], "0") + text[len(text)-1:]
	case !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r >= utf8.RuneSelf }) && !strings.Contains(text, "  ") && !strings.HasPrefix(text, " "):
		return strings.ToLower(text)
	}
	return norm.NFC.String(cases.Fold().String(strings.Join(strings.FieldsFunc(text, delimited.Blank), " ")))
}

const (
	day    = `(0?[1-9]|[12]\d|3[01])`
	aDate  = "something that a spreadsheet has turned into a date"
	asText = "Format the column as text and enter the references again, as they were first paid. In a new run, start each with a letter"
	// keptDigits is how many digits of a number a spreadsheet keeps. The rest become zeros.
	keptDigits = 15
)

var shortened = regexp.MustCompile(`^\d+([.,]\d+)?[Ee][+-]\d+$|^\d[.,]\d+[Ee]\d+$`)

// A spreadsheet rewrites what it takes for a number or a date, and the rewritten
// reference would have a new key. All of these start with a digit or a sign.
var manglings = []struct {
	pattern *regexp.Regexp
	what    string
}{
	{shortened, "a number that a spreadsheet has shortened"},
	{regexp.MustCompile(`^\d+[.,]\d+$|^\d{1,3}([,. \x{a0}\x{202f}]\d{3})+([.,]\d+)?$`), "a number that a spreadsheet may have reformatted"},
	{regexp.MustCompile(`^\d{1,4}/\d\d?/\d{1,4}\b|^\d\d?\.\d\d?\.\d{4}$|^\d\d?:\d\d:\d\d`), aDate},
	// Short dates with other separators. Of the ISO forms only the full one, 2027-03-01, is never rewritten as another.
	{regexp.MustCompile(`^(` + day + `[-.] ?` + day + `[-.] ?(\d\d|\d{4})|\d{4}\. ?` + day + `\. ?` + day + `|\d{4}-([1-9]-` + day + `|` + day + `-[1-9])|\d{4}[年년].*[日일])\.?( \d\d?:\d\d.*)?$`), aDate},
	{regexp.MustCompile(`^=|^#$`), "a formula"},
}

// errDateReference is for a workbook's cell that holds a date. Nothing tells what was typed into it.
func errDateReference(shown string) error {
	return fmt.Errorf("the reference %q looks like %s, and could be paid twice. %s", shown, aDate, asText)
}

func checkReference(text, identity string) error {
	switch {
	case identity == "":
		return errors.New("the reference is empty; give every payment one of its own, delete the row if it is a note, or label it Total if it is one")
	case namesMonth(identity):
		return fmt.Errorf("the reference %q looks like %s, and could be paid twice. %s, and not with a month's name", text, aDate, asText)
	case text[0] > '=' || words.Digits(text):
		return nil
	}
	for _, m := range manglings {
		if m.pattern.MatchString(text) {
			return fmt.Errorf("the reference %q looks like %s, and could be paid twice. %s", text, m.what, asText)
		}
	}
	return nil
}

// checkRepeats finds references that are used twice. It first sorts their hashes, which rules repeats
// out far faster than a map of a million references would.
func checkRepeats(payments []Payment, problems *Problems) {
	seed, hashes := maphash.MakeSeed(), make([]uint64, len(payments))
	for i := range payments {
		hashes[i] = maphash.String(seed, payments[i].Identity)
	}
	if slices.Sort(hashes); len(slices.Compact(hashes)) == len(payments) {
		return
	}
	rowOf := map[string]int{}
	for _, p := range payments {
		if first, seen := rowOf[p.Identity]; seen {
			problems.Add(p.Row, fmt.Errorf("the reference %q is also in %s %d (letter case and leading zeros aside); each payment needs its own", p.Reference, problems.unitName(), first))
		} else {
			rowOf[p.Identity] = p.Row
		}
	}
}

// lostDigits gives the digits of a number that a spreadsheet would not keep, or "" for any other text.
func lostDigits(text string) string {
	if len(text) <= keptDigits || !words.Digits(text) {
		return ""
	}
	return text[keptDigits:]
}

// checkLongNumbers finds references that have lost their last digits. One long
// number may well end in 0, but a spreadsheet does it to all of them.
func checkLongNumbers(payments []Payment, problems *Problems) {
	var cut Problems
	for i := range payments {
		p := &payments[i]
		if lost := lostDigits(p.Identity); lost == "" {
			continue
		} else if strings.Trim(lost, "0") != "" {
			return
		}
		cut.Add(p.Row, fmt.Errorf("the reference %q looks like a number that a spreadsheet has cut to %d digits, and could be paid twice. %s", p.Reference, keptDigits, asText))
	}
	*problems = cut
}
