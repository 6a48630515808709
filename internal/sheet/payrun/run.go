// Package payrun pays the rows of a sheet, each at most once, however often the
// sheet is run, sorted, edited or interrupted.
//
// A row has a chain of keys, made from the run's name, its reference and an
// attempt number. An attempt is sent only once the ledger has recorded the one
// before as refused, so at most one in a chain is ever accepted. A retried or edited
// row moves on from any recorded refusal, and any row from the run's own marker. No row
// is sent past a CancelPayment, or away from a key that its sender holds.
//
// The ledger scopes keys to the payer, so each payer has a chain of its own. An
// outpost keeps the references that staff have paid, and lets no second payer pay one to the same payee.
// It can't know another outpost's, so Payers also records whose chain a reference is
// using, and a row moves on only after its old chain has been closed with a refusal.
//
// Keys can't tell that a run was renamed or its references were. So nothing is
// sent until every row has been looked up, and compared with recent payments.
// One row that conflicts with its run, or may be a duplicate, stops them all,
// and so does a check that doesn't finish.
// Two runs could pass that check at the same moment, so each then reserves its rows.
//
// If a run's payers move between outposts that it can't all call, every command of it needs the same Payers.
package payrun

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/sheet"
)

// Outpost is the part of a client that a run needs.
type Outpost interface {
	PayBatch(context.Context, *api.PayBatchRequest) (*api.PayBatchResponse, error)
	PayDatedBatch(context.Context, *api.PayDatedBatchRequest) (*api.PayBatchResponse, error)
	LookUpKeys(context.Context, *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error)
	FindPayments(context.Context, *api.FindPaymentsRequest) (*api.FoundPayments, error)
	GetBalance(context.Context, *api.GetBalanceRequest) (*api.Balance, error)
	GetStatus(context.Context, *api.GetStatusRequest) (*api.Status, error)
}

// Status is what became of a row.
type Status uint8

// The statuses.
const (
	Unsettled Status = iota // not sent, or not answered
	New                     // paid now
	Replayed                // paid earlier
	Refused                 // not paid as the sheet has it
)

func (s Status) String() string { return [...]string{"unsettled", "new", "replayed", "refused"}[s] }

// Reasons for a refused row, beside those of the API.
const (
	// ReasonRunStopped means that the row was not sent, because another one stopped the run.
	ReasonRunStopped = "run_stopped"
	// ReasonInDoubt means that the row has a refusal which, since a restore, the outpost can't vouch for.
	ReasonInDoubt = "refusal_in_doubt"
	// ReasonRecordMissing means that only the Payers with which the run began could tell whether another account has paid the row.
	ReasonRecordMissing = "record_missing"
	// ReasonOldPayDate means that the row is unpaid, and has a pay date so long past that it may be misread.
	ReasonOldPayDate = "old_pay_date"
)

// Row is a payment and what has become of it.
type Row struct {
	sheet.Payment
	Status Status
	// ID names the accepted payment. A Refused row has one if it was paid earlier, with other details.
	ID              string
	Reason, Message string
	// DuplicateOf is the payment that a possible duplicate repeats, and KeyLost says that a restore lost that one's key.
	DuplicateOf string
	KeyLost     bool

	memo        string // its Text, bare
	chain       chainID
	attempt     uint32
	cancelled   uint32 // how many keys have been cancelled since its last refusal
	edited      bool   // since that refusal
	allowed     bool   // to repeat a payment
	recorded    bool   // the ledger has recorded its refusal
	outstanding bool   // this command has sent it, and has no refusal that the ledger recorded
}

func (r *Row) settle(status Status, id, reason, message string) {
	r.Status, r.ID, r.Reason, r.Message, r.recorded = status, id, reason, message, false
}

// refuse settles a row with a refusal that the ledger has recorded for it.
func (r *Row) refuse(reason, message string) {
	r.settle(Refused, "", reason, message)
	r.recorded = reason != ReasonInDoubt
}

// Rejected reports whether the ledger has recorded a refusal of the row, or another payment under its reference.
// Any other refused row may have been paid, or may be by the next run of the same sheet.
func (r *Row) Rejected() bool { return r.Status == Refused && (r.recorded || r.ID != "") }

// Conflicts reports whether the row's reference has been used in its run for another payment, or may have been.
func (r *Row) Conflicts() bool {
	return r.Status == Refused && (r.ID != "" || r.Reason == api.ReasonPayerChanged)
}

// Stops reports whether the row keeps its whole run from being paid.
func (r *Row) Stops() bool {
	return r.Conflicts() || r.Reason == api.ReasonPossibleDuplicate || r.Reason == ReasonRecordMissing || r.Reason == ReasonOldPayDate
}

// Stage is what a run is doing.
type Stage string

// The stages.
const (
	Checking Stage = "Checking"
	Paying   Stage = "Paying"
)

// Run is one attempt at paying a sheet.
type Run struct {
	Name    string
	Network *network.Network
	// Outposts has a client for each outpost that can be called, and MayPay
	// says why the token can't pay from an account, if it can't.
	Outposts map[entry.Outpost]Outpost
	MayPay   func(entry.Account) error
	// MayRead says whether the token can see an account.
	MayRead func(entry.Account) bool
	Payers  *Payers
	// Atomic pays all rows that are not yet paid, or none.
	Atomic bool
	// RetryRefused tries rows again that were refused and have not been edited since.
	RetryRefused bool
	// AllowDuplicate says that unpaid rows are new, whatever payments they repeat.
	// AllowedReferences says so of only some rows.
	AllowDuplicate    bool
	AllowedReferences []string
	// ReserveAtOnce is how many batches of reservations may be on their way together. A holder's token has room for only one.
	ReserveAtOnce int
	// Progress, if set, is told how many rows a stage has dealt with, from several goroutines.
	Progress func(stage Stage, done, total int64)

	mu       sync.Mutex
	warnings []string
	lastPaid time.Time               // of the rows that were paid earlier
	keysLost [entry.MaxOutposts]bool // in a restore

	terms      [entry.MaxOutposts]term
	alongside  int      // the rows of other calls that share the line with each, while reservations are made together
	unanswered sync.Map // the keys of attempts that were left in doubt
}

// Warnings says what the checks could not be sure of.
func (r *Run) Warnings() []string { return slices.Sorted(slices.Values(r.warnings)) }

// LastPaid is when the latest of the replayed rows was paid.
func (r *Run) LastPaid() time.Time { return r.lastPaid }

func (r *Run) warn(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.warnings = append(r.warnings, fmt.Sprintf(format, args...))
}

// Prepare checks that the run can send every payment. It calls no outpost.
func (r *Run) Prepare(payments []sheet.Payment) ([]*Row, error) {
	if r.Atomic && len(payments) > api.MaxBatch {
		return nil, fmt.Errorf("it has %d payments, and --atomic takes at most %d; split it, or leave out --atomic", len(payments), api.MaxBatch)
	} else if r.Atomic && !fitOneBatch(payments) {
		return nil, fmt.Errorf("with its texts it may take over %d MiB, which is the most for --atomic; split it, or leave out --atomic", api.MaxBatchBytes>>20)
	}
	var problems sheet.Problems
	slab, rows := make([]Row, len(payments)), make([]*Row, len(payments))
	var filling sync.WaitGroup
	for first := 0; first < len(payments); first += api.MaxBatch {
		filling.Go(func() { r.fill(slab[first:], payments[first:min(first+api.MaxBatch, len(payments))]) })
	}
	for i, p := range payments {
		rows[i] = &slab[i]
		if err := r.MayPay(p.From); err != nil {
			problems.Add(p.Row, err)
		} else if first := payments[0]; r.Atomic && p.From.Home() != first.From.Home() {
			problems.Add(p.Row, fmt.Errorf("its payer is at another outpost than that of row %d, and --atomic works at one; split the sheet, or leave out --atomic", first.Row))
		}
	}
	filling.Wait()
	return rows, cmp.Or(problems.Err(), r.allowDuplicates(rows))
}

// fill makes the rows of some payments.
func (r *Run) fill(slab []Row, payments []sheet.Payment) {
	prefix := fmt.Appendf(nil, "meridian run 1\x00%s\x00", sheet.Identity(r.Name))
	text := prefix
	for i, p := range payments {
		text = append(text[:len(prefix)], p.Identity...)
		sum := sha256.Sum256(text)
		if p.OriginalKey != "" { // under any run name, it must find its reservation, and what the fifth release paid under later keys
			sum = sha256.Sum256(fmt.Appendf(nil, "meridian key 1\x00%d\x00%s", uint32(p.From), p.OriginalKey))
		}
		slab[i] = Row{Payment: p, chain: chainID(sum[:])}
		if i > 0 && p.Text() == slab[i-1].Text() { // as in most sheets
			slab[i].memo = slab[i-1].memo
		} else {
			slab[i].memo = bareMemo(p.Text())
		}
	}
}

// Preview settles what needs no sending, and marks the rows that Pay would send as New.
// It changes nothing. Its error says why some rows are left Unsettled.
func (r *Run) Preview(ctx context.Context, rows []*Row) error {
	_, stuck := r.check(ctx, rows, false)
	return stuck
}

// check is Preview. With reserve, it also keeps other runs from paying the New rows.
func (r *Run) check(ctx context.Context, rows []*Row, reserve bool) (reserved [entry.MaxOutposts][]*reservation, _ error) {
	groups := make(chan [][]reservation, 1)
	go func() { groups <- groupAlike(rows) }()
	s, stuck := r.recallAndSearch(ctx, rows)
	if stuck == nil {
		stuck = r.findPaidReferences(ctx, rows)
	}
	refuseOldDates(rows)
	r.warnOfLostKeys(rows)
	if alike := <-groups; stuck == nil {
		reserved = reservations(alike)
		stuck = r.findDuplicates(ctx, s, rows)
	}
	if stuck == nil {
		stuck = r.findRewritten(ctx, rows)
	}
	if r.holdBack(rows, stuck); r.Atomic && !r.RetryRefused {
		stuck = cmp.Or(stuck, r.recallBatch(ctx, having(New, rows)))
	}
	if stuck == nil {
		stuck = r.refuseNewPayers(ctx, rows, &reserved)
	}
	if r.holdBack(rows, stuck); stuck == nil {
		stuck = r.reserve(ctx, &reserved, reserve)
	}
	r.holdBack(rows, stuck)
	return reserved, stuck
}

func refuseOldDates(rows []*Row) {
	for _, row := range rows {
		if row.Status == New && row.OldDate != nil {
			row.settle(Refused, "", ReasonOldPayDate, row.OldDate.Error())
		}
	}
}

// holdBack leaves no row New unless the whole sheet may be paid. Stuck is why a check didn't finish.
func (r *Run) holdBack(rows []*Row, stuck error) {
	switch {
	case slices.ContainsFunc(rows, (*Row).Stops):
		settleAll(having(New, rows), Refused, ReasonRunStopped, "it was not sent, since another row stopped the run")
	case stuck != nil:
		settleAll(having(New, rows), Unsettled, "", "")
	case r.Atomic && len(having(Refused, rows)) > 0:
		settleAll(having(New, rows), Refused, reasonBatchRefused, batchRefused)
	}
}

// firstRows is how many rows of a long sheet are looked up before its search starts.
const firstRows = api.MaxBatch

// recallAndSearch looks every row up, and searches for recent payments like the New ones.
func (r *Run) recallAndSearch(ctx context.Context, rows []*Row) (s *search, stuck error) {
	advance, rest := r.counter(Checking, len(rows)), rows
	oneOutpost := !slices.ContainsFunc(rows, func(row *Row) bool { return row.From.Home() != rows[0].From.Home() })
	var searching sync.WaitGroup
	defer searching.Wait()
	if oneOutpost && len(rows) > firstRows {
		// If a long sheet's first rows are all unpaid, the rest most likely are too, and the search need not wait for them.
		if stuck = r.recall(ctx, rows[:firstRows], advance); stuck != nil {
			return nil, stuck
		}
		if rest = rows[firstRows:]; len(having(New, rows)) == firstRows {
			early := new(search)
			searching.Go(func() {
				*early = *newSearch(rows)
				early.run(ctx, r)
			})
			s = early
		}
	}
	if stuck = r.recall(ctx, rest, advance); stuck == nil && s == nil {
		s = newSearch(having(New, rows))
		s.run(ctx, r)
	}
	return s, stuck
}

// Pay settles the rows. Its error says why some are left Unsettled.
func (r *Run) Pay(ctx context.Context, rows []*Row) error {
	reserved, stuck := r.check(ctx, rows, true)
	defer r.release(ctx, &reserved, stuck == nil && slices.ContainsFunc(rows, (*Row).Stops))
	if stuck == nil {
		if stuck = r.claim(ctx, having(New, rows)); stuck == nil {
			stuck = r.fillHoles(ctx, having(New, rows))
		}
		r.holdBack(rows, stuck)
	}
	ready := having(New, rows)
	settleAll(ready, Unsettled, "", "")
	if stuck == nil && !slices.ContainsFunc(rows, (*Row).Stops) { // or else the record would pass for that of the whole run
		r.Payers.set(slices.Concat(having(Replayed, rows), ready))
	}
	r.Payers.set(slices.DeleteFunc(having(Refused, rows), func(row *Row) bool { // a cancellation is found only under its payer
		return row.Reason != api.OutcomeCancelled || !r.Payers.get(row.chain).None()
	}))
	if err := r.Payers.save(); err != nil {
		return err
	}
	advance := r.counter(Paying, len(ready))
	return cmp.Or(r.byOutpost(ready, func(batch []*Row) error {
		s := &sender{Run: r, atomic: r.Atomic, retry: r.RetryRefused, paying: true, advance: advance, until: r.terms[batch[0].From.Home()].ends}
		if batch[0].hasSender() && !r.Atomic { // then every row of the sheet has
			return s.sendSingly(ctx, batch)
		}
		return s.send(ctx, batch)
	}), stuck)
}

func having(status Status, rows []*Row) (some []*Row) {
	for _, row := range rows {
		if row.Status == status {
			some = append(some, row)
		}
	}
	return some
}

func settleAll(rows []*Row, status Status, reason, message string) {
	for _, row := range rows {
		row.settle(status, "", reason, message)
	}
}

// movedMemo is that of the payment which ends a row's chain under its earlier payer.
const movedMemo = ""

// claim leaves only those rows New that no other payer has paid, or ever will.
func (r *Run) claim(ctx context.Context, rows []*Row) error {
	moved := slices.DeleteFunc(rows, func(row *Row) bool { return r.earlierPayer(row) == row.From || row.Status != New })
	closers, err := r.closeChains(ctx, moved, func(row *Row) sheet.Payment { return unpayable(r.earlierPayer(row), movedMemo) })
	for row, closer := range closers {
		if !closer.closed() {
			row.settle(closer.Status, closer.ID, closer.Reason, closer.Message)
		}
	}
	return err
}

// closeChains uses up each row's next key with an unpayable payment. An attempt with that key may still be on its way, so a look-up is not enough.
// It gives the request that it made for each row.
func (r *Run) closeChains(ctx context.Context, rows []*Row, with func(*Row) sheet.Payment) (map[*Row]*Row, error) {
	closers := map[*Row]*Row{}
	var closing []*Row
	for _, row := range rows {
		if closers[row] == nil {
			closers[row] = &Row{chain: row.chain, Payment: with(row)}
			closing = append(closing, closers[row])
		}
	}
	return closers, r.byOutpost(closing, func(batch []*Row) error {
		return (&sender{Run: r, retry: true, closing: true, advance: uncounted}).send(ctx, batch)
	})
}

// closed reports whether the ledger has recorded a closer's latest attempt as refused, for whatever reason.
func (r *Row) closed() bool { return r.Status == Refused && !r.outstanding }

// earlierPayer gives the payer that last used the row's reference. It refuses the row if that one is out of reach.
func (r *Run) earlierPayer(row *Row) entry.Account {
	old := cmp.Or(r.Payers.get(row.chain), row.From)
	if old != row.From && r.MayPay(old) != nil {
		row.settle(Refused, "", api.ReasonPayerChanged, fmt.Sprintf(
			"this reference was sent from %s before, and this token can't tell whether it was paid; if it was not, give the row a new reference", r.Network.FormatAccount(old)))
	}
	return old
}

// byOutpost works on batches of rows: each outpost's in the sheet's order, as
// one row may fund the next, and the outposts side by side. An error stops only its outpost.
func (r *Run) byOutpost(rows []*Row, work func(batch []*Row) error) error {
	var homes [entry.MaxOutposts][]*Row
	for _, row := range rows {
		homes[row.From.Home()] = append(homes[row.From.Home()], row)
	}
	var failures [entry.MaxOutposts]error
	var working sync.WaitGroup
	for home := range r.Outposts {
		working.Go(func() {
			for batch := range batches(homes[home]) {
				if err := work(batch); err != nil {
					failures[home] = fmt.Errorf("%s: %w", r.Network.Name(home), err)
					if client.Reason(err) != api.ReasonPayeeInDoubt { // a restore can take weeks, and concerns only some payees
						return
					}
				}
			}
		})
	}
	working.Wait()
	return cmp.Or(failures[:]...)
}

// counter gives a function that adds rows to a stage's progress.
func (r *Run) counter(stage Stage, total int) func(rows int) {
	if r.Progress == nil {
		return uncounted
	}
	var done atomic.Int64
	return func(rows int) { r.Progress(stage, done.Add(int64(rows)), int64(total)) }
}

func uncounted(int) {}
