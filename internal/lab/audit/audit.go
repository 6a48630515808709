package audit

import (
	"context"
	"fmt"
	"sync"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/ledger/closing"
)

// Checkpoint is a history hash that an auditor saved earlier.
type Checkpoint struct {
	Position entry.Position
	Hash     entry.Hash
}

func (c Checkpoint) String() string { return fmt.Sprintf("%d:%v", c.Position, c.Hash) }

// Audit says what to verify.
type Audit struct {
	Network    *network.Network
	Clients    []*client.Client // by outpost; nil where there is no way to call it
	Receipts   []Receipt
	Checkpoint *Checkpoint
}

// Result is the verdict of an audit.
type Result struct {
	Outposts []Outpost       `json:"outposts"`
	Findings []check.Finding `json:"findings"`
	// Checkpoint is the end of the longest history, to give to a later audit.
	Checkpoint string `json:"checkpoint,omitempty"`
	// ReceiptsPending counts those that no checked history has reached, and that are not known to be lost.
	ReceiptsFinal   int `json:"receipts_final"`
	ReceiptsPending int `json:"receipts_pending"`
	// Complete says that every outpost was checked.
	Complete bool `json:"complete"`
	// Verified says that some history was checked, and that none breaks a rule.
	// It doesn't say that nothing was lost or paid twice around the Restores.
	Verified bool `json:"verified"`
	// Restores are those of the outposts that were checked.
	Restores []Restore `json:"restores"`
}

// Outpost is what one history adds up to, or why it was not checked.
type Outpost struct {
	Name          string         `json:"name"`
	Checked       bool           `json:"checked"`
	Why           string         `json:"not_checked_because,omitempty"`
	Err           error          `json:"-"` // behind Why, if the outpost was asked
	FinalPosition entry.Position `json:"final_position"`
	FinalHash     string         `json:"final_hash,omitempty"`
	Payments      uint64         `json:"payments"`
	Accounts      uint64         `json:"accounts"`
	Money         entry.Amount   `json:"money_minor,string"`
}

// Run replays each history that can be reached, from its start.
func (a *Audit) Run(ctx context.Context) (*Result, error) {
	checker := check.New(a.Network)
	if a.Checkpoint != nil {
		checker.SawHash("the checkpoint", a.Checkpoint.Position, a.Checkpoint.Hash)
	}
	result := &Result{Outposts: make([]Outpost, len(a.Clients)), Restores: []Restore{}}
	histories := a.reach(ctx, checker, result)
	for _, r := range a.Receipts {
		if checker.Lineage.Lost(r.ID) {
			checker.Fail(check.RuleExactlyOnce, "%s was acknowledged, and that id was lost when %s was restored", a.Network.FormatID(r.ID), a.Network.Name(r.ID.Stream))
		} else if checker.Lineage.Name(r.ID.Stream, r.Number) == r.ID {
			checker.Holds(r.ID.Stream, r.Receipt)
		}
	}
	summaries, _ := checker.Histories(ctx, histories) // each summary has its own error
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	var longest *check.Summary
	checked := 0
	for i, s := range summaries {
		o := &result.Outposts[histories[i].Outpost]
		var restores []Restore
		if s.Err == nil {
			restores, s.Err = a.restores(ctx, histories[i].Outpost, checker.Lineage, histories[i].Open)
		}
		if s.Err != nil {
			o.Why, o.Err = s.Err.Error(), s.Err
			continue
		}
		result.Restores = append(result.Restores, restores...)
		checked++
		*o = Outpost{Name: o.Name, Checked: true, FinalPosition: s.Length, FinalHash: s.Hash.String(), Payments: s.Payments, Accounts: s.Accounts, Money: s.Money}
		if longest == nil || s.Length > longest.Length {
			longest = &s
		}
	}
	result.Complete = checked == len(a.Clients)
	if longest != nil {
		result.Checkpoint = Checkpoint{longest.Length, longest.Hash}.String()
		if a.Checkpoint != nil && a.Checkpoint.Position > longest.Length {
			checker.Fail(check.RuleGrowth, "the checkpoint is at position %d, and the longest history checked ends at %d", a.Checkpoint.Position, longest.Length)
		}
		result.ReceiptsFinal = longest.Receipts
		result.ReceiptsPending = a.lookUpPending(ctx, checker, longest, result)
	}
	result.Findings = checker.Findings()
	result.Verified = checked > 0 && len(result.Findings) == 0
	return result, nil
}

func (a *Audit) reach(ctx context.Context, checker *check.Checker, result *Result) (histories []check.History) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	for i, c := range a.Clients {
		o := &result.Outposts[i]
		if o.Name = a.Network.Name(entry.Outpost(i)); c == nil {
			o.Why = "no address and token for it were given"
			continue
		}
		calls.Go(func() {
			// However far off the audit's deadline is, an outpost that is down must leave time for the others.
			ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
			defer cancel()
			history, err := History(ctx, checker, a.Network, entry.Outpost(i), c)
			var lineage closing.Lineage
			if err == nil {
				lineage, err = a.lineage(ctx, c)
			}
			if err != nil {
				o.Why, o.Err = err.Error(), err
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if histories = append(histories, history); len(lineage) > len(checker.Lineage) {
				checker.Lineage = lineage
			}
		})
	}
	calls.Wait()
	return histories
}

// lineage asks an outpost for the restores that decide entries' ids. Every outpost knows a prefix of
// the same list.
func (a *Audit) lineage(ctx context.Context, c *client.Client) (closing.Lineage, error) {
	page, err := c.GetHistory(ctx, &api.HistoryRequest{Limit: 1})
	if err != nil {
		return nil, err
	}
	firsts, err := a.Network.ParseIDs(page.Incarnations)
	return closing.FromFirstIDs(firsts), err
}

// lookUpPending asks for the receipts that are not final yet at their homes,
// since an id that was never given would otherwise pass as pending for ever.
func (a *Audit) lookUpPending(ctx context.Context, checker *check.Checker, longest *check.Summary, result *Result) (pending int) {
	asking := true
	for _, r := range a.Receipts {
		home, id := r.ID.Stream, a.Network.FormatID(r.ID)
		if checker.Lineage.Lost(r.ID) || r.Number <= longest.Counts[home] && checker.Lineage.Name(home, r.Number) == r.ID {
			continue
		}
		pending++
		if !result.Outposts[home].Checked || !asking {
			continue
		}
		response, err := a.Clients[home].GetPayment(ctx, &api.GetPaymentRequest{Id: id})
		switch reason := client.Reason(err); {
		case reason == api.ReasonNotFound, reason == api.ReasonLost:
			pending--
			checker.Fail(check.RuleRead, "%s was acknowledged, and a later read at its home did not find it", id)
		case err == nil:
			checker.Read(home, r.Receipt, new(Fields(a.Network, response.Entry)))
		default:
			asking = false
		}
	}
	return pending
}

// Fields puts a payment that the API showed in the checker's terms. An account
// that doesn't parse is left out, and so differs from any that was sent.
func Fields(n *network.Network, e *api.Entry) check.Fields {
	f := check.Fields{Amount: entry.Amount(e.GetAmountMinor()), Memo: e.GetMemo()}
	f.From, _ = n.ParseAccount(e.GetFrom())
	f.To, _ = n.ParseAccount(e.GetTo())
	return f
}
