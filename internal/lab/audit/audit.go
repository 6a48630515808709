package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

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
	Receipts   Receipts
	Checkpoint *Checkpoint
	// Saved, if set, is where the audit goes on from.
	Saved *Saved
}

// Result is the verdict of an audit.
type Result struct {
	Outposts []Outpost       `json:"outposts"`
	Findings []check.Finding `json:"findings"`
	// Checkpoint is the end of the longest history, to give to a later audit.
	Checkpoint string `json:"checkpoint,omitempty"`
	// CheckpointCompared is the checkpoint that was given, if a history reaches it.
	CheckpointCompared string `json:"checkpoint_compared,omitempty"`
	// ReceiptsPending counts those that were compared with an entry which is not final yet, and
	// ReceiptsNotChecked those that no outpost could show.
	ReceiptsFinal      int `json:"receipts_final"`
	ReceiptsPending    int `json:"receipts_pending"`
	ReceiptsNotChecked int `json:"receipts_not_checked"`
	ReceiptsLeftOut    int `json:"receipts_left_out"`
	// Unfinished says what was asked for and could not be checked.
	Unfinished []string `json:"unfinished"`
	// Complete says that every outpost was checked.
	Complete bool `json:"complete"`
	// Verified says that all that was asked for was checked, and that nothing breaks a rule.
	// It doesn't say that nothing was lost or paid twice around the Restores.
	Verified bool `json:"verified"`
	// Restores are those of the outposts that were checked.
	Restores []Restore `json:"restores"`
	// Covers are those of the longest history.
	Covers []check.Cover `json:"covers,omitempty"`
	// Saved is where the next audit may go on from. It is nil if this one was given none, found a breach or got no further.
	Saved *Saved `json:"-"`
}

// Outpost is what one history adds up to, or why it was not checked.
type Outpost struct {
	Name          string         `json:"name"`
	Checked       bool           `json:"checked"`
	Why           string         `json:"not_checked_because,omitempty"`
	Err           error          `json:"-"` // behind Why, if the outpost was asked
	FinalPosition entry.Position `json:"final_position"`
	FinalHash     string         `json:"final_hash,omitempty"`
	// ResumedAt is the position up to which the history was not replayed again, if an earlier audit was resumed.
	ResumedAt entry.Position `json:"resumed_at,omitempty"`
	Payments  uint64         `json:"payments"`
	Accounts  uint64         `json:"accounts"`
	Money     entry.Amount   `json:"money_minor,string"`
}

// Run replays each history that can be reached, from its start or from where the saved audit ended.
func (a *Audit) Run(ctx context.Context) (*Result, error) {
	checker := check.New(a.Network)
	if a.Checkpoint != nil {
		checker.SawHash("the checkpoint", a.Checkpoint.Position, a.Checkpoint.Hash)
	}
	for _, c := range a.Receipts.Checkpoints {
		checker.SawHash("a signed receipt", c.Position, c.Hash)
	}
	resumed, err := a.Saved.resume(checker)
	if err != nil {
		return nil, err
	}
	repeats := map[string]savedRepeats{}
	if a.Saved != nil {
		maps.Copy(repeats, a.Saved.Repeats)
	}
	result := &Result{Outposts: make([]Outpost, len(a.Clients)), Restores: []Restore{}, Unfinished: []string{}, ReceiptsLeftOut: a.Receipts.LeftOut}
	histories := a.reach(ctx, checker, result)
	receipts := byPayment(a.Receipts.Payments)
	for _, r := range receipts {
		if checker.Closings.Lost(r.ID) {
			a.reportEnded(ctx, checker, r.ID, result)
		} else if checker.Closings.Name(r.ID.Stream, r.ID.Number) == r.ID {
			checker.Holds(r.ID.Stream, r.ID.Number, func(e entry.Entry) string { return r.differs(a.Network, e) })
		}
	}
	summaries, _ := checker.Histories(ctx, histories) // each summary has its own error
	var longest *check.Summary
	checked := 0
	for i, s := range summaries {
		o := &result.Outposts[histories[i].Outpost]
		var restores []Restore
		if s.Err == nil {
			restores, s.Err = a.restores(ctx, histories[i].Outpost, checker.Closings, &s, repeats)
		}
		if s.Err == nil {
			s.Err = a.compareSettings(ctx, checker, a.Clients[histories[i].Outpost], &s)
		}
		if s.Err == nil {
			s.Err = comparePositions(ctx, checker, a.Clients[histories[i].Outpost], histories[i].Outpost, &s)
		}
		if s.Err != nil {
			o.Why, o.Err = s.Err.Error(), s.Err
			continue
		}
		result.Restores = append(result.Restores, restores...)
		checked++
		*o = Outpost{Name: o.Name, Checked: true, FinalPosition: s.Length, FinalHash: s.Hash.String(), ResumedAt: s.ResumedAt, Payments: s.Payments, Accounts: s.Accounts, Money: s.Money}
		if longest == nil || s.Length > longest.Length {
			longest = &s
		}
	}
	result.Complete = checked+a.excuseRetired(ctx, histories, result) == len(a.Clients)
	for _, o := range result.Outposts {
		if o.Err != nil {
			result.Unfinished = append(result.Unfinished, o.Name+" could not be checked")
		}
	}
	if longest != nil {
		result.Checkpoint = Checkpoint{longest.Length, longest.Hash}.String()
		if reachCheckpoint(checker, a.Checkpoint, "the checkpoint", longest.Length, result) {
			result.CheckpointCompared = a.Checkpoint.String()
		}
		reachCheckpoint(checker, resumed, "the last audit's checkpoint", longest.Length, result)
		if signed := a.Receipts.Checkpoints; signed != nil {
			last := slices.MaxFunc(signed, func(a, b Checkpoint) int { return cmp.Compare(a.Position, b.Position) })
			reachCheckpoint(checker, &last, "a signed receipt", longest.Length, result)
		}
		result.ReceiptsFinal, result.Covers = longest.Receipts, longest.Covers
		a.lookUpPending(ctx, checker, receipts, longest, result)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	result.Findings = checker.Findings()
	if a.Saved != nil && len(result.Findings) == 0 {
		if s := a.furthest(histories, summaries, result); s != nil {
			result.Saved = &Saved{a.Network.ID, a.Network.Genesis.UnixNano(), repeats, further(resumed, longest), s.Progress().Bytes()}
		}
	}
	result.Verified = checked > 0 && len(result.Findings) == 0 && len(result.Unfinished) == 0
	return result, nil
}

// reachCheckpoint judges a checkpoint by the length of the longest history. It may come from an outpost that is further on.
func reachCheckpoint(checker *check.Checker, c *Checkpoint, name string, longest entry.Position, result *Result) (reached bool) {
	switch {
	case c == nil:
	case c.Position <= longest:
		return true
	case result.Complete:
		checker.Fail(check.RuleGrowth, "%s is at position %d, and the longest history ends at %d", name, c.Position, longest)
	default:
		result.Unfinished = append(result.Unfinished, fmt.Sprintf("no history that was checked has reached %s's position %d; try later, or at the outpost that it came from", name, c.Position))
	}
	return false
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
			var closings closing.Closings
			if err == nil {
				closings, err = a.closings(ctx, c)
			}
			if err != nil {
				o.Why, o.Err = err.Error(), err
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if histories = append(histories, history); len(closings) > len(checker.Closings) {
				checker.Closings = closings
			}
		})
	}
	calls.Wait()
	return histories
}

// closings asks an outpost for the restores that decide entries' ids. Every outpost knows a prefix of
// the same list.
func (a *Audit) closings(ctx context.Context, c *client.Client) (closing.Closings, error) {
	page, err := c.GetHistory(ctx, &api.HistoryRequest{Limit: 1})
	if err != nil {
		return nil, err
	}
	firsts, err := a.Network.ParseIDs(page.Incarnations)
	return closing.FromFirstIDs(firsts), err
}

// lookers is how many receipts are looked up at once. Each takes a call, and a large sheet's are all pending in a blackout.
const lookers = 32

// pending is what looking a receipt up has shown.
type pending struct {
	compared bool
	broken   string
}

// lookUpPending compares the receipts that are not final yet with their pending entries.
func (a *Audit) lookUpPending(ctx context.Context, checker *check.Checker, receipts []copies, longest *check.Summary, result *Result) {
	var open []copies
	for _, r := range receipts {
		switch home := r.ID.Stream; {
		case checker.Closings.Lost(r.ID):
		case r.ID.Number > longest.Counts[home]:
			open = append(open, r)
		case checker.Closings.Name(home, r.ID.Number) != r.ID:
			checker.Fail(check.RuleRead, "no entry has the id %s: the one with that number is %s", a.Network.FormatID(r.ID), a.Network.FormatID(checker.Closings.Name(home, r.ID.Number)))
		}
	}
	usable := make([]atomic.Bool, len(a.Clients))
	for o := range usable {
		usable[o].Store(result.Outposts[o].Checked)
	}
	found := make([]pending, len(open))
	var looking sync.WaitGroup
	for first := range lookers {
		looking.Go(func() {
			for i := first; i < len(open); i += lookers {
				found[i] = a.lookUp(ctx, open[i], usable)
			}
		})
	}
	looking.Wait()
	var first string // of those not checked
	for i, p := range found {
		if p.broken != "" {
			checker.Fail(check.RuleRead, "%s", p.broken)
		}
		if p.compared {
			result.ReceiptsPending++
		} else if p.broken == "" {
			result.ReceiptsNotChecked++
			first = cmp.Or(first, a.Network.FormatID(open[i].ID))
		}
	}
	if result.ReceiptsNotChecked > 0 {
		result.Unfinished = append(result.Unfinished, fmt.Sprintf("no outpost that answered has %d of the receipts, such as %s; try later, or at their payers' outposts", result.ReceiptsNotChecked, first))
	}
}

// lookUp asks a receipt's home if it can, since only that knows an id which was never given from one that is on its way.
// An outpost that fails is no longer usable.
func (a *Audit) lookUp(ctx context.Context, r copies, usable []atomic.Bool) (p pending) {
	home, id := r.ID.Stream, a.Network.FormatID(r.ID)
	at := home
	for o := range entry.Outpost(len(usable)) {
		if !usable[at].Load() {
			at = o
		}
	}
	if !usable[at].Load() {
		return p
	}
	response, err := a.Clients[at].GetPayment(ctx, &api.GetPaymentRequest{Id: id, Unreleased: true})
	switch reason := client.Reason(err); {
	case err == nil:
		p.compared = true
		if how := r.differs(a.Network, entryOf(a.Network, response.Entry)); how != "" {
			p.broken = fmt.Sprintf("%s is unlike its receipt: %s", id, how)
		}
	case reason == api.ReasonLost, reason == api.ReasonNotFound && at == home:
		p.broken = fmt.Sprintf("%s was acknowledged, and %s does not have it", id, a.Network.Name(at))
	case reason != api.ReasonNotFound:
		usable[at].Store(false)
	}
	return p
}

func entryOf(n *network.Network, e *api.Entry) entry.Entry {
	f := Fields(n, e)
	for f.Kind.Valid() && f.Kind.String() != e.Kind {
		f.Kind++
	}
	var extras entry.Extras
	_ = extras.UnmarshalText([]byte(e.Extra)) // fields that can't be read match no receipt
	return entry.Entry{
		Kind: f.Kind, From: f.From, To: f.To, Amount: f.Amount, Memo: f.Memo, Extras: extras,
		Stamp: entry.Stamp(entry.TimeOf(e.Stamp.AsTime())), AcceptedAt: entry.TimeOf(e.AcceptedAt.AsTime()),
	}
}

// Fields puts a payment that the API showed in the checker's terms. An account
// that doesn't parse is left out, and so differs from any that was sent.
func Fields(n *network.Network, e *api.Entry) check.Fields {
	f := check.Fields{Amount: entry.Amount(e.GetAmountMinor()), Memo: e.GetMemo()}
	f.From, _ = n.ParseAccount(e.GetFrom())
	f.To, _ = n.ParseAccount(e.GetTo())
	if at := e.GetReleaseAt(); at != nil {
		f.Release = entry.TimeOf(at.AsTime())
	}
	return f
}

// reportEnded reports a receipt whose id a restore has ended. If its payment may have a new id, the receipt is neither kept nor broken.
func (a *Audit) reportEnded(ctx context.Context, checker *check.Checker, id entry.ID, result *Result) {
	text, home := a.Network.FormatID(id), a.Network.Name(id.Stream)
	for o, c := range a.Clients {
		if c == nil || result.Outposts[o].Err != nil {
			continue
		}
		if _, err := c.GetPayment(ctx, &api.GetPaymentRequest{Id: text}); client.Reason(err) == api.ReasonRemade {
			result.Unfinished = append(result.Unfinished, fmt.Sprintf("%s may have been kept under a new id when %s was restored, so get its receipt again by its key", text, home))
			return
		}
	}
	checker.Fail(check.RuleExactlyOnce, "%s was acknowledged, and that id was lost when %s was restored", text, home)
}

// excuseRetired counts the outposts that were not checked, and that the network file or a checked one knows to have retired.
func (a *Audit) excuseRetired(ctx context.Context, histories []check.History, result *Result) (excused int) {
	if len(histories) == 0 || len(histories) == len(a.Clients) {
		return 0
	}
	status, _ := a.Clients[histories[0].Outpost].GetStatus(ctx, &api.GetStatusRequest{}) // with no answer, none is excused
	reported := make([]*api.OutpostStatus, len(a.Clients))
	copy(reported, status.GetOutposts())
	for i := range a.Clients {
		retired := !a.Network.Active().Has(entry.Outpost(i)) || reported[i].GetMembership().GetState() == api.MemberRetired
		if o := &result.Outposts[i]; !o.Checked && retired {
			o.Err, o.Why, excused = nil, "it has retired", excused+1
		}
	}
	return excused
}
