package payrun

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/sheet"
)

// A run notes its outpost's period before it searches. It reserves payments for that period, looks at the periods on both
// sides afterwards, and may pay until the next one ends. So of two runs, either one has paid before the other searches,
// or their periods are neighbours and at least one sees the other. The search looks back further than two periods together.
const reservationPeriod = RecentDays / 2 * 24 * time.Hour

// termSlack ends a run's term early, so that a batch which is let in at the last moment is paid before the next run searches.
const termSlack = time.Hour

// term is a run's period at one outpost, and the time on that outpost's clock until which it may pay.
// A restore forgets keys, so all that the run has read or written there holds for only one incarnation.
type term struct {
	period      int64
	ends        *timestamppb.Timestamp
	incarnation string
}

// restored reports whether the outpost has ever been restored.
func (t term) restored() bool { return t.incarnation != "" && t.incarnation != "0" }

// An outpost that is back from an outage commits its clock's leap at once. A run waits a little for that, or its term would be over already.
const leapTries, leapPause = 20, 100 * time.Millisecond

func leapUncommitted(s *api.Status) bool {
	return s.GetClockCommitted() != nil && s.GetClock().AsTime().Sub(s.GetClockCommitted().AsTime()) > reservationPeriod/2
}

// currentStatus gives that of a payer's home. A replica that is starting gives an old status, but answers a look-up only once it has caught up.
func (r *Run) currentStatus(ctx context.Context, payer entry.Account, anyKey string) (*api.Status, error) {
	home := r.Outposts[payer.Home()]
	first := &api.LookUpKeysRequest{Keys: []*api.LookUpKeysRequest_Key{{Payer: r.Network.FormatAccount(payer), Key: anyKey}}}
	if _, err := RetryRateLimited(ctx, home.LookUpKeys, first); err != nil {
		return nil, err
	}
	return RetryRateLimited(ctx, home.GetStatus, &api.GetStatusRequest{})
}

// beginTerm comes before the run relies on any answer from a row's home, and does nothing after that.
// It goes by the time that the outpost has run, so that a leap of its clock ends no reservation.
// Only a committed reading goes with the sum of the leaps. If it is an old one, the term just ends sooner.
func (r *Run) beginTerm(ctx context.Context, row *Row) error {
	home := row.From.Home()
	if r.terms[home].ends != nil {
		return nil
	}
	status, err := r.currentStatus(ctx, row.From, row.Key())
	for tries := 0; err == nil && tries < leapTries && leapUncommitted(status); tries++ {
		rpc.Pause(ctx, leapPause)
		status, err = RetryRateLimited(ctx, r.Outposts[home].GetStatus, &api.GetStatusRequest{})
	}
	if err != nil {
		return err
	}
	const seconds = int64(reservationPeriod / time.Second)
	skipped := status.GetClockSkipped().GetSeconds()
	period := (cmp.Or(status.GetClockCommitted(), status.GetClock()).GetSeconds() - skipped) / seconds
	r.terms[home] = term{period, timestamppb.New(time.Unix((period+2)*seconds+skipped, 0).Add(-termSlack)), status.GetIncarnation()}
	return nil
}

// reservation keeps other runs from making one payment while no search could find it yet. One rule keeps that payment
// from being made twice: a command sends a key only after it has itself signed the reservation, and a reservation is given
// up only when no key of any command that has signed it can still pay.
//
// It has a book for each period.
type reservation struct {
	sum   xxh3.Uint128 // of the payment
	rows  []*Row       // all of the sheet that are alike
	owner *Row         // the first of them that is to be paid
	books [3]book      // of the period before the run's, of its own and of the next
}

// current is the index of the book that a command signs.
const current = 1

// reservations gives an owner to each group that has a row to check, and lists those by outpost. Every run has them in the same order.
func reservations(groups [][]reservation) (homes [entry.MaxOutposts][]*reservation) {
	for _, some := range groups {
		at := make([]entry.Outpost, len(some))
		eachOf(len(some), func(i int) {
			if k := slices.IndexFunc(some[i].rows, (*Row).needsCheck); k >= 0 {
				some[i].owner, at[i] = some[i].rows[k], some[i].rows[k].From.Home()
			}
		})
		for i := range some {
			if some[i].owner != nil {
				homes[at[i]] = append(homes[at[i]], &some[i])
			}
		}
	}
	return homes
}

// reserve refuses New rows that another run has reserved. If take is set, it reserves the others for this run.
//
// A run stops at the first batch that it can't have. Its first is one that every outpost settles in one step,
// so of equal sheets one gets them all, and the others take nothing that could stop it.
func (r *Run) reserve(ctx context.Context, homes *[entry.MaxOutposts][]*reservation, take bool) error {
	first := true
	for home, rest := range homes {
		rest = slices.DeleteFunc(slices.Clone(rest), func(v *reservation) bool { return !slices.ContainsFunc(v.rows, (*Row).needsCheck) })
		for size := api.BatchPart; len(rest) > 0; size, first = max(r.ReserveAtOnce, 1)*api.MaxBatch, false {
			batch := rest[:min(size, len(rest))]
			rest = rest[len(batch):]
			var calls errgroup.Group
			if len(batch) > api.MaxBatch {
				r.alongside = len(batch)
			}
			for part := range slices.Chunk(batch, api.MaxBatch) {
				calls.Go(func() error { return r.reservePart(ctx, part, take, first) })
			}
			err := calls.Wait()
			if r.alongside = 0; err != nil {
				return fmt.Errorf("%s: %w", r.Network.Name(entry.Outpost(home)), err)
			}
			if slices.ContainsFunc(batch, (*reservation).lost) {
				for _, v := range batch {
					if v.lost() {
						settleAll(toCheck(v.rows), Refused, api.ReasonPossibleDuplicate, "a run with another name, or other references, has started to make the same payment")
					}
				}
				return nil
			}
		}
	}
	return nil
}

// reservePart reads the books of as many reservations as one call takes, and with take signs them.
func (r *Run) reservePart(ctx context.Context, part []*reservation, take, first bool) (err error) {
	if !take || first { // nor may it take this period's keys if another run has the last one's
		err = r.read(ctx, r.pages(part, current-1, current, current+1))
	}
	if take && err == nil && !slices.ContainsFunc(part, (*reservation).lost) {
		if err = r.sign(ctx, r.pages(part, current)); err == nil {
			err = r.read(ctx, r.pages(part, current-1, current+1))
		}
	}
	return err
}

func (v *reservation) lost() bool {
	return slices.ContainsFunc(v.books[:], func(b book) bool { return b.holder == anotherRun })
}

// release gives up the reservations of payments that were refused, so that another run may make them.
// The others need no release: a payment stops a second run for longer than its reservation does.
// With stopped, it also looks for those that only the run's earlier commands have signed.
func (r *Run) release(ctx context.Context, homes *[entry.MaxOutposts][]*reservation, stopped bool) {
	var failure error
	for _, all := range homes {
		all = slices.DeleteFunc(all, func(v *reservation) bool {
			return slices.ContainsFunc(v.rows, func(row *Row) bool { return row.Status != Refused || row.ID != "" })
		})
		if stopped {
			unpaid := slices.DeleteFunc(slices.Clone(all), func(v *reservation) bool { return v.owner.DuplicateOf != "" })
			for batch := range slices.Chunk(unpaid, api.MaxBatch) {
				if failure == nil {
					failure = r.read(ctx, r.pages(batch, current-1, current, current+1))
				}
			}
		}
		for batch := range slices.Chunk(all, api.MaxBatch) {
			failure = cmp.Or(failure, r.giveUp(ctx, batch))
		}
	}
	if failure != nil {
		r.warn("for a few days, the refused rows can be paid only under this run's name (%v)", failure)
	}
}

// giveUp frees the books that this run holds, once the keys that were signed for are dead. It reads no book after
// it has cancelled keys, so a command that signs later, for a later key, has the place that the freeing needs.
func (r *Run) giveUp(ctx context.Context, batch []*reservation) error {
	var live []*Row
	var held []page
	for _, v := range batch {
		has := func(h holder) bool {
			return slices.ContainsFunc(v.books[:], func(b book) bool { return b.holder == h })
		}
		if has(theseRows) || has(thisCommand) && slices.ContainsFunc(v.rows, func(row *Row) bool { return row.outstanding }) {
			if v.owner.hasSender() { // its key must stay good, so the reservation stays too
				continue
			}
			live = append(live, v.rows...)
		}
		for i, b := range v.books {
			if b.holder == thisCommand || b.holder == theseRows {
				held = append(held, r.page(v, i))
			}
		}
	}
	closers, err := r.closeChains(ctx, live, func(row *Row) sheet.Payment { return unpayable(row.From, cancelledMemo) })
	held = slices.DeleteFunc(held, func(p page) bool {
		return slices.ContainsFunc(p.rows, func(row *Row) bool { return closers[row] != nil && !closers[row].closed() })
	})
	return cmp.Or(r.byOutpost(lines(held, func(page) string { return freeMemo }), func(batch []*Row) error {
		_, err := r.useUp(ctx, batch)
		return err
	}), err)
}

// unpayable is a payment that uses a key up and moves no money: nobody has that much.
func unpayable(payer entry.Account, memo string) sheet.Payment {
	return sheet.Payment{From: payer, To: payer, Amount: math.MaxInt64, Memo: memo}
}

// marks reports whether a fingerprint is that of an unpayable payment.
func marks(fingerprint uint64, payer entry.Account, memo string) bool {
	return fingerprint == (&Row{Payment: unpayable(payer, memo)}).fingerprint()
}

// useUp records markers under their keys, unless those have answers. The markers are of one outpost.
func (r *Run) useUp(ctx context.Context, rows []*Row) (answers []*api.Answer, _ error) {
	for size := len(rows); len(rows) > 0; {
		some := rows[:min(size, len(rows))]
		response, err := WithTimeFor(len(some)+r.alongside, r.Outposts[rows[0].From.Home()].PayBatch)(ctx, (&sender{Run: r}).request(some))
		switch {
		case client.RetryAfter(err) > longestShareWait && len(some) > api.BatchPart:
			size = max(len(some)/2, api.BatchPart)
			continue
		case waitForShare(ctx, err):
			continue
		case client.Reason(err) == api.ReasonTooLate:
			return nil, errStale
		case err != nil:
			return nil, err
		case len(response.Answers) != len(some):
			return nil, errShort
		}
		for _, a := range response.Answers {
			if a.Outcome != api.OutcomeRefused && a.Reason != api.ReasonKeyReused && !answersInDoubt(a) {
				return nil, fmt.Errorf("a payment could not be reserved: %s: %s", a.Reason, a.Message)
			}
		}
		answers, rows = append(answers, response.Answers...), rows[len(some):]
	}
	return answers, nil
}
