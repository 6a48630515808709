package sheet

import "testing"

func TestAMonthIsTheSameHoweverASpreadsheetWritesIt(t *testing.T) {
	for _, c := range [][2]string{
		{"май 2027", "1 мая 2027"}, {"marzec 2027", "1 marca 2027"}, {"březen 2027", "1. března 2027"}, {"kovas 2027", "2027 kovo 1"},
		{"Μάρτιος 2027", "Μαρ-27"}, {"Μάιος 2027", "1 Μαΐου 2027"}, {"březen 2027", "III.27"}, {"III 2027", "březen 27"}, {"1. ledna", "1.I"},
	} {
		if !CouldHaveBecome(c[0], c[1]) {
			t.Errorf("%s is not seen in %s", c[0], c[1])
		}
	}
	for _, c := range [][2]string{
		{"Mar 2027", "May-27"}, {"Jun 2027", "Jul-27"}, {"June 2027", "July 2027"}, {"March 2027", "May 2027"}, {"март 2027", "май 2027"},
		{"II.27", "III.27"}, {"V.27", "VI.27"}, {"březen 2026", "III.27"}, {"Rent", "III.27"},
	} {
		if CouldHaveBecome(c[0], c[1]) {
			t.Errorf("%s is taken for %s", c[0], c[1])
		}
	}
}
