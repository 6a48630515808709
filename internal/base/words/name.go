package words

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

// SameName reports whether a person would read two names as the same. Letter case, spacing, invisible
// marks and the shapes of apostrophes and hyphens don't count. Accents and other letters do.
//
// Its answer depends on the Unicode tables of the build, so the ledger must not call it as it applies a command (R13).
func SameName(a, b string) bool {
	if a == b {
		return true
	}
	a, b = plainName(a), plainName(b)
	// Greek capitals drop their accents.
	greek := cases.Upper(language.Greek)
	return sameLetters(a, b) || greek.String(a) == b || greek.String(b) == a
}

// plainName gives one spelling to the characters that keyboards and programs put in each other's place.
func plainName(name string) string {
	// The first pass is for ´, which decomposes into a space and an accent.
	name = strings.Map(plainRune, norm.NFKD.String(strings.Map(plainRune, name)))
	return norm.NFC.String(strings.Join(strings.Fields(strings.ReplaceAll(name, "-", " - ")), " "))
}

func plainRune(r rune) rune {
	switch {
	case unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point),
		unicode.IsControl(r) && !unicode.IsSpace(r), r == '\u0640': // which only stretches Arabic letters
		return -1
	case unicode.Is(unicode.Dash, r), r == '⁃', r == '˗':
		return '-'
	case strings.ContainsRune("‘’‚‛‹›`´′ʹʻʼʽʾʿˈˊˋꞌ׳", r):
		return '\''
	case unicode.Is(unicode.Quotation_Mark, r) && r != '\'' && r != '＇', r == '\u05f4': // Hebrew's mark for an abbreviation
		return '"'
	case r == '\u0326': // Romanian's comma below is often typed as a cedilla
		return '\u0327'
	case r == 'ی': // Persian and Arabic keyboards have their own codes for two letters
		return 'ي'
	case r == 'ک':
		return 'ك'
	}
	return r
}

// sameLetters ignores letter case. Turkish has İ as the capital of i, and I as that of ı, and other
// languages have I as the capital of i. So I matches them all, but ı matches neither i nor İ.
func sameLetters(a, b string) bool {
	a, formsA := foldLetters(a)
	b, formsB := foldLetters(b)
	if a != b || len(formsA) != len(formsB) {
		return false
	}
	for i, x := range formsA {
		if y := formsB[i]; x != 'I' && y != 'I' && (x == 'ı') != (y == 'ı') {
			return false
		}
	}
	return true
}

// foldLetters gives a name without its letter case and with i for all four forms of that letter, and those forms in order.
func foldLetters(name string) (folded string, forms []rune) {
	name = strings.Map(func(r rune) rune {
		if !strings.ContainsRune("iIıİ", r) {
			return r
		}
		forms = append(forms, r)
		return 'i'
	}, strings.ReplaceAll(name, "i\u0307", "i")) // which is what other languages' rules make of İ
	return norm.NFC.String(cases.Fold().String(name)), forms
}
