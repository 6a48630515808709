package sheet

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/words"
)

// objectToDate says what is wrong with a pay date, unless it has come in every reading. 01/02/2027 has two.
func objectToDate(cell string, now func() time.Time) string {
	const ahead, advice = "a date that may still be ahead", " (write it like 2027-03-31)"
	if t, err := words.ParseTime(cell); err == nil && strings.Contains(cell, ":") {
		if t.After(now()) {
			return ahead
		}
		return ""
	}
	readings := dateReadings(cell)
	if len(readings) == 0 {
		return "a date that can't be read" + advice
	}
	year, month, day := now().Date()
	latest := slices.MaxFunc(readings, time.Time.Compare)
	sinceMidnight, timed := writtenTime(cell)
	switch today := time.Date(year, month, day, 0, 0, 0, 0, time.UTC); {
	case slices.MinFunc(readings, time.Time.Compare).After(today):
		return ahead
	case latest.After(today):
		return ahead + ", since it can be read in several ways" + advice
	case timed && latest.Add(sinceMidnight).After(now()):
		return ahead + " by its time of day, which is in UTC unless it has a zone"
	}
	return ""
}

// shortDate matches a cell in lower case such as 15-dez-26.
var shortDate = regexp.MustCompile(`^\d\d?[- ][a-z]{3}[- ]\d\d([t ]\d\d?:\d\d.*)?$`)

// timeOfDay matches a time in lower case, with any offset, whose numbers are no part of a date.
var timeOfDay = regexp.MustCompile(`\d\d?:\d\d(:\d\d(\.\d+)?)?( ?([ap]\.?m|uhr|h)\b)?( ?(utc|gmt)?[+-][01]\d(:?\d\d|$))?|\b\d\d? ?([ap]\.?m|uhr|h(\d\d)?)\b`)

// timeParts splits a match of timeOfDay into hours, minutes, seconds, a or p, and its offset's sign, hours and minutes.
var timeParts = regexp.MustCompile(`^(\d+) ?[:h]?(\d*):?([\d.]*) ?([ap]?)[^+-]*([+-]?)(\d?\d?):?(\d*)`)

// zoneHours has the offsets of the zones that a date may name.
var zoneHours = map[string]int{
	"z": 0, "utc": 0, "gmt": 0, "wet": 0, "west": 1, "bst": 1, "cet": 1, "cest": 2,
	"edt": -4, "est": -5, "cdt": -5, "cst": -6, "mdt": -6, "mst": -7, "pdt": -7, "pst": -8,
}

// bareHour matches a number that is placed as an hour is, after "at" or alone before a zone. It must not pass for a year.
var bareHour = regexp.MustCompile(`\bat\s*\d|\s\d+\s*(` + strings.Join(slices.Sorted(maps.Keys(zoneHours)), "|") + `)\b`)

// writtenTime gives the time of day in a text in lower case, counted from the start of its date in UTC.
func writtenTime(text string) (sinceMidnight time.Duration, found bool) {
	parts := timeParts.FindStringSubmatch(timeOfDay.FindString(text))
	if parts == nil {
		return 0, false
	}
	count := func(digits string, unit time.Duration) time.Duration {
		n, _ := strconv.ParseFloat(digits, 64) // a part that is left out counts as 0
		return time.Duration(n * float64(unit))
	}
	const noon = 12 * time.Hour
	clock := count(parts[1], time.Hour) + count(parts[2], time.Minute) + count(parts[3], time.Second)
	if half := parts[4]; half == "p" && clock < noon {
		clock += noon
	} else if half == "a" && parts[1] == "12" {
		clock -= noon
	}
	if sign := parts[5]; sign != "" {
		return clock - count(sign+parts[6], time.Hour) - count(sign+parts[7], time.Minute), true
	}
	for _, word := range datePart.FindAllString(text, -1) {
		if hours, isZone := zoneHours[word]; isZone {
			return clock - time.Duration(hours)*time.Hour, true
		}
	}
	return clock, true
}

// A spreadsheet shows a date that has lost its format as a count of days. These are from 2009 to 2173.
const firstSerialDate, lastSerialDate = 40_000, 99_999

// plainWord matches the words that can't move a date: weekdays, and those that only join its parts.
var plainWord = regexp.MustCompile(`^((mon|tues?|wed(nes)?|thu(rs?)?|fri|sat(ur)?|sun)(day)?|(mon|diens|donners|frei|sams|sonn)tag|mittwoch|` +
	`(lun|mar|mercre|jeu|vendre|same)di|dimanche|lunes|martes|miércoles|jueves|viernes|sábado|domingo|日?[月火水木金土日]曜日|` +
	`t|st|nd|rd|th|at|de|г|[年月日년월일])$`)

// unknownSign matches a character that does more than part a date's words and numbers, such as > or +.
var unknownSign = regexp.MustCompile(`[^\pL\pM\p{Nd}\p{Pd}\p{Cf}\s_./\\,،、:()'’]`)

// ordinalOf matches the start of "1st of March".
var ordinalOf = regexp.MustCompile(`(\d)(st|nd|rd|th) of `)

// nthWeekday matches "4th Friday", whose number is no day.
var nthWeekday = regexp.MustCompile(`\b[1-5](st|nd|rd|th)\W*(mon|tue|wed|thu|fri|sat|sun)`)

// writtenDate is what a text in lower case has of a date.
type writtenDate struct {
	numbers []int
	// month is the one that it names in English, or 0. beforeMonth counts the numbers before that.
	month, beforeMonth int
	// unknown counts the words that are not understood, and beforeUnknown the numbers before the last.
	unknown, beforeUnknown int
}

func splitDate(text string) (d writtenDate) {
	parts := datePart.FindAllString(timeOfDay.ReplaceAllString(ordinalOf.ReplaceAllString(text, "$1 "), " "), -1)
	for _, part := range parts {
		if n, err := strconv.Atoi(part); err == nil {
			d.numbers = append(d.numbers, n)
		} else if t, err := time.Parse("Jan", part[:min(len(part), len("Jan"))]); err == nil && (len(part) == len("Jan") || strings.HasPrefix(strings.ToLower(t.Month().String()), part)) {
			d.month, d.beforeMonth = int(t.Month()), len(d.numbers)
		} else if _, isZone := zoneHours[part]; !isZone && !plainWord.MatchString(part) {
			d.unknown, d.beforeUnknown = d.unknown+1, len(d.numbers)
		}
	}
	if d.unknown > 0 && parts[0] == "mar" { // it may be a French or a Spanish Tuesday
		d.month = 0
	}
	return d
}

// dateReadings gives the days that a text in lower case could mean. A month alone stands for its first day.
func dateReadings(text string) (readings []time.Time) {
	rest := timeOfDay.ReplaceAllString(text, ":")
	if len(timeOfDay.FindAllString(text, 2)) > 1 || unknownSign.MatchString(rest) || bareHour.MatchString(rest) {
		return nil
	}
	d := splitDate(text)
	month, named := d.month, d.month == 0 && d.unknown == 1 && d.beforeUnknown == 1
	add := func(year, month, day int) {
		if year < 100 {
			year += 2000
		}
		if t := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC); year >= 1900 && year < 2200 && int(t.Month()) == month && t.Day() == day {
			readings = append(readings, t)
		}
	}
	switch n := d.numbers; {
	case named && len(n) == 2 && (max(n[0], n[1]) > 99 || shortDate.MatchString(text)): // a month's name in another language could be any month's
		for month := range 12 {
			add(n[1], month+1, n[0])
			add(n[0], month+1, n[1])
		}
	case d.unknown > 0, nthWeekday.MatchString(text): // it may be an era, or move the date as "end of" does
	case len(n) > 3, month != 0 && len(n) > 2: // a number is left over, so any could be the year
	case month != 0 && len(n) == 2 && n[0] > 31:
		add(n[0], month, n[1])
	case month != 0 && len(n) == 2 && (n[1] > 31 || d.beforeMonth == 1): // 15-19 May has no year
		add(n[1], month, n[0])
		add(n[0], month, n[1])
	case month != 0 && len(n) == 1 && n[0] > 31:
		add(n[0], month, 1)
	case len(n) == 3 && n[0] > 31:
		add(n[0], n[1], n[2])
	case len(n) == 3:
		add(n[2], n[1], n[0])
		add(n[2], n[0], n[1])
		add(n[0], n[1], n[2])
	case len(n) == 2 && max(n[0], n[1]) > 99:
		add(max(n[0], n[1]), min(n[0], n[1]), 1)
	case len(n) == 1 && text == strconv.Itoa(n[0]) && n[0] >= firstSerialDate && n[0] <= lastSerialDate:
		readings = append(readings, time.Date(1899, time.December, 30+n[0], 0, 0, 0, 0, time.UTC))
		add(n[0]%100, n[0]/1_00_00, n[0]/1_00%100) // a spreadsheet also drops the zero of 041527
		add(n[0]%100, n[0]/1_00%100, n[0]/1_00_00)
	case len(n) == 1 && n[0] > 1900_00_00:
		add(n[0]/1_00_00, n[0]/1_00%100, n[0]%100)
	}
	return readings
}
