package payrun

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/sheet"
)

// A sheet is reserved for the current period of mission time and the next, so two runs that start less
// than a period apart compete for at least one key. The search for duplicates looks back further than
// both periods together.
const reservationPeriod = RecentDays / 2 * 24 * time.Hour

// reservation keeps other runs from paying the same rows at one outpost while no search could find them yet.
//
// Its keys are made from what the rows pay, and not from the run's name. The run that uses
// one up first has the reservation, and the recorded fingerprint tells which run that was.
type reservation struct {
	outpost Outpost
	rows    []*Row
	payer   entry.Account // the lowest, whose keys are used
	// Sums of hashes, so that the order of the rows doesn't count.
	payments, chains uint64
	held             []string // keys
}

// reservations has one for each outpost with a row to check, in the order of the outposts.
// Rows that are paid already count too, so that a run which is resumed asks for the same one.
func (r *Run) reservations(rows []*Row) (all []*reservation) {
	var homes [entry.MaxOutposts]reservation
	var text []byte
	for _, row := range rows {
		if row.Status != New && row.Status != Replayed {
			continue
		}
		v := &homes[row.From.Home()]
		if v.rows = append(v.rows, row); v.payer.None() || row.From < v.payer {
			v.payer = row.From
		}
		text = binary.LittleEndian.AppendUint32(text[:0], uint32(row.From))
		text = binary.LittleEndian.AppendUint32(text, uint32(row.To))
		text = binary.LittleEndian.AppendUint64(text, uint64(row.Amount))
		text = append(text, row.memo...)
		v.payments += xxh3.Hash(text)
		v.chains += binary.LittleEndian.Uint64(row.chain[:])
	}
	for home := range homes {
		if v := &homes[home]; len(toCheck(v.rows)) > 0 {
			v.outpost, all = r.Outposts[entry.Outpost(home)], append(all, v)
		}
	}
	return all
}

// reserve refuses the New rows that another run has reserved. If take is set, it reserves the others
// for this run. Every run goes through outposts and periods in the same order, and stops at the first
// that it can't have, so one run gets them all.
func (r *Run) reserve(ctx context.Context, all []*reservation, take bool) (stuck error) {
	for _, v := range all {
		switch ours, err := r.reserveAt(ctx, v, take); {
		case err != nil:
			settleAll(having(New, v.rows), Unsettled, "", "")
			stuck = fmt.Errorf("%s: %w", r.Network.Name(v.payer.Home()), err)
		case !ours:
			settleAll(toCheck(v.rows), Refused, api.ReasonPossibleDuplicate, "a run with another name, or other references, has started to pay the same rows")
			return stuck
		}
	}
	return stuck
}

func (r *Run) reserveAt(ctx context.Context, v *reservation, take bool) (ours bool, _ error) {
	status, err := retryRateLimited(ctx, v.outpost.GetStatus, &api.GetStatusRequest{})
	if err != nil {
		return false, err
	}
	now := status.GetClock().GetSeconds() / int64(reservationPeriod/time.Second)
	for period, turn := now, 0; period <= now+1; {
		key := fmt.Sprintf("sheet.%016x.%d.%d", v.payments, period, turn)
		if take {
			if err := r.useUp(ctx, v, key); err != nil {
				return false, err
			}
		}
		payer := r.Network.FormatAccount(v.payer)
		response, err := retryRateLimited(ctx, v.outpost.LookUpKeys, &api.LookUpKeysRequest{Keys: []*api.LookUpKeysRequest_Key{{Payer: payer, Key: key}, {Payer: payer, Key: key + releaseSuffix}}})
		switch results := response.GetResults(); {
		case err != nil:
			return false, err
		case len(results) != 2 || take && results[0].Outcome == "":
			return false, errShort
		case results[1].Outcome != "":
			turn++
		case results[0].Outcome != "" && results[0].Fingerprint != v.marker().fingerprint():
			return false, nil
		default:
			v.held = append(v.held, key)
			period, turn = period+1, 0
		}
	}
	return true, nil
}

const releaseSuffix = ".released"

// release gives up the reservations of rows that were all refused, so that another run may pay them.
// The others need no release: their payments stop a second run for longer than they do.
func (r *Run) release(ctx context.Context, all []*reservation) {
	for _, v := range all {
		if slices.ContainsFunc(v.rows, func(row *Row) bool { return row.Status != Refused || row.ID != "" }) {
			continue
		}
		for _, key := range v.held {
			if err := r.useUp(ctx, v, key+releaseSuffix); err != nil {
				r.warn("for a few days, these rows can be paid only under this run's name, as %s did not answer", r.Network.Name(v.payer.Home()))
				break
			}
		}
	}
}

// marker is the payment that is recorded under a reservation's keys.
func (v *reservation) marker() *Row {
	return &Row{Payment: unpayable(v.payer, fmt.Sprintf("%016x", v.chains))}
}

// unpayable is a payment that uses a key up and moves no money: nobody has that much.
func unpayable(payer entry.Account, memo string) sheet.Payment {
	return sheet.Payment{From: payer, To: payer, Amount: math.MaxInt64, Memo: memo}
}

// useUp records the reservation's marker under a key, unless the key has an answer.
func (r *Run) useUp(ctx context.Context, v *reservation, key string) error {
	marker, payer := v.marker(), r.Network.FormatAccount(v.payer)
	_, err := retryRateLimited(ctx, v.outpost.Pay, &api.Payment{Key: key, From: payer, To: payer, AmountMinor: int64(marker.Amount), Memo: marker.Memo})
	if client.Reason(err) == api.ReasonKeyReused {
		return nil
	}
	return err
}
