package sheet

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"meridian.example/meridian/internal/base/words"
)

// shortMonths has the names that spreadsheets give months in a short date, as Identity spells them.
var shortMonths = func() map[string]bool {
	names := map[string]bool{}
	for name := range strings.FieldsSeq(`
		jan feb mar apr may jun jul aug sep sept oct nov dec
		jän mär mrz mai okt dez mrt maa mei maj des
		janv févr mars avr juin juil août déc
		ene abr ago dic gen mag giu lug set ott fev out ian iun iul noi
		tammi helmi maalis huhti touko kesä heinä elo syys loka marras joulu
		sty lut kwi cze lip sie wrz paź lis gru
		febr márc ápr máj jún júl szept
		oca şub nis haz tem ağu eyl eki kas ara agu agt ags nop
		янв фев мар апр май июн июл авг сен окт ноя дек февр март июнь июль сент нояб
		січ лют бер кві тра чер лип сер вер жов лис гру
		ιαν φεβ μαρ απρ μαϊ ιουν ιουλ αυγ σεπ οκτ νοε δεκ`) {
		names[name] = true
	}
	return names
}()

var (
	// A year of four digits after the month is as it was typed: a spreadsheet leaves two.
	namedDate = regexp.MustCompile(`^\d\d?[-./ ]+\pL+\.?([-./ ]+\d{2,4})?$|^\pL+[-./ ]+\d\d$`)
	// Czech and Slovak have Roman numerals for names, and Chinese, Japanese and Korean a number and a sign.
	numberedDate = regexp.MustCompile(`^\d\d?\.` + romanMonth + `$|^` + romanMonth + `\.\d\d$|^\d\d?[月월] ?\d\d?[日일]$|^\d{2,4}[年년] ?\d\d?[月월]$`)
)

const romanMonth = `(i[vx]|v|v?i{1,3}|xi{0,2})`

// namesMonth reports whether an Identity is a month with its day or year, as a spreadsheet rewrites 3-1 or 2027-01.
func namesMonth(identity string) bool {
	if shortMonths[strings.Trim(identity, "0123456789-./ ")] {
		return namedDate.MatchString(identity)
	}
	return strings.ContainsAny(identity, ".月월") && numberedDate.MatchString(identity)
}

var (
	// dateShape matches a date in any language, once its words are written w, its years y and its other numbers d.
	dateShape = regexp.MustCompile(`^(w+[dy]w*|[dy]w+|w*dw*[dy]w*|yw+dw*|ydd?|ddy)$`)
	datePart  = regexp.MustCompile(`[\pL\pM]+|\p{Nd}+`)
)

// CouldBeDate reports whether a spreadsheet could have made a text from a date. It goes by the shape alone, so emp-27 could be one.
func CouldBeDate(text string) bool {
	const longest = 60
	if len(text) > longest {
		return false
	}
	var shape []byte
	for _, part := range datePart.FindAllString(text, -1) {
		switch {
		case !words.Digits(part):
			shape = append(shape, 'w')
		case len(part) <= 2:
			shape = append(shape, 'd')
		case len(part) == 4 && strings.HasPrefix(part, "20"):
			shape = append(shape, 'y')
		default: // a date that has lost its format is a count of days, from 2009 to 2064
			return len(text) == 5 && "40000" <= text && text < "60000"
		}
	}
	return dateShape.Match(shape)
}

// CouldHaveBecome reports whether a spreadsheet could have taken one text for a date, and shown it as another.
func CouldHaveBecome(typed, shown string) bool {
	names, numbers := dateParts(typed)
	shownNames, shownNumbers := dateParts(shown)
	switch {
	case !CouldBeDate(shown), len(names) == 0 && len(numbers) < 2, len(names) > 0 && !CouldBeDate(typed):
		return false
	case len(names) == 0 && len(shownNames) > 0, len(shownNames)+len(shownNumbers) == 1: // a month has gained its name, or all is a count of days
		return true
	}
	sameMonth := len(shownNames) == 0 || slices.ContainsFunc(names, func(name string) bool {
		return slices.ContainsFunc(shownNames, func(other string) bool { return maySpellOneMonth(name, other) })
	})
	return sameMonth && !slices.ContainsFunc(numbers, func(n int) bool { return !slices.Contains(shownNumbers, n) })
}

var numeral = regexp.MustCompile(`^` + romanMonth + `$`)

// maySpellOneMonth reports whether two words differ only by being shortened or declined, as marzec and marca do, or if just one is a Roman numeral.
func maySpellOneMonth(a, b string) bool {
	if numeral.MatchString(a) || numeral.MatchString(b) {
		return a == b || !numeral.MatchString(a) || !numeral.MatchString(b)
	}
	x, y := unaccented(a), unaccented(b)
	// A word of three letters has a stem of two, as май and мая do. But mar and may are both known.
	stem := 3
	if len(x) == stem && len(y) == stem && (!shortMonths[a] || !shortMonths[b]) {
		stem--
	}
	return shortens(string(x), string(y)) || shortens(string(y), string(x)) || min(len(x), len(y)) >= stem && slices.Equal(x[:stem], y[:stem])
}

func unaccented(word string) []rune {
	return slices.DeleteFunc([]rune(norm.NFD.String(word)), func(r rune) bool { return unicode.Is(unicode.Mn, r) })
}

// dateParts gives a text's words, and the last two digits of each of its numbers.
func dateParts(text string) (names []string, numbers []int) {
	for _, part := range datePart.FindAllString(Identity(text), -1) {
		if n, err := strconv.Atoi(part); err == nil {
			numbers = append(numbers, n%100)
		} else {
			names = append(names, part)
		}
	}
	return names, numbers
}

// shortens reports whether a word is another with letters left out, as mrz is of märz.
func shortens(short, long string) (found bool) {
	for _, letter := range short {
		if _, long, found = strings.Cut(long, string(letter)); !found {
			break
		}
	}
	return found
}
