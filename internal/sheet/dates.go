package sheet

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"meridian.example/meridian/internal/base/words"
)

// A pay date is read only if the whole cell fits a known layout, so no part of it is passed over. Texts are as plainCell gives them.

// oldestPayDate is how long ago a pay date may be. An earlier one is more likely misread than overdue: its year may be an era's,
// or an hour, or its count of days may start in 1904. Each of those is at least two years off.
const oldestPayDate = 366 * 24 * time.Hour

// judgeDate says what is wrong with a pay date, unless it has come in every reading. 01/02/2027 has two. It is old if even the last is long past.
func judgeDate(cell string, now func() time.Time) (objection string, old bool) {
	const ahead, advice = "a date that may still be ahead", " (write it like 2027-03-31)"
	// A program's sheet may have another timestamp in every row, and trying the layouts takes 30 times as long.
	if t, err := words.ParseTime(cell); err == nil && !t.After(now()) {
		return "", now().Sub(t) > oldestPayDate
	}
	date, sinceMidnight, timed := cutTimeOfDay(anyDash.ReplaceAllString(cell, "-"))
	days := dateReadings(date, timed)
	if len(days) == 0 {
		return "a date that can't be read" + advice, false
	}
	hasCome := func(day time.Time) bool { return !day.Add(sinceMidnight).After(now()) }
	switch last := slices.MaxFunc(days, time.Time.Compare); {
	case hasCome(last):
		return "", now().Sub(last) > oldestPayDate || mayEndInAnHour.MatchString(date) && now().Sub(slices.MinFunc(days, time.Time.Compare)) > oldestPayDate
	case slices.ContainsFunc(days, hasCome):
		return ahead + ", since it can be read in several ways" + advice, false
	case timed:
		return ahead + " (its time of day is in UTC unless it has a zone)", false
	}
	return ahead, false
}

// mayEndInAnHour matches 26 Mar 14, which may have no year. Its reading as 14 March 2026 must not make it recent.
var mayEndInAnHour = regexp.MustCompile(` ([01]?\d|2[0-4])\.?$`)

var anyDash = regexp.MustCompile(`\p{Pd}`)

var layoutParts = strings.NewReplacer(
	"{yyyy}", `(?P<year>\d{4})`, "{yy}", `(?P<year>\d\d)`,
	"{m}", `(?P<month>\d\d?)`, "{mm}", `(?P<month>\d\d)`,
	"{d}", `(?P<day>\d\d?)`, "{dd}", `(?P<day>\d\d)`,
	"{english}", `(?P<english>[a-z]+)\.?`, "{word}", `(?P<word>[\pL\pM]+)\.?`,
	"{th}", `(?:st|nd|rd|th)?`, "{gap}", `(?: ?[-/_] ?|[.,،]? ?)`,
)

// dateLayouts are the ways of writing a day, or a month alone. Each that fits a text gives a reading.
var dateLayouts = sync.OnceValue(func() (compiled []*regexp.Regexp) {
	layouts := []string{
		`{d}{th}(?: of| de)?{gap}{word}(?: de)?{gap}{yyyy}`, `{english}{gap}{d}{th}(?:[-/ ]|[.,] ?){yyyy}`, `{yyyy}{gap}{word}{gap}{d}`,
		`{d}{th}\.? {word} ['’]?{yy}`, `{d}{english}{yy}`, `{yy}{english}{dd}`,
		`{yyyy} ?[年년] ?{m} ?[月월](?: ?{d} ?[日일])?`, `{yy}[年년] ?{m}[月월] ?{d}[日일]`,
		`{yyyy}{mm}{dd}`, `{yyyy}-{mm}-{dd}(?:z| utc| gmt)`,
		`{english}{gap}{yyyy}`, `{yyyy}{gap}{english}`, `{yyyy}[-/]{m}`, `{yyyy}\.{mm}`, `{m}[-/.]{yyyy}`,
	}
	// These have the same mark twice, since 15/03 12 and 15-19 May have no year.
	for _, order := range []string{"{yyyy} {m} {d}", "{d} {m} {yyyy}", "{m} {d} {yyyy}", "{yy} {m} {d}", "{d} {m} {yy}", "{m} {d} {yy}", "{d} {word} {yy}", "{yy} {word} {dd}"} {
		for _, mark := range []string{` ?- ?`, ` ?/ ?`, ` ?\. ?`, ` `, `_`, `\\`} {
			layouts = append(layouts, strings.ReplaceAll(order, " ", mark))
		}
	}
	for _, layout := range layouts {
		compiled = append(compiled, regexp.MustCompile(`^`+layoutParts.Replace(layout)+`(?: ?г)?\.?$`))
	}
	return compiled
})

const weekday = `(?:(?:mon|tues?|wed(?:nes)?|thu(?:rs?)?|fri|sat(?:ur)?|sun)(?:day)?|(?:mon|diens|donners|frei|sams|sonn)tag|mittwoch|` +
	`(?:lun|mar|mercre|jeu|vendre|same)di|dimanche|lunes|martes|miércoles|jueves|viernes|sábado|domingo|[月火水木金土日]曜日)`

var withWeekday = regexp.MustCompile(`^` + weekday + `\.?[, ] ?(.+)$|^(.+?),? ?(?:` + weekday + `|\((?:` + weekday + `|[月火水木金土日])\))$`)

// dateReadings gives the days that a text could mean. A month alone stands for its first day, unless it comes with a time or a weekday.
func dateReadings(text string, timed bool) (days []time.Time) {
	if serial := serialReadings(text); serial != nil && !timed {
		return serial
	}
	date := withWeekday.ReplaceAllString(text, "$1$2")
	for _, layout := range dateLayouts() {
		part := partsOf(layout, date)
		if part == nil || part["day"] == "" && (timed || date != text) {
			continue
		}
		year := wholeNumber(part["year"])
		if len(part["year"]) == 2 {
			year += 2000
		}
		for _, month := range monthsIn(part) {
			days = appendDay(days, year, month, wholeNumber(cmp.Or(part["day"], "1")))
		}
	}
	return days
}

// monthsIn gives the months that the parts of a date could mean. A word in another language could be any month's name.
func monthsIn(part map[string]string) []int {
	if part["month"] != "" {
		return []int{wholeNumber(part["month"])}
	}
	word, name := part["word"], part["word"]+part["english"]
	var all []int
	for month := time.January; month <= time.December; month++ {
		if len(name) >= len("jan") && strings.HasPrefix(strings.ToLower(month.String()), name) {
			return []int{int(month)}
		}
		all = append(all, int(month))
	}
	// Without a whole year, the word may be that of "15 to 26".
	if word != "" && (len(part["year"]) > 2 || shortMonths[word]) {
		return all
	}
	return nil
}

// serialReadings gives the days that a count of days could mean, which a spreadsheet shows for a date that has lost its format.
func serialReadings(text string) []time.Time {
	const first, last = 40_000, 99_999 // from 2009 to 2173
	n := wholeNumber(text)
	if n < first || n > last || text != strconv.Itoa(n) {
		return nil
	}
	days := []time.Time{time.Date(1899, time.December, 30+n, 0, 0, 0, 0, time.UTC)}
	year, a, b := 2000+n%100, n/1_00_00, n/1_00%100 // a spreadsheet also drops the zero of 041527
	return appendDay(appendDay(days, year, a, b), year, b, a)
}

// appendDay adds a day if the calendar has it.
func appendDay(days []time.Time, year, month, day int) []time.Time {
	if t := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC); int(t.Month()) == month && t.Day() == day {
		return append(days, t)
	}
	return days
}

// partsOf gives what the named groups of a layout have matched, or nil if the text doesn't fit.
func partsOf(layout *regexp.Regexp, text string) map[string]string {
	match := layout.FindStringSubmatch(text)
	if match == nil {
		return nil
	}
	part := map[string]string{}
	for i, name := range layout.SubexpNames() {
		part[name] += match[i]
	}
	return part
}

func wholeNumber(digits string) int {
	n, _ := strconv.Atoi(digits) // a part that is left out counts as 0
	return n
}
