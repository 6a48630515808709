package payrun

import (
	"testing"

	"meridian.example/meridian/internal/base/longtest"
)

func TestADryRunMakesEveryCheckThatStopsARun(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	const paid, other = "r,a:1,a:9,1.00,Salary", "t,a:1,a:8,3.00,Salary"
	d.expect("new", "march", paid)
	for _, d.dry = range []bool{true, false} {
		d.expect("key_reused run_stopped", "march", "r,a:1,a:9,2.00,Salary", other)
		d.expect("key_reused run_stopped", "march", "r,a:2,a:9,1.00,Salary", other)
		d.expect("replayed record_missing", "march", paid, "s,a:2,a:9,1.00,Salary")
		d.expect("possible_duplicate run_stopped", "renamed", paid, other)
		d.expect("new", "april", other)
	}
}
