package payrun

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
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

// term is a run's period at one outpost, and the time on that outpost's clock until which it may pay.
type term struct {
	period int64
	ends   *timestamppb.Timestamp
}

// An outpost that is back from an outage commits its clock's leap at once. A run waits a little for that, or its term would be over already.
const leapTries, leapPause = 20, 100 * time.Millisecond

func leapUncommitted(s *api.Status) bool {
	return s.GetClockCommitted() != nil && s.GetClock().AsTime().Sub(s.GetClockCommitted().AsTime()) > reservationPeriod/2
}

// beginTerm goes by the time that the outpost has run, so that a leap of its clock ends no reservation.
// Only a committed reading goes with the sum of the leaps. If it is an old one, the term just ends sooner.
func (r *Run) beginTerm(ctx context.Context, home entry.Outpost) error {
	status, err := retryRateLimited(ctx, r.Outposts[home].GetStatus, &api.GetStatusRequest{})
	for tries := 0; err == nil && tries < leapTries && leapUncommitted(status); tries++ {
		rpc.Pause(ctx, leapPause)
		status, err = retryRateLimited(ctx, r.Outposts[home].GetStatus, &api.GetStatusRequest{})
	}
	if err != nil {
		return err
	}
	const seconds = int64(reservationPeriod / time.Second)
	skipped := status.GetClockSkipped().GetSeconds()
	period := (cmp.Or(status.GetClockCommitted(), status.GetClock()).GetSeconds() - skipped) / seconds
	r.terms[home] = term{period, &timestamppb.Timestamp{Seconds: (period+2)*seconds + skipped}}
	return nil
}

// reservation keeps other runs from making one payment while no search could find it yet.
//
// Its keys are made from the payment, and not from the run's name. The run that uses one up first has
// the reservation, and the recorded fingerprint tells which run that was. In each period the keys are a
// chain like a row's: an even attempt takes the reservation, and the odd one after it gives it up.
type reservation struct {
	sum   xxh3.Uint128 // of the payment
	rows  []*Row       // all of the sheet that are alike
	owner *Row         // the first of them that is to be paid
	held  []heldKey
}

type heldKey struct {
	chain   chainID
	attempt uint32
}

// reservations has one for each different payment among the rows to check, in an order that every run shares.
func reservations(rows []*Row) (homes [entry.MaxOutposts][]*reservation) {
	if !slices.ContainsFunc(rows, (*Row).needsCheck) {
		return homes
	}
	type hashed struct {
		sum xxh3.Uint128
		row *Row
	}
	all := make([]hashed, 0, len(rows))
	var text []byte
	var patterns uint32
	for i, row := range rows {
		if i == 0 || row.Memo != rows[i-1].Memo {
			patterns = zeroPatterns(row.Memo)
		}
		for rest := patterns; rest != 0; rest &= rest - 1 {
			text = binary.LittleEndian.AppendUint32(text[:0], uint32(row.From))
			text = binary.LittleEndian.AppendUint32(text, uint32(row.To))
			text = binary.LittleEndian.AppendUint64(text, uint64(row.Amount))
			text = append(append(text, row.memo...), byte(bits.TrailingZeros32(rest)))
			all = append(all, hashed{xxh3.Hash128(text), row})
		}
	}
	slices.SortFunc(all, func(a, b hashed) int { return cmp.Or(cmp.Compare(a.sum.Hi, b.sum.Hi), cmp.Compare(a.sum.Lo, b.sum.Lo)) })
	for len(all) > 0 {
		v := &reservation{sum: all[0].sum}
		for ; len(all) > 0 && all[0].sum == v.sum; all = all[1:] {
			v.rows = append(v.rows, all[0].row)
		}
		if i := slices.IndexFunc(v.rows, (*Row).needsCheck); i >= 0 {
			v.owner = v.rows[i]
			homes[v.owner.From.Home()] = append(homes[v.owner.From.Home()], v)
		}
	}
	return homes
}

// reserve refuses New rows that another run has reserved. If take is set, it reserves the others for this run.
//
// A run stops at the first batch that it can't have. Its first is one that every outpost settles in one step,
// so of equal sheets one gets them all, and the others take nothing that could stop it.
func (r *Run) reserve(ctx context.Context, rows []*Row, take bool) (all []*reservation, _ error) {
	for home, rest := range reservations(rows) {
		for size := api.BatchPart; len(rest) > 0; size = api.MaxBatch {
			batch := rest[:min(size, len(rest))]
			var err error
			if take && len(all) == 0 { // nor may it take this period's keys if another run has the last one's
				err = r.reserveBatch(ctx, batch, false)
			}
			if err == nil && !slices.ContainsFunc(batch, (*reservation).lost) {
				err = r.reserveBatch(ctx, batch, take)
			}
			if all, rest = append(all, batch...), rest[len(batch):]; err != nil {
				return all, fmt.Errorf("%s: %w", r.Network.Name(entry.Outpost(home)), err)
			}
			if slices.ContainsFunc(batch, (*reservation).lost) {
				return all, nil
			}
		}
	}
	return all, nil
}

func (v *reservation) lost() bool { return v.owner.Stops() }

// turn is a reservation's place in one period's chain of keys.
type turn struct {
	*reservation
	marker *Row
}

func markers(turns []turn) []*Row {
	rows := make([]*Row, len(turns))
	for i, t := range turns {
		rows[i] = t.marker
	}
	return rows
}

func firstTurns(batch []*reservation, period int64) []turn {
	turns := make([]turn, len(batch))
	for i, v := range batch {
		sum := v.sum.Bytes()
		turns[i] = turn{v, marker(v.owner)}
		turns[i].marker.chain = xxh3.Hash128Seed(sum[:], uint64(period)).Bytes()
	}
	return turns
}

// marker is the payment that a row records under a reservation's keys.
func marker(row *Row) *Row {
	return &Row{Payment: unpayable(row.From, hex.EncodeToString(row.chain[:8]))}
}

// unpayable is a payment that uses a key up and moves no money: nobody has that much.
func unpayable(payer entry.Account, memo string) sheet.Payment {
	return sheet.Payment{From: payer, To: payer, Amount: math.MaxInt64, Memo: memo}
}

func (r *Run) reserveBatch(ctx context.Context, batch []*reservation, take bool) (err error) {
	now := r.terms[batch[0].owner.From.Home()].period
	others := slices.Concat(firstTurns(batch, now-1), firstTurns(batch, now+1))
	if take {
		err = r.takeTurns(ctx, firstTurns(batch, now))
	} else {
		others = append(others, firstTurns(batch, now)...)
	}
	if err == nil {
		_, err = r.freeTurns(ctx, others)
	}
	return err
}

// takeTurns uses up each chain's first free turn, unless a run holds an earlier one.
func (r *Run) takeTurns(ctx context.Context, turns []turn) error {
	for len(turns) > 0 {
		answers, err := r.useUp(ctx, markers(turns))
		if err != nil {
			return err
		}
		var used []turn
		tried := map[*reservation]uint32{}
		for i, t := range turns {
			if answers[i].Outcome == api.OutcomeRefused && !answers[i].Replayed {
				t.held = append(t.held, heldKey{t.marker.chain, t.marker.attempt})
			} else {
				used, tried[t.reservation] = append(used, t), t.marker.attempt
			}
		}
		if turns, err = r.freeTurns(ctx, used); err != nil {
			return err
		}
		if slices.ContainsFunc(turns, func(t turn) bool { return t.marker.attempt == tried[t.reservation] }) {
			return errors.New("a payment could not be reserved, since a look-up doesn't show who has used its key")
		}
	}
	return nil
}

// freeTurns follows each chain past the turns that were given up, and gives those that end in a free one.
// The others are held: by this run from before, or else by another, which stops their rows.
func (r *Run) freeTurns(ctx context.Context, turns []turn) (free []turn, _ error) {
	for len(turns) > 0 {
		taken, err := r.lookUp(ctx, markers(turns), 0)
		if err != nil {
			return nil, err
		}
		var used []turn
		var fingerprints []uint64
		for i, t := range turns {
			if !isUsed(taken[i]) {
				free = append(free, t)
			} else {
				used, fingerprints = append(used, t), append(fingerprints, taken[i].Fingerprint)
			}
		}
		released, err := r.lookUp(ctx, markers(used), 1)
		if err != nil {
			return nil, err
		}
		turns = nil
		for i, t := range used {
			switch {
			case isUsed(released[i]):
				t.marker.attempt += 2
				turns = append(turns, t)
			case slices.ContainsFunc(t.rows, func(row *Row) bool { return marker(row).fingerprint() == fingerprints[i] }):
				if key := (heldKey{chain: t.marker.chain, attempt: t.marker.attempt}); !slices.Contains(t.held, key) {
					t.held = append(t.held, key)
				}
			default:
				settleAll(toCheck(t.rows), Refused, api.ReasonPossibleDuplicate, "a run with another name, or other references, has started to make the same payment")
			}
		}
	}
	return free, nil
}

// release gives up the reservations of payments that were refused, so that another run may make them.
// The others need no release: a payment stops a second run for longer than its reservation does.
func (r *Run) release(ctx context.Context, all []*reservation) {
	all = slices.DeleteFunc(all, func(v *reservation) bool {
		return slices.ContainsFunc(v.rows, func(row *Row) bool { return row.Status != Refused || row.ID != "" })
	})
	// Unless a row's own key has just been refused, another command of this run may yet pay it under the same reservation.
	var unrecorded []*Row
	for _, v := range all {
		if (r.Atomic || v.owner.Reason == ReasonRunStopped || v.lost()) && len(v.held) > 0 {
			unrecorded = append(unrecorded, v.rows...)
		}
	}
	closers, err := r.closeChains(ctx, unrecorded, func(row *Row) entry.Account { return row.From })
	var releases []*Row
	for _, v := range all {
		open := slices.ContainsFunc(v.rows, func(row *Row) bool { return closers[row] != nil && !closers[row].closed() })
		for _, key := range v.held {
			if !open {
				release := marker(v.owner)
				release.chain, release.attempt = key.chain, key.attempt+1
				releases = append(releases, release)
			}
		}
	}
	if err = cmp.Or(r.byOutpost(releases, func(batch []*Row) error { _, err := r.useUp(ctx, batch); return err }), err); err != nil {
		r.warn("for a few days, the refused rows can be paid only under this run's name (%v)", err)
	}
}

// useUp records markers under their keys, unless those have answers. The markers are of one outpost.
func (r *Run) useUp(ctx context.Context, rows []*Row) (answers []*api.Answer, _ error) {
	for size := len(rows); len(rows) > 0; {
		some := rows[:min(size, len(rows))]
		response, err := r.Outposts[rows[0].From.Home()].PayBatch(ctx, (&sender{Run: r}).request(some))
		switch {
		case client.RetryAfter(err) > longestShareWait && len(some) > api.BatchPart:
			size = max(len(some)/2, api.BatchPart)
			continue
		case waitForShare(ctx, err):
			continue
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
