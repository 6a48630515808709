package payrun

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet"
)

// desk runs sheets against two real outposts, each time as if on another machine.
type desk struct {
	t        *testing.T
	net      *network.Network
	outposts map[entry.Outpost]Outpost
	dir      string // of the record of payers, if it is kept
	allow    []string
	retry    bool
	atomic   bool
	dry      bool
	last     *Run
	rows     []*Row // of the last run
	stuck    error  // of the last run
	// moreColumns ends the heading.
	moreColumns string
	// edit changes each row once it has been read.
	edit func(*sheet.Payment)
}

// newDesk also lets its test run beside others, since most of the time is spent waiting.
// Its outposts have no elections, so the only answers that are lost are those that the test loses.
func newDesk(t *testing.T) *desk {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: rig.Real})
	d := &desk{t: t, net: n.Network}
	config := client.Config{OnAttempt: tellItsRun}
	d.outposts = map[entry.Outpost]Outpost{0: n.Client(0, 0, config), 1: n.Client(1, 0, config)}
	return d
}

// runOf has the run that is sending each batch. A command's clients serve one run, but several desks share a test's.
var runOf sync.Map

func tellItsRun(a client.Attempt) {
	if run, ok := runOf.Load(a.Request); ok {
		run.(*Run).NoteAttempt(a)
	}
}

// ownCalls has one run told of the attempts at its own batches.
type ownCalls struct {
	Outpost
	run *Run
}

func (o ownCalls) PayBatch(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	runOf.Store(r, o.run)
	defer runOf.Delete(r)
	return o.Outpost.PayBatch(ctx, r)
}

func (o ownCalls) PayDatedBatch(ctx context.Context, r *api.PayDatedBatchRequest) (*api.PayBatchResponse, error) {
	runOf.Store(r, o.run)
	defer runOf.Delete(r)
	return o.Outpost.PayDatedBatch(ctx, r)
}

// pay runs rows that are written "reference,from,to,amount,memo", with a and b for
// the outposts. It gives each row's status, or its reason if it has one.
func (d *desk) pay(name string, lines ...string) string {
	d.t.Helper()
	text := strings.NewReplacer("a:", d.net.Name(0)+":", "b:", d.net.Name(1)+":").Replace("reference,from,to,amount,memo" + d.moreColumns + "\n" + strings.Join(lines, "\n") + "\n")
	payments, _, err := sheet.Payments(strings.NewReader(text), d.net, sheet.Options{})
	for i := range payments {
		if d.edit != nil {
			d.edit(&payments[i])
		}
	}
	payers := rig.Must(OpenPayers(cmp.Or(d.dir, d.t.TempDir()), d.net.ID, name))(d.t)
	defer payers.Close()
	d.last = &Run{
		Name: name, Network: d.net, Payers: payers, Outposts: map[entry.Outpost]Outpost{}, AllowedReferences: d.allow, RetryRefused: d.retry, Atomic: d.atomic, MayRead: func(entry.Account) bool { return true },
		MayPay: func(a entry.Account) error {
			if d.outposts[a.Home()] == nil {
				return errLost
			}
			return nil
		},
	}
	for home, outpost := range d.outposts {
		d.last.Outposts[home] = ownCalls{outpost, d.last}
	}
	rows := rig.Must(d.last.Prepare(rig.Must(payments, err)(d.t)))(d.t)
	d.rows = rows
	work := d.last.Pay
	if d.dry {
		work = d.last.Preview
	}
	if d.stuck = work(rig.Context(d.t), rows); (d.stuck != nil) != (len(having(Unsettled, rows)) > 0) {
		d.t.Errorf("%s: %d rows are unsettled, and the error is %v", name, len(having(Unsettled, rows)), d.stuck)
	}
	var outcomes []string
	for _, row := range rows {
		outcomes = append(outcomes, cmp.Or(row.Reason, row.Status.String()))
	}
	return strings.Join(outcomes, " ")
}

func (d *desk) expect(want, name string, lines ...string) {
	d.t.Helper()
	if got := d.pay(name, lines...); got != want {
		d.t.Errorf("%s: %q gave %s, want %s", name, lines, got, want)
	}
}

func TestOnlyAnExactRepeatIsADuplicate(t *testing.T) {
	d := newDesk(t)
	staff := func(payer, memo string) []string {
		return []string{"r," + payer + ",a:8,1.00," + memo, "s," + payer + ",a:9,2.00," + memo}
	}
	d.expect("new new", "first", staff("a:1", "Daily allowance")...)
	d.expect("possible_duplicate possible_duplicate", "again", staff("a:1", "daily  ALLOWANCE")...)
	d.expect("possible_duplicate run_stopped", "first", "x,a:1,a:8,1.00,Daily allowance", "y,a:1,a:8,1.01,Daily allowance")
	for _, memo := range []string{"Allowance, Olympus camp", "Allowance", "", "2027-03", "Mrz 27"} {
		d.expect("new new", "for "+memo, staff("a:1", `"`+memo+`"`)...)
		d.expect("possible_duplicate possible_duplicate", "again for "+memo, staff("a:1", `"`+memo+`"`)...)
	}
	d.expect("new", "march", "r,a:1,a:8,3.00,0327")
	d.expect("possible_duplicate", "march, saved by a spreadsheet", "s,a:1,a:8,3.00,327")
	d.expect("new new", "another payer", staff("a:2", "Daily allowance")...)
	d.expect("new new", "another outpost", staff("b:1", "Daily allowance")...)

	// Twins in one sheet are two payments, also if its first go paid only one.
	d.expect("new", "twins", "r,a:1,a:7,4.00,Shift")
	d.expect("replayed new", "twins", "r,a:1,a:7,4.00,Shift", "s,a:1,a:7,4.00,Shift")
}

func TestAnOverrideCoversOnlyTheRowsThatItNames(t *testing.T) {
	d := newDesk(t)
	rows := []string{"r,a:1,a:8,1.00,Lunch", "007,a:1,a:9,2.00,Lunch"}
	d.expect("new new", "monday", rows...)
	d.allow = []string{"R"}
	d.expect("run_stopped possible_duplicate", "tuesday", rows...)
	d.expect("new new", "wednesday", rows[0], "s,a:1,a:7,3.00,Lunch")
	d.allow = []string{"r", "7"}
	d.expect("new new", "tuesday", rows...)
	d.expect("replayed replayed", "tuesday", rows...)
	d.expect("key_reused replayed", "tuesday", "r,a:1,a:8,5.00,Lunch", rows[1])
}

// Its search starts before its last rows have been looked up.
func TestTheEndOfALongSheetIsChecked(t *testing.T) {
	d := newDesk(t)
	var rows []string
	for i := range firstRows {
		rows = append(rows, fmt.Sprintf("r%d,a:1,a:9,0.01,Part %[1]d", i))
	}
	const last = "last,a:2,a:8,1.00,Rent"
	d.expect("new", "one", last)
	for _, c := range [][2]string{{"two", " run_stopped possible_duplicate"}, {"one", " replayed"}} {
		if got := d.pay(c[0], append(rows, last)...); !strings.HasSuffix(got, c[1]) || c[0] == "one" && strings.Contains(got, "stopped") {
			t.Errorf("run %s ended with %s", c[0], got[len(got)-50:])
		}
	}
}

// meddler changes some of an outpost's calls.
type meddler struct {
	Outpost
	beforeSearch func() error
	beforePay    func(*api.PayBatchRequest) error
	clockAhead   time.Duration
	leapt        time.Duration // of that
	uncommitted  time.Duration // a leap beyond that
	afterLookUp  func(*api.LookUpKeysRequest, *api.LookUpKeysResponse)
}

func (m meddler) FindPayments(ctx context.Context, r *api.FindPaymentsRequest) (*api.FoundPayments, error) {
	if m.beforeSearch != nil {
		if err := m.beforeSearch(); err != nil {
			return nil, err
		}
	}
	return m.Outpost.FindPayments(ctx, r)
}

// reserves reports whether a batch only takes or gives up reservations.
func reserves(r *api.PayBatchRequest) bool {
	return r.Payments[0].AmountMinor == math.MaxInt64 && r.Payments[0].Memo != ""
}

func (m meddler) PayBatch(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	if m.beforePay != nil && !reserves(r) {
		if err := m.beforePay(r); err != nil {
			return nil, err
		}
	}
	return m.Outpost.PayBatch(ctx, r)
}

func (m meddler) GetStatus(ctx context.Context, r *api.GetStatusRequest) (*api.Status, error) {
	status, err := m.Outpost.GetStatus(ctx, r)
	if err == nil {
		status.Clock = timestamppb.New(status.Clock.AsTime().Add(m.clockAhead + m.uncommitted))
		if status.ClockCommitted != nil {
			status.ClockCommitted = timestamppb.New(status.ClockCommitted.AsTime().Add(m.clockAhead))
		}
		status.ClockSkipped = durationpb.New(status.ClockSkipped.AsDuration() + m.leapt)
	}
	return status, err
}

func (m meddler) LookUpKeys(ctx context.Context, r *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	response, err := m.Outpost.LookUpKeys(ctx, r)
	if err == nil && m.afterLookUp != nil {
		m.afterLookUp(r, response)
	}
	return response, err
}

func TestNoRowIsSentUnchecked(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	d.outposts[1] = meddler{Outpost: d.outposts[1], beforeSearch: func() error { return errLost }}
	d.expect("unsettled unsettled", "one", "r,a:1,a:9,1.00,", "s,b:1,a:9,2.00,")
	if got := fmt.Sprint(d.stuck); !strings.Contains(got, d.net.Name(1)+": looking for duplicates") {
		t.Errorf("the error is %s", got)
	}
}

// lookUpsFail is an outpost that stops answering look-ups after some.
type lookUpsFail struct {
	Outpost
	left *atomic.Int64
}

func (o lookUpsFail) LookUpKeys(ctx context.Context, r *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	if o.left.Add(-int64(len(r.Keys))) < 0 {
		return nil, errLost
	}
	return o.Outpost.LookUpKeys(ctx, r)
}

func TestACheckThatDidNotFinishPaysNothing(t *testing.T) {
	d := newDesk(t)
	var left atomic.Int64
	d.outposts[1] = lookUpsFail{d.outposts[1], &left}
	d.expect("unsettled unsettled", "short", "r,a:1,a:9,1.00,", "s,b:1,a:9,2.00,")

	var rows []string
	for i := range firstRows + 1 {
		rows = append(rows, fmt.Sprintf("r%d,b:1,b:9,0.01,Part %[1]d", i))
	}
	left.Store(firstRows + 1) // one begins the term
	sent := false
	cutOff := d.through(meddler{beforePay: func(*api.PayBatchRequest) error { sent = true; return errLost }})
	if got := cutOff.pay("long", rows...); sent || strings.Count(got, "unsettled") != len(rows) {
		t.Errorf("with the last row unchecked, sent is %v, and the rows begin %s", sent, got[:30])
	}
}

func TestARetypedMemoIsTheSame(t *testing.T) {
	d := newDesk(t)
	for i, c := range [][3]string{
		{"Hauptstraße 5", "HAUPTSTRASSE 5", "possible_duplicate"},
		{"HAUPTSTRASSE 5", "Hauptstraße 5", "possible_duplicate"},
		{"ΜΙΣΘΟΣ", "Μισθος", "possible_duplicate"},
		{"Mart maaşı", "MART MAAŞI", "possible_duplicate"},
		{"KIRA", "kıra", "possible_duplicate"},
		{"İKRAMİYE", "ikramiye", "possible_duplicate"},
		{"Invoice 0042", "Invoice 42", "possible_duplicate"},
		{"INV 42", "inv042", "possible_duplicate"},
		{"RF18 5390 0754 7034", "RF18539007547034", "possible_duplicate"},
		{"Bonus 1000", "Bonus 1 000", "possible_duplicate"},
		{"2027 03 bonus 1 000", "2027 3 bonus 1000", "possible_duplicate"},
		{"Invoice 101", "Invoice 110", "new"},
		{"2027 3", "202703", "new"},
		{"Invoice 10", "Invoice 1", "new"},
		{"Invoice 101", "Invoice 11", "new"},
		{"Invoice 0", "Invoice", "new"},
	} {
		row := fmt.Sprintf("r,a:1,a:9,%d.00,", i+1)
		d.expect("new", fmt.Sprint("first ", i), row+c[0])
		// By then only the search can tell, as the reservation has ended.
		d.through(meddler{clockAhead: 2 * reservationPeriod}).expect(c[2], fmt.Sprint("second ", i), row+c[1])
	}
}

func TestAChangedPayerIsFoundWithNoRecord(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	d.expect("new", "march", "r,a:1,a:9,1.00,Salary")
	d.expect("key_reused run_stopped", "march", "r,a:2,a:9,1.00,Salary", "s,a:2,a:8,1.00,Salary")
	for ctx := rig.Context(t); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		arrived := rig.Must(d.outposts[1].FindPayments(ctx, &api.FindPaymentsRequest{
			Outpost: d.net.Name(0), Within: durationpb.New(RecentDays * 24 * time.Hour), Digests: []uint32{ledger.AnyMemoDigest(entry.NewAccount(0, 9), 1_00)},
		}))(t)
		if len(arrived.Entries) > 0 {
			break
		}
	}
	d.expect("key_reused", "march", "r,b:2,a:9,1.00,Salary")
	d.expect("replayed record_missing", "march", "r,a:1,a:9,1.00,Salary", "s,a:2,a:9,1.00,Salary")
	d.expect("new", "march", "s,a:2,a:9,1.00,Salary")
}

func TestARowsOwnLatePaymentIsNoDuplicate(t *testing.T) {
	d := newDesk(t)
	delete(d.outposts, 1)
	home := d.outposts[0]
	var held *api.PayBatchRequest
	d.outposts[0] = meddler{Outpost: home, beforePay: func(r *api.PayBatchRequest) error { held = r; return errLost }}
	d.expect("unsettled", "one", "r,a:1,a:9,1.00,Salary")
	d.outposts[0] = meddler{Outpost: home, beforeSearch: func() error { _, err := home.PayBatch(t.Context(), held); return err }}
	d.expect("replayed", "one", "r,a:1,a:9,1.00,Salary")
}

func TestARowWhoseKeyWasLostStopsTheRun(t *testing.T) {
	d := newDesk(t)
	d.dir = t.TempDir()
	rows := []string{"r,a:1,a:9,1.00," + strings.Repeat("𝄞", entry.MaxMemoRunes)}
	for i := range api.MaxLookUps {
		rows = append(rows, fmt.Sprintf("s%d%s", i, strings.Replace(rows[0][1:], "1.00", "0.01", 1)))
	}
	home, allowed := d.outposts[0], false
	d.outposts[0] = meddler{Outpost: home, beforePay: func(*api.PayBatchRequest) error { return errLost }}
	d.pay("one", rows...)
	d.outposts[0] = meddler{
		Outpost:   home,
		beforePay: func(r *api.PayBatchRequest) error { allowed = r.Payments[0].AllowDuplicate; return nil },
		afterLookUp: func(request *api.LookUpKeysRequest, response *api.LookUpKeysResponse) {
			response.KeysLostUntil = timestamppb.Now()
			for i, key := range request.Keys {
				if key.AmountMinor == 1_00 {
					response.Results[i].DuplicateOf = "earlier"
				}
			}
		},
	}
	d.expect("possible_duplicate"+strings.Repeat(" run_stopped", api.MaxLookUps), "one", rows...)
	d.allow = []string{"r"}
	d.expect("new", "one", rows[0])
	if got := fmt.Sprint(d.last.Warnings()); !allowed || !strings.Contains(got, "as an allowed duplicate it is paid again") {
		t.Errorf("allow_duplicate was %v, and the warnings are %s", allowed, got)
	}
}

func TestARunWaitsItsTurn(t *testing.T) {
	d := newDesk(t)
	var sizes []int
	turn := false
	d.outposts[0] = meddler{Outpost: d.outposts[0], beforePay: func(r *api.PayBatchRequest) error {
		limited := &client.Error{Outcome: api.OutcomeUnavailable, Reason: api.ReasonRateLimited, RetryAfter: time.Hour}
		if len(r.Payments) > 2 {
			return limited
		}
		if turn = !turn; turn {
			limited.RetryAfter = time.Millisecond
			return limited
		}
		sizes = append(sizes, len(r.Payments))
		return nil
	}}
	d.expect("new new new new new", "one", "r,a:1,a:9,1,", "s,a:1,a:9,2,", "t,a:1,a:9,3,", "u,a:1,a:9,4,", "v,a:1,a:9,5,")
	if !slices.Equal(sizes, []int{2, 1, 2}) {
		t.Errorf("the batches had %v rows", sizes)
	}
}
