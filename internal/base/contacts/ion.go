package contacts

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

var ionLine = regexp.MustCompile(`(?m)^[ \t]*a[ \t]+(contact|range)[ \t]`)

// minConfidence leaves out the contacts that ION thinks more likely to fail than to happen.
const minConfidence = 0.5

// otherCommands are ionadmin's commands that don't change contacts or ranges.
var otherCommands = strings.Fields("? h e v 1 ^ b i l m r s t x")

type nodePair struct{ from, to string }

// ionPeriod is a contact, whose value is in bytes a second, or a range, whose value is in light seconds.
type ionPeriod struct {
	booking
	value, confidence float64
}

// ionTable holds contacts or ranges as ION identifies them: by their nodes and their start.
type ionTable map[nodePair]map[entry.Time]ionPeriod

// ionScript runs the commands of an ionrc file, which ION's manual page ionrc(5) describes.
type ionScript struct {
	start, reference entry.Time // the reference time at first, and now
	contacts, ranges ionTable
	added            int
	unscheduled      int // registrations and hypothetical contacts
}

func readION(text string, start entry.Time) (bookings []booking, notes []string, _ error) {
	s := &ionScript{start: start, reference: start, contacts: ionTable{}, ranges: ionTable{}}
	// A file for ionstart has sections for other programs, with commands of their own.
	number, otherSection := 0, false
	for line := range strings.Lines(text) {
		number++
		command, comment, _ := strings.Cut(line, "#")
		if marker := strings.Fields(comment); len(marker) >= 3 && marker[0] == "#" && strings.HasSuffix(marker[2], "admin") {
			otherSection = marker[1] == "begin" && marker[2] != "ionadmin"
		}
		fields := strings.FieldsFunc(command, delimited.Blank)
		if len(fields) == 0 || otherSection {
			continue
		}
		if fields[0] == "q" {
			break
		}
		if err := s.run(number, fields); err != nil {
			return nil, nil, atLine(number, err)
		}
	}
	return s.bookings()
}

func (s *ionScript) run(line int, fields []string) (err error) {
	switch verb, args := strings.Join(fields[:min(2, len(fields))], " "), fields[min(2, len(fields)):]; {
	case verb == "a contact":
		return s.addContact(line, args)
	case verb == "a range":
		if len(args) != 5 && len(args) != 6 {
			return errors.New("write a range START END FROM TO LIGHT_SECONDS")
		}
		if light, _ := ionNumber(args[4]); seconds(light) > network.MaxDelay {
			return errDelay
		}
		return s.add(s.ranges, line, args)
	case verb == "c contact":
		return s.change(args)
	case verb == "d contact":
		return s.remove(s.contacts, args)
	case verb == "d range":
		return s.remove(s.ranges, args)
	case verb == "@ 0":
		s.reference = s.start
	case fields[0] == "@" && len(fields) == 2:
		s.reference, err = s.time(fields[1])
	case !slices.Contains(otherCommands, fields[0]):
		return fmt.Errorf(`%.40q is not one of ionadmin's commands, such as "a contact" and "a range"`, verb)
	}
	return err
}

func (s *ionScript) addContact(line int, args []string) error {
	if len(args) >= 4 && (args[0] == "-1" || args[0] == "0" || args[1] == "0") {
		s.unscheduled++
		return nil
	}
	if len(args) != 5 && len(args) != 6 {
		return errors.New("write a contact START END FROM TO BYTES_A_SECOND [CONFIDENCE]")
	}
	return s.add(s.contacts, line, args)
}

func (s *ionScript) add(table ionTable, line int, args []string) error {
	p := ionPeriod{booking: booking{line: line, from: nodeName(args[2]), to: nodeName(args[3]), end: Forever}, confidence: 1}
	var badStart, badEnd error
	p.start, badStart = s.time(args[0])
	if args[1] != "-1" {
		p.end, badEnd = s.time(args[1])
	}
	if p.origin = p.start; strings.HasPrefix(args[0], "+") {
		p.origin = s.reference
	}
	if err := cmp.Or(badStart, badEnd, p.setValues(args[4:])); err != nil {
		return err
	}
	if p.end < p.start {
		return errBackwards
	}
	if s.added++; s.added > maxBookings {
		return errTooLong
	}
	pair := nodePair{p.from, p.to}
	if old, found := table[pair][p.start]; found && (old.end != p.end || old.value != p.value) {
		return fmt.Errorf("line %d has the same nodes and start, with other values; delete one of the two", old.line)
	}
	if table[pair] == nil {
		table[pair] = map[entry.Time]ionPeriod{}
	}
	table[pair][p.start] = p
	return nil
}

// setValues reads a rate or a distance, and perhaps a confidence.
func (p *ionPeriod) setValues(args []string) (err error) {
	if p.value, err = ionNumber(args[0]); err == nil && len(args) > 1 {
		if p.confidence, err = ionNumber(args[1]); err != nil || p.confidence > 1 {
			return fmt.Errorf("the confidence %.40q must be from 0 to 1", args[1])
		}
	}
	return err
}

func (s *ionScript) change(args []string) error {
	if len(args) != 4 && len(args) != 5 {
		return errors.New("write c contact START FROM TO BYTES_A_SECOND [CONFIDENCE]")
	}
	start, err := s.time(args[0])
	if err != nil {
		return err
	}
	periods := s.contacts[nodePair{nodeName(args[1]), nodeName(args[2])}]
	p, found := periods[start]
	if !found {
		return errors.New("no earlier line adds that contact; a file must hold the whole plan")
	}
	err = p.setValues(args[3:])
	periods[start] = p
	return err
}

func (s *ionScript) remove(table ionTable, args []string) error {
	if len(args) != 3 {
		return errors.New("write d contact START FROM TO, or d range START FROM TO")
	}
	pair := nodePair{nodeName(args[1]), nodeName(args[2])}
	switch args[0] {
	case "*":
		delete(table, pair)
		return nil
	case "0", "-1":
		return nil
	}
	start, err := s.time(args[0])
	delete(table[pair], start)
	return err
}

func (s *ionScript) time(text string) (entry.Time, error) {
	if offset, relative := strings.CutPrefix(text, "+"); relative {
		if v, err := ionNumber(offset); err == nil {
			return absolute(s.reference.UTC().Add(seconds(v)))
		}
	} else if t, err := time.Parse("2006/1/2-15:4:5", text); err == nil {
		return absolute(t)
	}
	return 0, fmt.Errorf("%.40q is not a time; write +SECONDS, or a UTC time such as 2027/03/31-18:00:00", text)
}

func ionNumber(text string) (float64, error) {
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || !(v >= 0) || math.IsInf(v, 0) {
		return 0, fmt.Errorf("%.40q is not a number of 0 or more", text)
	}
	return v, nil
}

// bookings gives the contacts in the order of their lines, each with the delays of its ranges.
func (s *ionScript) bookings() (bookings []booking, notes []string, _ error) {
	unlikely := 0
	for pair, periods := range s.contacts {
		ranges := s.ranges[pair]
		if len(ranges) == 0 {
			ranges = s.ranges[nodePair{pair.to, pair.from}]
		}
		ordered := slices.SortedFunc(maps.Values(ranges), func(a, b ionPeriod) int { return cmp.Compare(a.start, b.start) })
		for _, p := range periods {
			if p.confidence < minConfidence {
				unlikely++
			} else if bookings = p.split(bookings, ordered); len(bookings) > maxBookings {
				return nil, nil, errTooLong
			}
		}
	}
	slices.SortStableFunc(bookings, func(a, b booking) int { return cmp.Compare(a.line, b.line) })
	if unlikely > 0 {
		notes = append(notes, fmt.Sprintf("Left out %s with a confidence below %v.", counted(unlikely), minConfidence))
	}
	if s.unscheduled > 0 {
		notes = append(notes, fmt.Sprintf("Left out %s of the registration or hypothetical kind.", counted(s.unscheduled)))
	}
	return bookings, notes, nil
}

// split appends a contact, cut wherever a new range starts. Each part has the last range that
// started before it, or the first range if none did, since distances change slowly.
func (p ionPeriod) split(bookings []booking, ranges []ionPeriod) []booking {
	b := p.booking
	if b.rate, b.delay = bitRate(8*p.value), notGiven; len(ranges) == 0 {
		return append(bookings, b)
	}
	started, _ := slices.BinarySearchFunc(ranges, p.start+1, func(r ionPeriod, t entry.Time) int { return cmp.Compare(r.start, t) })
	for ranges = ranges[max(0, started-1):]; len(ranges) > 0; ranges = ranges[1:] {
		if b.end, b.delay = p.end, seconds(ranges[0].value); len(ranges) > 1 {
			b.end = min(p.end, ranges[1].start)
		}
		if bookings, b.start = append(bookings, b), b.end; b.end == p.end {
			break
		}
	}
	return bookings
}
