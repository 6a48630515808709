package contacts

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// ionRun is one run of ionadmin. It follows ici/utils/ionadmin.c and ici/library/rfx.c in ION's source.
type ionRun struct {
	file             *ionFile
	reference        entry.Time // what relative times count from
	contacts, ranges ionTable
	ended            bool
}

func (s *ionRun) run(line int, fields []string) (err error) {
	switch verb, args := strings.Join(fields[:min(2, len(fields))], " "), fields[min(2, len(fields)):]; {
	case s.ended:
		if verb == "a contact" {
			s.file.unreached++
		}
	case fields[0] == "q" || fields[0] == "t":
		s.ended = true
	case verb == "a contact":
		return s.addContact(line, args)
	case verb == "a range":
		return s.addRange(line, args)
	case verb == "c contact":
		return s.change(args)
	case verb == "d contact":
		return s.remove(s.contacts, args)
	case verb == "d range":
		return s.remove(s.ranges, args)
	case verb == "@ 0":
		s.reference = s.file.start
	case fields[0] == "@" && len(fields) == 2:
		s.reference, err = s.time(fields[1])
	default:
		return fmt.Errorf(`%.40q is not one of ionadmin's commands, such as "a contact" and "a range"`, verb)
	}
	return err
}

func (s *ionRun) addContact(line int, args []string) error {
	if len(args) >= 4 && (args[0] == "-1" || args[0] == "0" || args[1] == "0") {
		s.file.unscheduled++
		return nil
	}
	if len(args) != 5 && len(args) != 6 {
		return errors.New("write a contact START END FROM TO BYTES_A_SECOND [CONFIDENCE]")
	}
	p, err := s.period(line, args)
	if err != nil {
		return err
	}
	return s.contacts.add(p)
}

func (s *ionRun) addRange(line int, args []string) error {
	if len(args) != 5 && len(args) != 6 {
		return errors.New("write a range START END FROM TO LIGHT_SECONDS")
	}
	p, err := s.period(line, args)
	if err != nil {
		return err
	}
	if seconds(p.value) > network.MaxDelay {
		return errDelay
	}
	p.end, p.confidence = Forever, 1 // it holds until the next one, since distances change slowly
	if err := s.ranges.add(p); err != nil || oneWay(p.from, p.to) {
		return err
	}
	p.from, p.to, p.implied = p.to, p.from, true
	return s.ranges.add(p)
}

// oneWay reports whether a range says nothing of the way back. In ION that is one from a higher node number to a lower.
func oneWay(from, to string) bool {
	a, badFrom := strconv.ParseUint(from, 10, 64)
	b, badTo := strconv.ParseUint(to, 10, 64)
	return badFrom == nil && badTo == nil && a > b
}

func (s *ionRun) period(line int, args []string) (ionPeriod, error) {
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
		return p, err
	}
	if p.end < p.start {
		return p, errBackwards
	}
	if s.file.added++; s.file.added > maxBookings {
		return p, errTooLong
	}
	return p, nil
}

// setValues reads a rate or a distance, and perhaps a confidence.
func (p *ionPeriod) setValues(args []string) (err error) {
	if p.value, err = ionNumber(args[0]); err == nil && len(args) > 1 {
		if p.confidence, err = strconv.ParseFloat(args[1], 64); err != nil || !(p.confidence >= 0 && p.confidence <= 1) {
			return fmt.Errorf("the confidence %.40q must be from 0 to 1", args[1])
		}
	}
	return err
}

func (s *ionRun) change(args []string) error {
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

func (s *ionRun) remove(table ionTable, args []string) error {
	if len(args) != 3 {
		return errors.New("write d contact START FROM TO, or d range START FROM TO")
	}
	pair := nodePair{nodeName(args[1]), nodeName(args[2])}
	switch args[0] {
	case "*":
		for start := range table[pair] {
			table.remove(pair, start)
		}
		delete(table, pair)
		return nil
	case "0", "-1":
		return nil
	}
	start, err := s.time(args[0])
	table.remove(pair, start)
	return err
}

func (s *ionRun) time(text string) (entry.Time, error) {
	if offset, relative := strings.CutPrefix(text, "+"); relative {
		v, err := ionNumber(offset)
		if err != nil {
			return 0, err
		}
		return absolute(s.reference.UTC().Add(seconds(v)))
	}
	t, err := time.Parse("2006/1/2-15:4:5", text)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a time; write +SECONDS, or a UTC time such as 2027/03/31-18:00:00", text)
	}
	return absolute(t)
}

// ionDecimal leaves out the numbers that ionadmin reads otherwise than people do: it takes 0100 for 64, and 1e6 for 1.
var ionDecimal = regexp.MustCompile(`^(0*[0-7]?|[1-9]\d*)(\.\d*)?$`)

func ionNumber(text string) (float64, error) {
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || !ionDecimal.MatchString(text) {
		return 0, fmt.Errorf("%.40q is not a number of 0 or more in plain digits, with no leading zero or exponent", text)
	}
	return v, nil
}
