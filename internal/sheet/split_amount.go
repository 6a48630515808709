package sheet

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/words"
)

const currencyWords = `eur|usd|gbp|chf|kr|fr|zł|kč|rs|(euro|dollar|pound|franc|rupee|credit)s?`

// An amount that was typed with a comma and no quotes becomes two cells.
var (
	beforeComma = regexp.MustCompile(`^\d+([. \x{a0}\x{202f}\x{2009}'’]\d{3})*$`)
	afterComma  = regexp.MustCompile(`^\d{1,3}(\.\d*)?[ \x{a0}\x{202f}]*(\p{Sc}|[A-Z]{3}|(?i:` + currencyWords + `))?[.;/=-]*$`)
	// The second cell may go on with the memo, as in 310,50 March salary.
	numberAndText = regexp.MustCompile(`^(\d{1,3}(?:\.\d\d?)?)(?:(?:[.,/=-]*[\s\p{Z};|:]+|\p{Sc})[^\pL]*(\pL.*)|(\p{Lu}\pL.*))`)
)

// splitAmount finds what may be one amount, such as 310,50 or 1,250, in two cells. Line is the row as the file has it.
func (t *textTable) splitAmount(cells []string, line string) error {
	whole, rest := t.amountAndNext(cells)
	if t.Separator != ',' || !startsWithDigit(rest) || !beforeComma.MatchString(whole) {
		return nil
	}
	if afterComma.MatchString(rest) {
		return fmt.Errorf("%s,%s is ambiguous: it may be one amount or two cells; write amounts with a point and two decimals, such as 1250.00", whole, rest)
	}
	number, text := cutNumber(whole, rest)
	if number == "" || strings.Contains(line, `"`+number) || t.readAmountStyle().showTwoCells(number, text) {
		return nil
	}
	return fmt.Errorf("%s,%s is ambiguous: the amount may be %[1]s,%[3]s, or %[1]s with %[2]q in the next column; write it with a point and two decimals, such as 1250.00, and then a comma",
		whole, rest, number)
}

func (t *textTable) amountAndNext(cells []string) (amount, next string) {
	place := t.places[t.amount]
	if place < len(cells) {
		amount = cells[place]
	}
	if place+1 < len(cells) {
		next = cells[place+1]
	}
	return amount, next
}

func startsWithDigit(text string) bool { return text != "" && words.Digits(text[:1]) }

// cutNumber splits the cell after an amount into a number that could be the amount's end, and the text after it.
func cutNumber(whole, rest string) (number, text string) {
	m := numberAndText.FindStringSubmatch(rest)
	if m == nil {
		return "", ""
	}
	digits, _, decimals := strings.Cut(m[1], ".")
	if cents, thousands := len(digits) <= 2 && !decimals, len(digits) == 3 && len(whole) <= 3; !cents && !thousands {
		return "", ""
	}
	return m[1], m[2] + m[3]
}

// amountStyle is how a file writes its amounts, and the cells after them.
type amountStyle struct {
	// Rows in doubt may have a split amount. The others are clear, and some of those have a whole amount.
	inDoubt, clear, whole int
	// numberFirst says that a clear row's next cell starts as those in doubt do.
	numberFirst bool
	firstWords  map[string]bool // of the clear rows' next cells
}

func (t *textTable) readAmountStyle() *amountStyle {
	if t.amountStyle != nil {
		return t.amountStyle
	}
	h := &amountStyle{firstWords: map[string]bool{}}
	for r := t.Reader(t.Body); ; {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			t.amountStyle = h
			return h
		}
		// A total says nothing of how the rows were typed.
		if place := t.places[t.account]; err == nil && delimited.Trim(cells) && place < len(cells) && strings.Contains(cells[place], ":") {
			h.add(t.amountAndNext(cells))
		}
	}
}

func (h *amountStyle) add(amount, next string) {
	whole, number := !strings.ContainsAny(amount, ".,"), ""
	if startsWithDigit(next) {
		number, _ = cutNumber(amount, next)
	}
	if number != "" && (whole || beforeComma.MatchString(amount)) {
		h.inDoubt++
		return
	}
	if h.clear++; whole {
		h.whole++
	}
	h.numberFirst = h.numberFirst || number != ""
	h.firstWords[firstWord(next)] = true
}

// showTwoCells reports whether the unambiguous rows show that a number belongs to the text after it,
// as in "12 boxes".
func (h *amountStyle) showTwoCells(number, text string) bool {
	if strings.HasPrefix(number, "00") || h.firstWords[firstWord(text)] {
		return false
	}
	// A separate memo would start with a capital letter, so text that does needs better evidence.
	first, _ := utf8.DecodeRuneInString(text)
	return h.numberFirst || h.whole > h.inDoubt || h.clear > 0 && unicode.IsLower(first)
}

func firstWord(text string) string {
	if end := strings.IndexFunc(text, func(r rune) bool { return !unicode.IsLetter(r) }); end >= 0 {
		text = text[:end]
	}
	return strings.ToLower(text)
}
