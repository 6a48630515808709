// Package lost finds the entries that a restore did not keep, and writes their payments as sheets to pay again.
//
// A sheet never pays a row twice, and never moves another holder's money. An entry for which that can't be ensured is left out or marked.
package lost

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/restoring"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/sheet/export"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Comparison is how an old copy differs from the running outpost.
type Comparison struct {
	Outpost string `json:"outpost"`
	// Shared counts the entries that begin both streams, under the same ids or remade, and Missing those that follow them in the old copy.
	Shared  entry.Number `json:"shared"`
	Missing entry.Number `json:"missing"`
	// MayBePaid counts the missing payments that have the fields of a later entry which came back without its key.
	MayBePaid entry.Number `json:"may_be_paid,omitempty"`
	// NotCompared names the copy's earlier parts, and Gaps describes what it has lost to damage.
	NotCompared []string `json:"not_compared,omitempty"`
	Gaps        []string `json:"gaps,omitempty"`
	// Revocations are those that only the old copy has.
	Revocations []*Revocation `json:"lost_revocations,omitempty"`
	// Sheet is set if one was asked for.
	Sheet *Sheet `json:"sheet,omitempty"`
}

// Compare is an order to compare an old copy of an outpost's data with the running outpost.
type Compare struct {
	// Old is a backup, a data folder or a vault, as folder.Replica.OpenCopy takes it. It is left as it is.
	Old string
	// Sheet, if set, names a new file for the payments.
	Sheet string
	// SameHolder has the accounts that the operator has opened again for their old holders.
	SameHolder []string
}

// Missing is an entry that only the old copy has.
type Missing struct {
	ledger.Row
	// MayBePaidAs is the id of a later entry that has its fields and has lost its key, if there is one.
	MayBePaidAs string
	// LeftOut says why the sheet doesn't have it, if that is so.
	LeftOut string
}

// Run gives the missing entries to list, in order, a part at a time. If it fails, the result has what it had found by then.
func (c Compare) Run(ctx context.Context, person operator.Person, r *folder.Replica, list func([]Missing) error) (result Comparison, _ error) {
	vouched := map[entry.Account]bool{}
	for _, text := range c.SameHolder {
		account, err := r.Network.ParseAccount(text)
		if err != nil {
			return result, operator.Usagef("--same-holder: %w", err)
		}
		vouched[account] = true
	}
	scratch, err := os.MkdirTemp("", "meridian-copy-")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(scratch)
	opened, err := r.OpenCopy(ctx, c.Old, scratch)
	if err != nil {
		return result, err
	}
	name := r.Network.Name(r.Home)
	config, err := probe.DirectConfig(r, token.Operator) // an auditor can't list tokens
	if err != nil {
		return result, err
	}
	outpost, err := client.New(config)
	if err != nil {
		return result, err
	}
	defer outpost.Close()
	// The outpost is asked first, since copying may take minutes.
	page, err := outpost.GetHistory(ctx, &api.HistoryRequest{Limit: 1})
	if err != nil {
		return result, fmt.Errorf("%s must be serving, with its restore at an end, to be compared: %w", name, err)
	}
	firsts, err := r.Network.ParseIDs(page.Incarnations)
	if err != nil {
		return result, err
	}
	result = Comparison{Outpost: name, NotCompared: opened.Others}
	for _, other := range opened.Others {
		person.Notef("%s also has earlier data, which is left out here. To compare that, name %s.", c.Old, words.ShellQuote(other))
	}
	for _, gap := range opened.Gaps {
		result.Gaps = append(result.Gaps, gap.Error())
		person.Notef("Some entries can't be compared: %s.", gap)
	}
	err = replica.Inspect(ctx, r, opened.Data, scratch, func(old *ledger.Ledger) (err error) {
		if result.Shared, err = sharedEntries(ctx, r, old, outpost, closing.FromFirstIDs(firsts)); err != nil {
			return err
		}
		result.Missing = old.Count(r.Home) - result.Shared
		if result.Revocations, err = findLostRevocations(ctx, r.Network, old, outpost); err != nil {
			return err
		}
		if c.Sheet != "" {
			if result.Sheet, err = writeSheet(ctx, c.Sheet, r, old, newHolders(r.Network, old, outpost, vouched), result.Shared); err != nil {
				return err
			}
		}
		return result.listMissing(ctx, old, outpost, r, list)
	})
	return result, err
}

// runningEntry gets the entry that the running outpost has under an id.
func runningEntry(ctx context.Context, n *network.Network, outpost *client.Client, id entry.ID) (entry.Entry, error) {
	answer, err := outpost.GetPayment(ctx, &api.GetPaymentRequest{Id: n.FormatID(id), Unreleased: true})
	if err != nil {
		return entry.Entry{}, err
	}
	row, err := export.RowOf(n, answer.Entry)
	return row.Entry, err
}

// isAbsent reports whether runningEntry failed because no entry has the id.
func isAbsent(err error) bool {
	return slices.Contains([]string{api.ReasonNotFound, api.ReasonLost, api.ReasonRemade}, client.Reason(err))
}

// commonStart counts the entries of a stream that the old copy and the running outpost have under the same ids.
// The two never match again after those, since later entries differ in their ids, or else in their stamps and times of acceptance.
func commonStart(ctx context.Context, n *network.Network, old *ledger.Ledger, outpost *client.Client, stream entry.Outpost) (entry.Number, error) {
	var failure error
	shared := sort.Search(int(old.Count(stream)), func(i int) bool {
		found, err := old.Payment(stream, entry.Number(i+1))
		var e entry.Entry
		if err = cmp.Or(failure, err); err == nil {
			e, err = runningEntry(ctx, n, outpost, found.Row.ID())
		}
		if !isAbsent(err) {
			failure = err
		}
		return err != nil || e != found.Row.Entry
	})
	return entry.Number(shared), failure
}

// sharedEntries is commonStart for the outpost's own stream, and the entries after that which a restore made again from a last disk.
func sharedEntries(ctx context.Context, r *folder.Replica, old *ledger.Ledger, outpost *client.Client, closings closing.Closings) (entry.Number, error) {
	running := func(id entry.ID) (entry.Entry, error) { return runningEntry(ctx, r.Network, outpost, id) }
	shared, err := commonStart(ctx, r.Network, old, outpost, r.Home)
	if err != nil {
		return 0, err
	}
	for remade := restoring.NewRemade(r.Home, closings, shared); shared < old.Count(r.Home); shared++ {
		found, err := old.Payment(r.Home, shared+1)
		if err == nil {
			_, err = running(found.Row.ID())
		}
		kept := false
		if reason := client.Reason(err); reason == api.ReasonRemade || reason == api.ReasonNotFound { // as a restore in format 3 says it
			kept, err = remade.Has(found.Row.Entry, running)
		}
		if err != nil && !isAbsent(err) {
			return 0, err
		} else if !kept {
			break
		}
	}
	return shared, nil
}

// retries gives, by row, the id of an entry beyond the shared ones that has its fields and has lost its key, or "".
// An old copy may end in requests that it never committed, and that the other replicas paid when they were sent again.
func (c *Comparison) retries(ctx context.Context, outpost *client.Client, n *network.Network, rows []ledger.Row) ([]string, error) {
	ids, unused := make([]string, len(rows)), rand.Text()
	var payments []int
	for i := range rows {
		if rows[i].Kind == entry.Payment {
			payments = append(payments, i)
		}
	}
	for part := range slices.Chunk(payments, api.MaxDescribedKeys) {
		var request api.LookUpKeysRequest
		for _, i := range part {
			request.Keys = append(request.Keys, &api.LookUpKeysRequest_Key{
				Payer: n.FormatAccount(rows[i].From), Key: unused, To: n.FormatAccount(rows[i].To), AmountMinor: int64(rows[i].Amount), Memo: rows[i].Memo,
			})
		}
		answer, err := outpost.LookUpKeys(ctx, &request)
		if err != nil {
			return nil, err
		}
		for i, result := range answer.Results {
			if id, err := n.ParseID(result.DuplicateOf); err == nil && id.Number > c.Shared {
				ids[part[i]] = result.DuplicateOf
				c.MayBePaid++
			}
		}
	}
	return ids, nil
}

func (c *Comparison) listMissing(ctx context.Context, old *ledger.Ledger, outpost *client.Client, r *folder.Replica, list func([]Missing) error) error {
	for first := c.Shared + 1; ; {
		rows, err := old.Run(r.Home, first)
		if err = errors.Join(err, ctx.Err()); err != nil || len(rows) == 0 {
			return err
		}
		retries, err := c.retries(ctx, outpost, r.Network, rows)
		if err != nil {
			return err
		}
		missing := make([]Missing, len(rows))
		for i, row := range rows {
			if missing[i] = (Missing{Row: row, MayBePaidAs: retries[i]}); c.Sheet != nil {
				missing[i].LeftOut = c.Sheet.Why[r.Network.FormatID(row.ID())]
			}
		}
		if err := list(missing); err != nil {
			return err
		}
		first += entry.Number(len(rows))
	}
}
