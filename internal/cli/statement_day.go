package cli

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/meridian/api"
)

func (c *statementCommand) checkDay() error {
	switch {
	case c.Day == nil:
	case *c.Day == 0:
		return errDayZero
	case c.Since.bound != nil || c.Until.bound != nil || c.By == "stamp" || c.Follow || c.Find != nil:
		return usagef("--day chooses the entries, so it can't go with --since, --until, --by, --follow or --find")
	}
	return nil
}

// day is the number of the day that is asked for, or 0.
func (c *statementCommand) day() uint64 {
	if c.Day == nil {
		return 0
	}
	return *c.Day
}

// hasBalances reports whether the statement is of a day or a period.
func (c *statementCommand) hasBalances() bool {
	return c.Day != nil || c.Since.bound != nil || c.Until.bound != nil
}

// noteDay takes in the day that the first page is of. An earlier release ignores the field that asks for one.
func (c *statementCommand) noteDay(summary *statementSummary, day *api.Day) error {
	if day != nil {
		summary.Day = newDayReport(day)
	} else if c.Day != nil {
		return fmt.Errorf("%s has no days until it has been upgraded", summary.At)
	}
	return nil
}

// transitLines makes the lines of a day's books that are no entries. Those that reverse the last day's come before the first entry, and the new ones after the last.
type transitLines struct {
	day           *api.Day
	before, after []transitLine
}

type transitLine struct {
	account string
	change  int64
}

// pass hands on a page of the books, with the lines that are due around it.
func (t *transitLines) pass(page *api.Books, take func(*api.Books) error) error {
	if page.Day != nil {
		t.day = page.Day
	}
	for _, a := range page.Accounts {
		if a.WasInTransitMinor != 0 {
			t.before = append(t.before, transitLine{strings.Clone(a.Account), -a.WasInTransitMinor})
		}
		if a.InTransitMinor != 0 {
			t.after = append(t.after, transitLine{strings.Clone(a.Account), a.InTransitMinor})
		}
	}
	var err error
	if len(page.Entries) > 0 {
		err = t.give(&t.before, take)
	}
	if err == nil {
		err = take(page)
	}
	if err == nil && page.NextPage == "" {
		t.before = append(t.before, t.after...)
		err = t.give(&t.before, take)
	}
	return err
}

func (t *transitLines) give(lines *[]transitLine, take func(*api.Books) error) error {
	for some := range slices.Chunk(*lines, api.MaxPage) {
		page := new(api.Books)
		for _, line := range some {
			page.Entries = append(page.Entries, t.day.InTransit(line.account, line.change))
		}
		if err := take(page); err != nil {
			return err
		}
	}
	*lines = nil
	return nil
}
