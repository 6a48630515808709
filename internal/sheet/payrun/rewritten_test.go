package payrun

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestAReferenceThatBecameADateIsNotPaidAgainInItsRun(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	// By then only the run's record can tell.
	later := d.through(meddler{clockAhead: 4 * reservationPeriod})
	later.outposts[0] = forgetful{later.outposts[0]}
	d.dir = t.TempDir()
	later.dir = d.dir
	const stopped, paid = "replayed possible_duplicate", "replayed new"
	for i, c := range [][3]string{
		{"March-27", "Rent", stopped}, {"Mar-2027", "rent", stopped}, {"1 March 2027", "Rent", stopped}, {`"Monday, March 1, 2027"`, "Rent", stopped},
		{"kovas-27", "Rent", stopped}, {"มี.ค.-70", "Rent", stopped}, {"1 de marzo de 2027", "Rent", stopped}, {"2027. március 1.", "Rent", stopped},
		{"2027-03-01", "Rent", stopped}, {"46447", "Rent", stopped},
		{"April-27", "April rent", paid}, {"2027-04-emp-01", "Rent", paid}, {"inv-1042", "Rent", paid}, {"17", "Rent", paid},
	} {
		run, kept := fmt.Sprint("run ", i), fmt.Sprintf("kept,a:1,a:8,%d.00,Rent", i+1)
		row := func(reference, memo string) string { return fmt.Sprintf("%s,a:1,a:9,%d.00,%s", reference, i+1, memo) }
		if i == 0 { // so that it is paid by its second attempt
			d.expect("unknown_payee", run, "2027-03,a:1,a:999,1.00,Rent")
		}
		d.expect("new new", run, kept, row("2027-03", "Rent"))
		later.expect(c[2], run, kept, row(c[0], c[1]))
	}
	for i, c := range [][3]string{
		{"2027-03", "March-27", stopped}, {"2027-03", "มี.ค.-70", stopped}, {"2027-03", "01/03/2027", stopped}, {"3-1", "01-Mar", stopped},
		{"March 2027", "Mar-27", stopped}, {"März 2027", "Mrz 27", stopped}, {"March 2027", "2027-03-01", stopped}, {"March 2027", "46447", stopped},
		{"Wages for week 1", "Wages for week 2", paid}, {"March 2027", "April 2027", paid}, {"March 2027", "May 2027", paid}, {"Invoice 1", "Invoice 2", paid},
		{"2027-03", "2027-04", paid}, {"45011", "45021", paid}, {"Rent", "March-27", paid},
	} {
		run := fmt.Sprint("memo ", i)
		d.expect("new", run, fmt.Sprintf("2027-03,a:1,a:7,%d.00,%s", i+1, c[0]))
		later.expect(strings.TrimPrefix(c[2], "replayed "), run, fmt.Sprintf("March-27,a:1,a:7,%d.00,%s", i+1, c[1]))
	}
	// Beside the first reference it is a second payment, and so it is once it is named.
	later.expect("replayed new", "run 0", "2027-03,a:1,a:9,1.00,Rent", "April-27,a:1,a:9,1.00,Rent")
	later.allow = []string{"Mar-2027"}
	later.expect("new", "run 1", "Mar-2027,a:1,a:9,2.00,Rent")
}
