package xlsx

import (
	"cmp"
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// format is a number format. Only those are understood that are made of known parts.
type format struct {
	sections []section // for positive numbers, negative ones, zero and text, unless there are conditions
	// conditional says that the number chooses among the sections by conditions, which the library ignores.
	conditional bool
	builtIn     bool
	unapplied   bool // by the library, which gives the bare number
}

type sectionKind int

const (
	unknownSection sectionKind = iota
	wordsSection               // shows only its literals, if it has any
	generalSection
	digitsSection
	dateSection
	textSection
)

type section struct {
	kind     sectionKind
	ink      *color
	code     string // without its color and its condition
	skeleton string // the same without its literals
	// before and after are the literals around the skeleton, and within those inside it.
	before, within, after string
	mayShowZone           bool
	// currencies has the signs among those literals. A built-in format has none, since it shows each reader's own.
	currencies []string
}

// builtInFormats are the same in every language, apart from their currency and the names of months.
var builtInFormats = map[int]string{
	0: "General", 1: "0", 2: "0.00", 3: "#,##0", 4: "#,##0.00", 9: "0%", 10: "0.00%", 11: "0.00E+00", 48: "##0.0E+0", 49: "@",
	5: "$#,##0;(#,##0)", 6: "$#,##0;[Red](#,##0)", 7: "$#,##0.00;(#,##0.00)", 8: "$#,##0.00;[Red](#,##0.00)",
	15: "d-mmm-yy", 16: "d-mmm", 17: "mmm-yy", 18: "h:mm AM/PM", 19: "h:mm:ss AM/PM", 20: "h:mm", 21: "h:mm:ss",
	37: "#,##0;(#,##0)", 38: "#,##0;[Red](#,##0)", 39: "#,##0.00;(#,##0.00)", 40: "#,##0.00;[Red](#,##0.00)",
	41: "#,##0;(#,##0);-;@", 42: "$#,##0;(#,##0);-;@", 43: "#,##0.00;(#,##0.00);-;@", 44: "$#,##0.00;(#,##0.00);-;@",
}

var (
	formatToken = regexp.MustCompile(`(?s)"[^"]*"|[\\_*].|\[[^]]*\]|(?i:general|am/pm|e[+-])|.`)
	// A currency may name a language, but no other calendar or numerals, nor the reader's own dates (F800).
	currencyToken = regexp.MustCompile(`^\[\$([^-]*)(?:-(?:0*(?:(?:10)?1[0-9A-Ea-e][[:xdigit:]]{3}|[0-9A-Ea-e]?[[:xdigit:]]{1,3})|[a-z]{2,3}(?:-[A-Za-z]+)*|x-euro\d))?\]$`)
	numberedColor = regexp.MustCompile(`^\[color ?(\d\d?)\]$`)
	namedColors   = []string{"[black]", "[white]", "[red]", "[green]", "[blue]", "[yellow]", "[magenta]", "[cyan]"}
	// A comma after the last digit would divide the number by a thousand.
	digitsSkeleton = regexp.MustCompile(`^([#0?]+(,[#0?]+)*)?(\.([#0?]*))?(e[+-]0+|%)?$`)
	dateSkeleton   = regexp.MustCompile(`^([ymdhs.,/]|am/pm)+$`)
)

// firstColor is the place of black, the first of a format's colors, among the indexed ones.
const firstColor = 8

func (n numberFormat) parse() format {
	code, known := builtInFormats[n.ID]
	if n.Code != "" {
		code = n.Code
	} else if !known {
		return format{sections: []section{{}}}
	}
	f := format{builtIn: n.Code == "", unapplied: n.Code == "" && n.ID >= 5 && n.ID <= 8}
	tokens := formatToken.FindAllString(code, -1)
	for {
		end := slices.Index(tokens, ";")
		if end < 0 {
			f.add(tokens)
			return f
		}
		f.add(tokens[:end])
		tokens = tokens[end+1:]
	}
}

func (f *format) add(tokens []string) {
	var s section
	var added string // all but the parts of a date, in quotes or not
	for _, token := range tokens {
		lower, literal := strings.ToLower(token), ""
		switch currency := currencyToken.FindStringSubmatch(token); {
		case slices.Contains(namedColors, lower):
			s.ink = &color{Indexed: new(firstColor + slices.Index(namedColors, lower))}
			continue
		case numberedColor.MatchString(lower):
			number, _ := strconv.Atoi(numberedColor.FindStringSubmatch(lower)[1]) // it is digits
			s.ink = &color{Indexed: new(firstColor + number - 1)}
			continue
		case len(token) > 2 && token[0] == '[' && strings.ContainsAny(token[1:2], "<=>"):
			f.conditional = true
			continue
		case currency != nil:
			literal = currency[1]
		case len(token) > 1 && token[0] == '_', len(token) > 1 && token[0] == '*' && strings.ContainsAny(token[1:], " *._"): // padding
		case len(token) > 1 && (token[0] == '"' || token[0] == '\\'):
			literal = strings.TrimSuffix(token[1:], token[:1])
		case token[0] > '~' || strings.ContainsAny(token, " $-+():'") && len(token) == 1:
			literal = token
		default:
			s.skeleton, s.within, s.after = s.skeleton+lower, s.within+s.after, ""
			added += datePlaceholder.ReplaceAllString(token, " ")
			token = lower
		}
		added += literal
		if s.code += token; s.skeleton == "" {
			s.before += literal
		} else {
			s.after += literal
		}
	}
	switch {
	case s.skeleton == "":
		s.kind = wordsSection
	case s.skeleton == "general":
		s.kind = generalSection
	case s.skeleton == "@":
		s.kind = textSection
	case digitsSkeleton.MatchString(s.skeleton) && strings.ContainsAny(s.skeleton, "#0?"):
		s.kind = digitsSection
	case dateSkeleton.MatchString(s.skeleton):
		s.kind = dateSection
	}
	f.unapplied = f.unapplied || strings.HasPrefix(s.skeleton, "##") && strings.Contains(s.skeleton, "e+") // engineers' notation
	s.mayShowZone = mayBeZone(added)
	if !f.builtIn {
		s.currencies = slices.DeleteFunc(marks(s.before, s.after), func(mark string) bool { return meanings(mark) == "" })
	}
	f.sections = append(f.sections, s)
}

// forText gives the section that shows text.
func (f *format) forText() section {
	if last := f.sections[len(f.sections)-1]; len(f.sections) > 3 || strings.Contains(last.skeleton, "@") {
		return last
	}
	return section{kind: textSection}
}

// forNumber gives the sections that may show a number. The library's text goes by the first.
func (f *format) forNumber(number float64) []section {
	switch numeric := f.sections[:min(len(f.sections), 3)]; {
	case f.conditional:
		return numeric
	case number < 0 && len(numeric) > 1:
		return numeric[1:2]
	}
	return f.sections[:1]
}

func (s *section) bare() bool { return strings.TrimSpace(s.before+s.within+s.after) == "" }

var (
	datePlaceholder = regexp.MustCompile(`^(?i:[ymdhs]|am/pm|general|\[.*\])$`)
	addedWord       = regexp.MustCompile(`[\pL\pM]+|[\pN\p{So}]`)
	// zonelessWord matches what leaves a time in UTC. Zeros are those of +00:00 and .000, and aaa and ggge stand for a weekday and an era's year.
	zonelessWord = regexp.MustCompile(`^(0|T|Z|h|at|de|à|г|года|a{3,4}|g{1,3}e|[年月日時时分秒년월일시분초]|(?i:utc|gmt|uhr|due|release|on|of))$`)
)

// mayBeZone reports whether the text that a format adds to a date has any word or digit that is not known to leave it in UTC.
func mayBeZone(added string) bool {
	return slices.ContainsFunc(addedWord.FindAllString(added, -1), func(word string) bool { return !zonelessWord.MatchString(word) })
}

// misgrouped reports whether the library puts a section's spaces in the wrong places, as it does in # ##0.00.
func (s *section) misgrouped() bool {
	return s.kind == digitsSection && strings.Contains(s.skeleton, ".") && strings.ContainsAny(s.within, " '\u00a0\u202f")
}

// showsWhole reports whether a section shows a sum of money as it is, with at most a currency beside it.
func (s *section) showsWhole(number float64) bool {
	if !OnlyCurrency(s.before, s.after) || strings.Trim(s.within, ", '\u00a0\u202f") != "" {
		return false
	}
	if s.kind != digitsSection {
		return s.kind == generalSection || s.kind == textSection
	}
	parts := digitsSkeleton.FindStringSubmatch(s.skeleton)
	decimals, exponent := len(parts[4]), parts[5]
	return exponent == "" && (decimals > 1 || int64(math.Round(number*100))%int64(math.Pow10(2-decimals)) == 0)
}

const formatAdvice = "; give it an ordinary format, or enter it as text"

var (
	errHidden      = errors.New("has a format that hides it" + formatAdvice)
	errTwoWays     = errors.New("has a format, or a conditional format, that may show it as something else" + formatAdvice)
	errRuleHides   = errors.New("has a conditional format that can hide it")
	errFormatHides = errors.New("has a number format that can hide it")
)

// showsText reports whether a format leaves text as it is.
func (f *format) showsText() bool {
	s := f.forText()
	return s.kind == textSection || s.kind == generalSection
}

// sectionsFor gives those that may show a cell.
func (f *format) sectionsFor(c *Cell) []section {
	if c.Number == "" {
		return []section{f.forText()}
	}
	return f.forNumber(c.value())
}

// compare notes in a cell how a format may show it otherwise than the library, whose text goes by the section own.
func (f *format) compare(c *Cell, own section) {
	for _, s := range f.sectionsFor(c) {
		c.Zoned, c.Currencies = c.Zoned || s.mayShowZone, append(c.Currencies, s.currencies...)
		asStored := s.kind == generalSection || s.kind == textSection // the library drops the literals around these
		switch {
		case c.Number == "":
			if s.before != own.before || s.after != own.after {
				c.Unclear = cmp.Or(c.Unclear, errTwoWays)
			}
		case s.code == own.code && (asStored && s.bare() || !asStored && !f.unapplied && !s.misgrouped()):
		case s.showsWhole(c.value()):
			c.Restyled = errTwoWays
		default:
			c.Unclear = cmp.Or(c.Unclear, errTwoWays)
		}
	}
}
