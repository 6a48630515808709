package payrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/sheet"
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
	wait     func()
	searched *atomic.Bool
}

func (w waiter) FindPayments(ctx context.Context, r *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	w.searched.Store(true)
	return w.Outpost.FindPayments(ctx, r)
}

func (w waiter) LookUpKeys(ctx context.Context, r *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	if w.searched.Load() {
		w.wait()
	}
	return w.Outpost.LookUpKeys(ctx, r)
}

// race runs sheets that all search before any reserves, and gives each one's sorted outcomes, sorted.
func (d *desk) race(sheets map[string][]string) (got []string) {
	var searched, running sync.WaitGroup
	searched.Add(len(sheets))
	outcomes := make(chan string, len(sheets))
	for name, rows := range sheets {
		clerk, wait := d.through(meddler{}), sync.OnceFunc(func() { searched.Done(); searched.Wait() })
		clerk.outposts[0] = waiter{clerk.outposts[0], wait, new(atomic.Bool)}
		running.Go(func() {
			defer wait()
			words := strings.Fields(clerk.pay(name, rows...))
			slices.Sort(words)
			outcomes <- strings.Join(words, " ")
		})
	}
	running.Wait()
	for range sheets {
		// A call that the client had to repeat is answered as a replay.
		got = append(got, strings.ReplaceAll(<-outcomes, "replayed", "new"))
	}
	slices.Sort(got)
	return got
}

func TestOfRunsThatPassTheSearchTogetherOnePays(t *testing.T) {
	longtest.Slow(t)
	got := newDesk(t).race(map[string][]string{
		"march":   {"r,a:1,a:9,1.00,Salary", "s,a:2,a:9,2.00,Salary", "t,b:1,a:9,3.00,Salary"},
		"2027-03": {"t,b:1,a:9,3.00,Salary", "s,a:2,a:9,2.00,SALARY", "r,a:1,a:9,1.00,Salary"},
		"March":   {"1,a:1,a:9,1.00,Salary", "2,a:2,a:9,2.00,Salary", "3,b:1,a:9,3.00,Salary"},
	})
	const stopped = "possible_duplicate possible_duplicate run_stopped"
	if !slices.Equal(got, []string{"new new new", stopped, stopped}) {
		t.Errorf("the runs gave %q", got)
	}
}

func TestOfSheetsThatShareOneRowOnePays(t *testing.T) {
	d := newDesk(t)
	const shared, ann, bob = "r,a:2,a:9,1.00,Salary", "s,a:1,a:9,2.00,Salary", "t,a:3,a:9,3.00,Salary"
	got := d.race(map[string][]string{"ann": {shared, ann}, "bob": {shared, bob}, "cy": {"r,a:2,a:9,4.00,Salary"}})
	if !slices.Equal(got, []string{"new", "new new", "possible_duplicate run_stopped"}) {
		t.Errorf("the runs gave %q", got)
	}
	// The run that was stopped has let go of its other row.
	if got := d.pay("later", ann) + " " + d.pay("later", bob); got != "new possible_duplicate" && got != "possible_duplicate new" {
		t.Errorf("the rows that were not shared gave %s", got)
	}
}

func TestARetryReservesOnlyWhatItPays(t *testing.T) {
	d := newDesk(t)
	rows := []string{"r,a:1,a:9,1.00,Wage", "s,a:1,a:999,1.00,Wage"}
	after := func(days time.Duration) *desk {
		later := d.through(meddler{clockAhead: days * 24 * time.Hour})
		later.outposts[0] = forgetful{later.outposts[0]}
		return later
	}
	d.expect("new unknown_payee", "week 10", rows...)
	retry := after(6)
	retry.retry = true
	retry.expect("replayed unknown_payee", "week 10", rows...)
	after(7).expect("new unknown_payee", "week 11", rows...)
}

// forgetful is an outpost whose payments are all too old for a search.
type forgetful struct{ Outpost }

func (forgetful) FindPayments(context.Context, *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	return &api.FoundPayments{}, nil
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

func TestAReservationOutlastsALeapOfTheClock(t *testing.T) {
	d := newDesk(t)
	const row, leap = "r,a:1,a:9,1.00,Salary", 30 * 24 * time.Hour
	d.through(meddler{beforePay: func(*api.PayBatchRequest) error { return errLost }}).expect("unsettled", "one", row)
	d.through(meddler{clockAhead: leap, leapt: leap}).expect("possible_duplicate", "two", row)
}

// setClock waits until the first outpost has committed a reading of its clock. A first payment can bear the genesis's.
func (d *desk) setClock() {
	d.expect("new", "once the clock is set", "r,a:1,a:9,2.00,Salary")
	labtest.Await(d.t, "a committed clock", func() bool {
		status, err := d.outposts[0].GetStatus(d.t.Context(), &api.GetStatusRequest{})
		return err == nil && status.GetClockCommitted() != nil
	})
}

func TestALeapThatIsNotCommittedYetMovesNoReservation(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	const row = "r,a:1,a:9,1.00,Salary"
	d.setClock()
	d.through(meddler{uncommitted: 3 * reservationPeriod, beforePay: func(*api.PayBatchRequest) error {
		d.expect("possible_duplicate", "two", row)
		return nil
	}}).expect("new", "one", row)
}

func TestARunWaitsForALeapToBeCommitted(t *testing.T) {
	d := newDesk(t)
	d.setClock()
	d.outposts[0] = &returning{Outpost: d.outposts[0]}
	d.expect("new", "one", "r,a:1,a:9,1.00,Salary")
}

// returning is an outpost whose first status has the last reading from before an outage.
type returning struct {
	Outpost
	asked bool
}

func (o *returning) GetStatus(ctx context.Context, r *api.GetStatusRequest) (*api.Status, error) {
	status, err := o.Outpost.GetStatus(ctx, r)
	if status.GetClockCommitted() != nil && !o.asked {
		status.ClockCommitted.Seconds -= int64(3 * reservationPeriod / time.Second)
	}
	o.asked = true
	return status, err
}

// While Ann's command is held up, another of her run gives its reservation up, and Bob pays the row.
func TestACommandWhoseKeysWereUsedUpPaysNothing(t *testing.T) {
	d := newDesk(t)
	for i, retry := range []bool{false, true} {
		ann, row := fmt.Sprint("ann ", i), fmt.Sprintf("r,a:1,a:9,%d.00,Salary", i+1)
		second := d.through(meddler{})
		second.atomic = true
		meanwhile := sync.OnceFunc(func() {
			second.expect("batch_refused unknown_payee", ann, row, "s,a:1,a:999,1.00,Salary")
			d.expect("new", fmt.Sprint("bob ", i), row)
		})
		first := d.through(meddler{beforePay: func(*api.PayBatchRequest) error { meanwhile(); return nil }})
		first.retry = retry
		first.expect("unsettled", ann, row)
		first.expect("possible_duplicate", ann, row)
	}
}

// Ann's first command reserves the row. Her second, on another machine, signs too, and is held up. The first is then refused.
func TestARefusedAtomicRunLeavesALaterCommandItsReservation(t *testing.T) {
	d := newDesk(t)
	const row = "r,a:1,a:9,1.00,Salary"
	var held *api.PayBatchRequest
	second := d.through(meddler{beforePay: func(r *api.PayBatchRequest) error { held = r; return errLost }})
	meanwhile := sync.OnceFunc(func() { second.expect("unsettled", "ann", row) })
	first := d.through(meddler{beforePay: func(*api.PayBatchRequest) error { meanwhile(); return nil }})
	first.atomic = true
	first.expect("batch_refused unknown_payee", "ann", row, "s,a:1,a:999,1.00,Salary")
	d.expect("possible_duplicate", "bob", row)
	if late := rig.Must(d.outposts[0].PayBatch(t.Context(), held))(t).Answers[0]; late.Outcome != api.OutcomeAccepted {
		t.Errorf("Ann's second command got %s", late.Reason)
	}
}

// The first run read the clock two periods ago, and is held up again just before it pays.
func TestARunWhoseReservationsHaveEndedPaysNothing(t *testing.T) {
	d := newDesk(t)
	const row = "r,a:1,a:9,1.00,Salary"
	late := d.through(meddler{clockAhead: -2 * reservationPeriod, beforePay: func(*api.PayBatchRequest) error {
		d.expect("new", "two", row)
		return nil
	}})
	if late.expect("unsettled", "one", row); !errors.Is(late.stuck, errStale) {
		t.Errorf("the error is %v", late.stuck)
	}
	d.expect("possible_duplicate", "one", row)
}

func TestRowsThatWereAllRefusedAreFreeForAnotherRun(t *testing.T) {
	d := newDesk(t)
	const row = "r,a:1,a:999,1.00,Salary"
	d.expect(api.ReasonUnknownPayee, "one", row)
	d.expect(api.ReasonUnknownPayee, "two", row)
	d.through(meddler{beforePay: func(*api.PayBatchRequest) error { return errLost }}).expect("unsettled", "three", row)
	d.expect("possible_duplicate", "four", row)
}

func TestAReservationCoversARetypedMemo(t *testing.T) {
	d := newDesk(t)
	cutOff := d.through(meddler{beforePay: func(*api.PayBatchRequest) error { return errLost }})
	const row = "r,a:1,a:9,1.00,"
	cutOff.expect("unsettled", "one", row+"Salary 2027 03")
	d.expect("possible_duplicate", "two", row+"Salary 202703")
	d.expect("possible_duplicate", "three", row+"Salary 2027 3")
	d.expect("new", "four", row+"Salary 202730")
	d.expect("new", "one", row+"Salary 2027 03")
}

// markersVia hands the batches that take or give up reservations to a function.
type markersVia struct {
	Outpost
	send func(context.Context, *api.PayBatchRequest) (*api.PayBatchResponse, error)
}

func (m markersVia) PayBatch(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	if reserves(r) {
		return m.send(ctx, r)
	}
	return m.Outpost.PayBatch(ctx, r)
}

// Bob's first batch is settled just after the first part of Ann's, and he is cut off before he can give anything up.
func TestOfEqualSheetsOnePaysThoughBatchesAreSettledInParts(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	var rows []string
	for i := range 2 * api.BatchPart {
		rows = append(rows, fmt.Sprintf("r%d,a:1,a:9,0.01,Part %[1]d", i))
	}
	home, ann, bob := d.outposts[0], d.through(meddler{}), d.through(meddler{})
	annBegan, bobEnded := make(chan struct{}), make(chan struct{})
	letBobIn := sync.OnceFunc(func() { close(annBegan); <-bobEnded })
	ann.outposts[0] = markersVia{home, func(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
		whole := &api.PayBatchResponse{}
		for part := range slices.Chunk(r.Payments, api.BatchPart) {
			response, err := home.PayBatch(ctx, &api.PayBatchRequest{Payments: part})
			if letBobIn(); err != nil {
				return nil, err
			}
			whole.Answers = append(whole.Answers, response.Answers...)
		}
		return whole, nil
	}}
	var running sync.WaitGroup
	var annGot string
	began := false
	bob.outposts[0] = markersVia{home, func(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
		if began {
			return nil, errLost
		}
		began = true
		running.Go(func() { annGot = ann.pay("ann", rows...) })
		<-annBegan
		return home.PayBatch(ctx, r)
	}}
	bobGot := bob.pay("bob", rows...)
	close(bobEnded)
	running.Wait()
	if paid := strings.Count(annGot, "new") + strings.Count(annGot, "replayed"); paid != len(rows) || strings.Contains(bobGot, "new") {
		t.Errorf("Ann paid %d of %d rows, and Bob %d", paid, len(rows), strings.Count(bobGot, "new"))
	}
}

func TestARunThatFindsAnotherTakesNothingFromIt(t *testing.T) {
	d := newDesk(t)
	const row = "r,a:1,a:9,1.00,Salary"
	d.through(meddler{beforePay: func(*api.PayBatchRequest) error { return errLost }}).expect("unsettled", "one", row)
	later := d.through(meddler{clockAhead: reservationPeriod})
	// It is cut off after a batch of reservations has been settled.
	later.outposts[0] = markersVia{later.outposts[0], func(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
		_, err := d.outposts[0].PayBatch(ctx, r)
		return nil, cmp.Or(err, errLost)
	}}
	later.pay("two", row)
	d.through(meddler{clockAhead: reservationPeriod}).expect("new", "one", row)
}

// longSheets gives two that differ. Bob's is Ann's without one row of her first batch, so his first batch ends with the row that begins her second.
func (d *desk) longSheets() (anns, bobs []string, onlyAnns string) {
	for i := range api.BatchPart + 1 {
		anns = append(anns, fmt.Sprintf("r%d,a:1,a:9,0.01,Part %[1]d", i))
	}
	text := strings.ReplaceAll("reference,from,to,amount,memo\n"+strings.Join(anns, "\n"), "a:", d.net.Name(0)+":")
	payments, _, err := sheet.Payments(strings.NewReader(text), d.net, sheet.Options{})
	var rows []*Row
	for _, p := range rig.Must(payments, err)(d.t) {
		rows = append(rows, &Row{Payment: p, Status: New, memo: bareMemo(p.Memo)})
	}
	first := slices.Index(rows, reservations(groupAlike(rows))[0][0].owner)
	return anns, slices.Delete(slices.Clone(anns), first, first+1), anns[first]
}

// Ann signs her first batch and then Bob his. Neither gives anything up until each has found the other.
func TestRunsThatBothStopPayNothingAndEitherCanBeRunAgain(t *testing.T) {
	longtest.Slow(t)
	for name, bobAhead := range map[string]time.Duration{"long sheets that differ": 0, "one sheet as a period ends": reservationPeriod} {
		for again, other := range map[string]string{"ann": "bob", "bob": "ann"} {
			t.Run(name+", "+again, func(t *testing.T) {
				d := newDesk(t)
				const row = "r,a:1,a:9,1.00,Salary"
				sheets := map[string][]string{"ann": {row}, "bob": {row}}
				if bobAhead == 0 {
					sheets["ann"], sheets["bob"], _ = d.longSheets()
				}
				// start lets a run go on to its first batch of reservations. It pauses before and after each such batch.
				got := map[string]string{}
				start := func(run string, ahead time.Duration) (step func() (struct{}, bool), finish func()) {
					step, finish = iter.Pull(func(pause func(struct{}) bool) {
						clerk := d.through(meddler{clockAhead: ahead})
						home := clerk.outposts[0]
						clerk.outposts[0] = markersVia{home, func(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
							pause(struct{}{})
							defer pause(struct{}{})
							return home.PayBatch(ctx, r)
						}}
						got[run] = clerk.pay(run, sheets[run]...)
					})
					step()
					return step, finish
				}
				ann, finishAnn := start("ann", 0)
				bob, finishBob := start("bob", bobAhead)
				for range 2 {
					ann()
					bob()
				}
				finishAnn()
				finishBob()
				paid := func(outcomes string) int { return strings.Count(outcomes, "new") + strings.Count(outcomes, "replayed") }
				for run := range sheets {
					if paid(got[run]) > 0 || !strings.Contains(got[run], api.ReasonPossibleDuplicate) {
						t.Fatalf("%s was not stopped: %.60s", run, got[run])
					}
				}
				later := d.through(meddler{clockAhead: bobAhead})
				if n := paid(later.pay(again, sheets[again]...)); n != len(sheets[again]) {
					t.Errorf("run again, it paid %d of %d rows", n, len(sheets[again]))
				}
				if n := paid(later.pay(other, sheets[other]...)); n > 0 {
					t.Errorf("the other then paid %d rows", n)
				}
			})
		}
	}
}

// Each takes one of the rows that they share, and is cut off before it can give anything up.
func TestOfInterruptedLongSheetsThatDifferOneGivesWay(t *testing.T) {
	d := newDesk(t)
	anns, bobs, onlyAnns := d.longSheets()

	// interrupted is a desk that calls before, sends one batch of reservations, and is cut off.
	interrupted := func(before func()) *desk {
		clerk, sent := d.through(meddler{}), false
		clerk.outposts[0] = markersVia{d.outposts[0], func(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
			if !sent {
				sent = true
				before()
				rig.Must(d.outposts[0].PayBatch(ctx, r))(t)
			}
			return nil, errLost
		}}
		return clerk
	}
	interrupted(func() { interrupted(func() {}).pay("ann", anns...) }).pay("bob", bobs...)

	if ann := d.pay("ann", anns...); !strings.Contains(ann, api.ReasonPossibleDuplicate) || strings.Contains(ann, "new") {
		t.Errorf("Ann was not stopped: %.60s", ann)
	}
	if paid := strings.Count(d.pay("bob", bobs...), "new"); paid != len(bobs) {
		t.Errorf("Bob paid %d of %d rows", paid, len(bobs))
	}
	d.expect("new", "ann", onlyAnns)
}

func TestARunThatGivesWayCancelsItsPaymentOnTheWay(t *testing.T) {
	d := newDesk(t)
	const own, bobs = "r,a:1,a:9,1.00,Salary", "s,a:1,a:9,2.00,Salary"
	var held *api.PayBatchRequest
	cutOff := d.through(meddler{beforePay: func(r *api.PayBatchRequest) error { held = r; return errLost }})
	cutOff.expect("unsettled", "bob", bobs)
	cutOff.expect("unsettled", "ann", own)
	d.expect("run_stopped possible_duplicate", "ann", own, bobs)
	d.expect("new", "cy", own)
	if late := rig.Must(d.outposts[0].PayBatch(t.Context(), held))(t).Answers[0]; late.Outcome == api.OutcomeAccepted {
		t.Errorf("Ann's first attempt was paid too, as %s", late.Id)
	}
}

func TestARefusedAtomicRunCancelsItsEarlierBatch(t *testing.T) {
	d := newDesk(t)
	const row = "r,a:1,a:9,1.00,Salary"
	var held *api.PayBatchRequest
	cutOff, ann := d.through(meddler{beforePay: func(r *api.PayBatchRequest) error { held = r; return errLost }}), d.through(meddler{})
	cutOff.atomic, ann.atomic = true, true
	cutOff.expect("unsettled", "ann", row)
	ann.expect("batch_refused unknown_payee", "ann", row, "s,a:1,a:999,1.00,Salary")
	d.expect("new", "bob", row)
	if late := rig.Must(d.outposts[0].PayBatch(t.Context(), held))(t); late.Outcome == api.OutcomeAccepted {
		t.Errorf("Ann's first batch was paid too, as %s", late.Answers[0].Id)
	}
}
