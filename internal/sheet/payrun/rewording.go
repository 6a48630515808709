package payrun

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/base/words"
)

// reworded reports whether a memo may only be another wording of an earlier one. It is not if it
// names another month, weekday or number, as "April salary" does after "March salary".
// Adding one, as in "March salary" after "Salary", or leaving one out, is a rewording.
func reworded(earlier, memo string) bool {
	before, now := terms(earlier), terms(memo)
	var shared, added bool
	for _, t := range now {
		if i := slices.Index(before, t); i >= 0 {
			before, shared = slices.Delete(before, i, i+1), true
		} else {
			added = added || identifying(t)
		}
	}
	return !added || shared && !slices.ContainsFunc(before, identifying)
}

var (
	termShape = regexp.MustCompile(`\pL+|\d+`)
	year      = regexp.MustCompile(`^20\d\d$`)
	weekdays  = []string{"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"}
)

// terms gives a memo's words and numbers, with a month as its number and a year as its last two digits.
func terms(memo string) []string {
	all := termShape.FindAllString(memo, -1)
	for i, term := range all {
		if month := monthNamed[term]; month > 0 {
			term = strconv.Itoa(month)
		} else if year.MatchString(term) {
			term = term[len("20"):]
		}
		all[i] = strings.TrimLeft(term[:len(term)-1], "0") + term[len(term)-1:]
	}
	return all
}

// identifying reports whether a term can tell one payment from the next.
func identifying(term string) bool { return words.Digits(term) || slices.Contains(weekdays, term) }
