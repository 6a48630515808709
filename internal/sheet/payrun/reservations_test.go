package payrun

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

// through gives a desk at the same outposts, whose calls a meddler changes.
func (d *desk) through(m meddler) *desk {
	other := &desk{t: d.t, net: d.net, outposts: map[entry.Outpost]Outpost{}}
	for home, outpost := range d.outposts {
		m.Outpost = outpost
		other.outposts[home] = m
	}
	return other
}

// waiter holds a run back once it has searched for duplicates.
type waiter struct {
	Outpost
	wait func()
}

func (w waiter) GetStatus(ctx context.Context, r *api.GetStatusRequest) (*api.Status, error) {
	w.wait()
	return w.Outpost.GetStatus(ctx, r)
}

func TestOfRunsThatPassTheSearchTogetherOnePays(t *testing.T) {
	d := newDesk(t)
	sheets := map[string][]string{
		"march":   {"r,a:1,a:9,1.00,Salary", "s,a:2,a:9,2.00,Salary", "t,b:1,a:9,3.00,Salary"},
		"2027-03": {"t,b:1,a:9,3.00,Salary", "s,a:2,a:9,2.00,SALARY", "r,a:1,a:9,1.00,Salary"},
		"March":   {"1,a:1,a:9,1.00,Salary", "2,a:2,a:9,2.00,Salary", "3,b:1,a:9,3.00,Salary"},
	}
	var searched, running sync.WaitGroup
	searched.Add(len(sheets))
	outcomes := make(chan string, len(sheets))
	for name, rows := range sheets {
		clerk, wait := d.through(meddler{}), sync.OnceFunc(func() { searched.Done(); searched.Wait() })
		clerk.outposts[0] = waiter{clerk.outposts[0], wait}
		running.Go(func() {
			defer wait()
			words := strings.Fields(clerk.pay(name, rows...))
			slices.Sort(words)
			outcomes <- strings.Join(words, " ")
		})
	}
	running.Wait()
	const stopped = "possible_duplicate possible_duplicate run_stopped"
	// A call that the client had to repeat is answered as a replay.
	paid := strings.NewReplacer("replayed", "new").Replace
	got := []string{paid(<-outcomes), paid(<-outcomes), paid(<-outcomes)}
	if slices.Sort(got); !slices.Equal(got, []string{"new new new", stopped, stopped}) {
		t.Errorf("the runs gave %q", got)
	}
}

func TestAnInterruptedRunKeepsItsRowsForAFewDays(t *testing.T) {
	d := newDesk(t)
	cutOff := d.through(meddler{beforePay: func(*api.PayBatchRequest) error { return errLost }})
	const resumed, abandoned = "r,a:1,a:9,1.00,Salary", "r,a:1,a:9,2.00,Salary"
	cutOff.expect("unsettled", "one", resumed)
	d.expect("possible_duplicate", "two", resumed)
	later := d.through(meddler{clockAhead: reservationPeriod - time.Hour})
	later.expect("possible_duplicate", "two", resumed)
	later.expect("new", "one", resumed)

	cutOff.expect("unsettled", "march", abandoned)
	d.through(meddler{clockAhead: RecentDays * 24 * time.Hour}).expect("new", "april", abandoned)
}

func TestRowsThatWereAllRefusedAreFreeForAnotherRun(t *testing.T) {
	d := newDesk(t)
	const row = "r,a:1,a:999,1.00,Salary"
	d.expect(api.ReasonUnknownPayee, "one", row)
	d.expect(api.ReasonUnknownPayee, "two", row)
	d.through(meddler{beforePay: func(*api.PayBatchRequest) error { return errLost }}).expect("unsettled", "three", row)
	d.expect("possible_duplicate", "four", row)
}
