package contacts

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/delimited"
	"meridian.example/meridian/internal/base/entry"
)

var (
	ionLine = regexp.MustCompile(`(?m)^[ \t]*a(dd)?[ \t]+(contact|range)[ \t]`)
	// ionMarker begins or ends a section of a file for ionstart. It names a program, and perhaps a host.
	ionMarker = regexp.MustCompile(`(?m)^[ \t]*##[ \t]+(begin|end)[ \t]+(\w+admin)\b[ \t]*(\S*)`)

	// otherCommands are ionadmin's commands that neither change contacts or ranges nor end its run.
	otherCommands = strings.Fields("? h e v 1 ^ ! b i l m r s x")
	// spelledOut has the words that people write for commands. ionadmin reads only their first letters.
	spelledOut = strings.Fields("add change delete quit help echo version brief info list manage run start")
)

const (
	// minConfidence leaves out the contacts that ION thinks more likely to fail than to happen.
	minConfidence = 0.5
	// maxOpenSections bounds the work for one line, which is run once for each section that it is in.
	maxOpenSections = 32
)

// ionFile gathers the plan from a file's runs of ionadmin: one for each of its sections, or else one for all of it.
type ionFile struct {
	start entry.Time
	// open has the sections that the current line is in. Those of several hosts can share lines.
	open             []ionSection
	contacts, ranges ionTable
	added            int
	unscheduled      int // registrations and hypothetical contacts
	unreached        int // contacts after the end of a run
}

type ionSection struct {
	name string
	line int
	run  *ionRun // nil if it is for another program
}

func readION(text string, start entry.Time) (bookings []booking, notes []string, _ error) {
	f := &ionFile{start: start, contacts: ionTable{}, ranges: ionTable{}}
	sectioned, number := ionMarker.MatchString(text), 0
	if !sectioned {
		f.begin("ionadmin", "", 0)
	}
	for line := range strings.Lines(text) {
		number++
		if err := f.read(number, line); err != nil {
			return nil, nil, err
		}
	}
	if !sectioned {
		f.contacts, f.ranges = f.open[0].run.contacts, f.open[0].run.ranges
	} else if len(f.open) > 0 {
		return nil, nil, atLine(f.open[0].line, fmt.Errorf(`this section has no "## end %.60s"; add that, unless the file was cut short`, f.open[0].name))
	}
	return f.bookings()
}

func (f *ionFile) read(number int, line string) error {
	if marker := ionMarker.FindStringSubmatch(line); marker != nil {
		return f.mark(number, marker[1], marker[2], marker[3])
	}
	command, _, _ := strings.Cut(line, "#")
	fields := strings.FieldsFunc(command, delimited.Blank)
	if len(fields) > 0 && slices.Contains(spelledOut, fields[0]) {
		fields[0] = fields[0][:1]
	}
	if len(fields) == 0 || slices.Contains(otherCommands, fields[0]) {
		return nil
	}
	if len(f.open) == 0 && ionLine.MatchString(line) {
		return atLine(number, errors.New(`this is outside the file's sections, so ionstart would skip it; move it into a "## begin ionadmin" section, or delete it`))
	}
	for _, section := range f.open {
		if section.run == nil {
			continue
		}
		if err := section.run.run(number, fields); err != nil {
			return atLine(number, err)
		}
	}
	return nil
}

// mark begins or ends a section, as ionstart.awk in ION's source does.
func (f *ionFile) mark(line int, edge, program, host string) error {
	name := strings.TrimSpace(program + " " + host)
	i := slices.IndexFunc(f.open, func(s ionSection) bool { return s.name == name })
	switch {
	case edge == "begin" && len(f.open) == maxOpenSections:
		return atLine(line, fmt.Errorf("at most %d sections can share lines", maxOpenSections))
	case edge == "begin":
		f.begin(program, name, line)
		return nil
	case i < 0:
		return atLine(line, fmt.Errorf(`this ends a section that has no "## begin %.60s"`, name))
	}
	run := f.open[i].run
	if f.open = slices.Delete(f.open, i, i+1); run == nil {
		return nil
	}
	return cmp.Or(f.contacts.merge(run.contacts), f.ranges.merge(run.ranges))
}

func (f *ionFile) begin(program, name string, line int) {
	section := ionSection{name: name, line: line}
	if program == "ionadmin" {
		section.run = &ionRun{file: f, reference: f.start, contacts: ionTable{}, ranges: ionTable{}}
	}
	f.open = append(f.open, section)
}

// bookings gives the contacts in the order of their lines, each with the delays of its ranges.
func (f *ionFile) bookings() (bookings []booking, notes []string, _ error) {
	ranges := map[nodePair][]ionPeriod{}
	for pair, periods := range f.ranges {
		ranges[pair] = slices.SortedFunc(maps.Values(periods), func(a, b ionPeriod) int { return cmp.Compare(a.start, b.start) })
	}
	unlikely := 0
	for _, p := range f.contacts.byLine() {
		if p.confidence < minConfidence {
			unlikely++
		} else if bookings = p.split(bookings, ranges[nodePair{p.from, p.to}]); len(bookings) > maxBookings {
			return nil, nil, errTooLong
		}
	}
	if unlikely > 0 {
		notes = append(notes, fmt.Sprintf("Left out %s with a confidence below %v.", counted(unlikely), minConfidence))
	}
	if f.unscheduled > 0 {
		notes = append(notes, fmt.Sprintf("Left out %s of the registration or hypothetical kind.", counted(f.unscheduled)))
	}
	if f.unreached > 0 {
		notes = append(notes, fmt.Sprintf("Left out %s after a q or a t, at which ionadmin stops.", counted(f.unreached)))
	}
	return bookings, notes, nil
}
