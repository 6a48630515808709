package sheet

import (
	"cmp"
	"fmt"
	"strings"
)

// maxProblems keeps a mistake in every row of a large sheet from flooding the screen.
const maxProblems = 20

// Problem is what is wrong with one row. Rows are numbered as in a spreadsheet, or by their lines in XML.
type Problem struct {
	Row     int    `json:"row"`
	Message string `json:"message"`
}

// Problems is the error of a sheet with rows that can't be used.
type Problems struct {
	First []Problem
	Count int
	what  string // is said of the rows, if they need no fixing
	unit  string // is what the numbers count, if not rows
}

func (p *Problems) unitName() string { return cmp.Or(p.unit, "row") }

// Add records a problem.
func (p *Problems) Add(row int, err error) {
	if p.Count++; len(p.First) < maxProblems {
		p.First = append(p.First, Problem{row, err.Error()})
	}
}

// Err is p, or nil if there are none.
func (p *Problems) Err() error {
	if p.Count == 0 {
		return nil
	}
	return p
}

func (p *Problems) Error() string {
	var lines []string
	for _, problem := range p.First {
		lines = append(lines, fmt.Sprintf("%s %d: %s", p.unitName(), problem.Row, problem.Message))
	}
	if more := p.Count - len(p.First); more > 0 {
		lines = append(lines, fmt.Sprintf("and %d more %ss", more, p.unitName()))
	}
	if p.Count == 1 {
		return lines[0]
	}
	return fmt.Sprintf("%d %ss %s:\n  %s", p.Count, p.unitName(), cmp.Or(p.what, "need fixing"), strings.Join(lines, "\n  "))
}
