package payrun

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/base/words"
)

// rewritable reports whether a spreadsheet may write a memo another way, or may have. Memos here are in their compared form.
func rewritable(memo string) bool {
	return len(memo) >= longNumber && words.Digits(memo) || shortened(memo) || dates(memo) != nil
}

// longNumber is how many digits make a spreadsheet shorten a number to the likes of 1.23457E+11.
const longNumber = 12

var shortNumber = regexp.MustCompile(`^\d([.,]\d+)?e\+\d+$`)

func shortened(memo string) bool {
	return strings.Contains(memo, "e+") && shortNumber.MatchString(memo)
}

// shortens reports whether short is the number long, rounded to as many digits as it shows.
func shortens(short, long string) bool {
	if !words.Digits(long) || !shortened(short) {
		return false
	}
	number, _ := strconv.ParseFloat(long, 64) // a memo has too few digits to overflow
	return strconv.FormatFloat(number, 'e', max(strings.Index(short, "e")-len("1."), 0), 64) == strings.Replace(short, ",", ".", 1)
}

// rewritten reports whether two memos can be one date or number that a spreadsheet has written another way.
func rewritten(a, b string) bool {
	if shortens(a, b) || shortens(b, a) {
		return true
	}
	others := dates(b)
	return slices.ContainsFunc(dates(a), func(d date) bool { return slices.Contains(others, d) })
}

// date has the year's last two digits. A month alone is its first day, as in a spreadsheet.
type date struct{ year, month, day int }

// monthNames has each month in English, German, French, Spanish, Italian, Portuguese and Dutch.
var monthNames = [12]string{
	"january januar jänner janvier enero gennaio janeiro januari", "february februar février fevrier febrero febbraio fevereiro februari",
	"march märz maerz mrz mars marzo março maart mrt", "april avril abril aprile", "may mai mayo maggio maio mei",
	"june juni juin junio giugno junho", "july juli juillet julio luglio julho", "august août agosto augustus",
	"september septembre septiembre settembre setembro", "october oktober octobre octubre ottobre outubro",
	"november novembre noviembre novembro", "december dezember décembre diciembre dicembre dezembro",
}

// monthNamed has the month that each word names, in full or cut to three letters or more.
var monthNamed = func() map[string]int {
	months := map[string]int{}
	for i, names := range monthNames {
		for name := range strings.FieldsSeq(names) {
			for end := len("jan"); end <= len(name); end++ {
				months[name[:end]] = i + 1
			}
		}
	}
	return months
}()

var dateShape = regexp.MustCompile(`^(\pL{3,10}|\d{1,4})[-./ ]+(\pL{3,10}|\d{1,4})(?:[-./, ]+(\d{1,4}))?$`)

// dates gives every date that a whole memo could be.
func dates(memo string) (all []date) {
	if memo == "" || len(memo) > len("28 septembre, 2027") || memo[len(memo)-1]-'0' > 9 {
		return nil
	}
	// Most memos that end in a number, such as "invoice 17", are ruled out without the pattern.
	if end := strings.IndexAny(memo, "-./ "); end < 0 || !words.Digits(memo[:end]) && monthNamed[memo[:end]] == 0 {
		return nil
	}
	m := dateShape.FindStringSubmatch(memo)
	if m == nil {
		return nil
	}
	orders := [][3]string{{m[1], m[2], m[3]}, {m[3], m[2], m[1]}, {m[3], m[1], m[2]}}
	if m[3] == "" {
		orders = [][3]string{{m[1], m[2], "1"}, {m[2], m[1], "1"}}
	}
	for _, parts := range orders {
		year, badYear := strconv.Atoi(parts[0])
		day, badDay := strconv.Atoi(parts[2])
		month, badMonth := strconv.Atoi(parts[1])
		if badMonth != nil {
			month = monthNamed[parts[1]]
		}
		if badYear == nil && badDay == nil && year >= 20 && month >= 1 && month <= 12 && day <= 31 {
			all = append(all, date{year % 100, month, day})
		}
	}
	return all
}
