package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/ledger/revoking"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/ledger/tokens"
)

// ErrControl is the error of an operator's command that the ledger turned down.
var ErrControl = errors.New("refused")

// Control is an operator's command. Exactly one field besides By, ByLife, Call, Act, KeepIssued and Accepted is set.
type Control struct {
	By TokenID `json:",omitempty"`
	// ByLife, from Format4 on, is the life in which By was issued, if By works only while it has a record.
	ByLife *entry.Incarnation `json:",omitempty"`
	// Call makes a command take effect once, from Format4 on. Any that could undo a later one needs it.
	Call        *Call          `json:",omitempty"`
	IssueToken  *Token         `json:",omitempty"`
	RevokeToken TokenID        `json:",omitempty"`
	Plan        *Plan          `json:",omitempty"`
	CancelPlan  uint64         `json:",omitempty"`
	Lead        *time.Duration `json:",omitempty"`
	// KeepIssued goes with RevokeToken, and needs Format6.
	KeepIssued bool `json:",omitempty"`
	// Credit is entry.OnArrival or entry.OnceFinal, and needs Format5.
	Credit string `json:",omitempty"`
	// LoadContacts is an encoded contact plan from an operator, and AdoptContacts one from another outpost.
	LoadContacts  []byte `json:",omitempty"`
	AdoptContacts []byte `json:",omitempty"`
	// AcceptClock moves the clock to Accepted, which an operator has vouched for. Before Format4 that is the command's reading.
	AcceptClock bool       `json:",omitempty"`
	Accepted    entry.Time `json:",omitempty"`
	// Fork records what the leader found by comparing its state with a peer's status.
	Fork *Fork `json:",omitempty"`
	// Revocations is from a peer's status, and needs Format4.
	Revocations *HeardRevocations `json:",omitempty"`
	// Restore begins a recovery, and Move is a step of a closing (R14).
	Restore *Restore      `json:",omitempty"`
	Move    *closing.Move `json:",omitempty"`
	// V1Update is found only in logs of format 1.
	V1Update *V1RestoreUpdate `json:"Era,omitempty"`
	// IssueTokens needs Format5.
	IssueTokens tokens.Batch `json:",omitempty"`
	// Roster needs Format5.
	Roster *roster.Command `json:",omitempty"`
	// Part is a command of one of the ledger's parts, from Format5 on.
	Part *part.Command `json:",omitempty"`
	// NameBank and CloseDay need Format7. NameBank may go with the Part that finishes the bank's draft.
	NameBank *BankName `json:",omitempty"`
	CloseDay *DayClose `json:",omitempty"`
	// Act is set in every command that staff give, from Format7 on.
	Act *oversight.Act `json:",omitempty"`
	// Oversee needs Format7.
	Oversee *oversight.Command `json:",omitempty"`

	// Needs is the oldest format in which the command does what its sender means. It is not logged.
	Needs Format `json:"-"`
	// applyPart is Part, decoded.
	applyPart func(part.Env) error
}

func (l *Ledger) applyControl(index uint64, c *Control) (answer, err error) {
	switch {
	case c.Restore != nil:
		return nil, l.betweenSteps(index, func() error {
			if err := l.restorer.Restore(c.Restore); err != nil {
				return err
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.format.Get() >= Format5 {
				l.parts.Restore(l.partEnv(index))
				shipping.Part.In(l.parts).Seen = c.Restore.Vault
			}
			if c.Restore.Moved { // its copy may have a plan that no other outpost has
				l.forgetContacts(l.Home)
			}
			return nil
		})
	case (c.Credit != "" || l.keepsBooks(c)) && l.recovery.Unfit(): // it makes an entry, so like a payment it gets no answer that would settle its key
		return ErrHalted, nil
	case c.Roster != nil:
		return l.changeRoster(index, c)
	case c.Move != nil:
		return nil, l.betweenSteps(index, func() error {
			defer l.recordRise(l.order.Reading) // a closing may pull the clock
			defer l.recallRule()
			return l.restorer.Move(c.Move)
		})
	}
	l.mu.Lock()
	answer, err = l.controlOnce(c)
	l.mu.Unlock()
	if c.Part == nil || c.Part.Name != shipping.Part.Name() { // those come several times a second, and change no setting
		l.publishSettings(index)
	}
	return answer, err
}

// betweenSteps makes a change that needs the streams and the history to stand still, and publishes it at once.
func (l *Ledger) betweenSteps(index uint64, change func() error) error {
	l.delivered = intake.Deliveries{} // the links offer those pieces again, if they may still be taken in
	if err := l.endStep(); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	l.publish(index)
	return nil
}

// control applies any command but a Restore or a Move. Its error is an answer to the operator, not a failure. It needs the lock.
func (l *Ledger) control(c *Control) error {
	var refusal error
	switch {
	case c.V1Update != nil:
		if l.format.Get() == Format1 {
			l.restorer.FollowV1Restore(c.V1Update)
		}
	case c.Fork != nil && c.Fork.PeerHolds != nil && l.recovery.Recovering(): // peers are expected to hold more
	case l.tokenEnded(c):
		return ErrRevoked
	case l.keeper.InDoubt() && (c.IssueToken != nil || c.IssueTokens != nil || l.keeper.Keeps(c.By)):
		refusal = revoking.ErrInDoubt
	case c.Oversee != nil:
		refusal = l.oversee(c)
	case c.CloseDay != nil:
		refusal = l.closeDay(c.CloseDay)
	case l.keepsBooks(c):
		refusal = l.changeBanks(c)
	case c.Part != nil:
		refusal = c.applyPart(l.partEnv(l.applying.Load()))
	case c.IssueToken != nil:
		refusal = l.keeper.Issue(c.IssueToken, l.order.Reading)
	case c.IssueTokens != nil:
		l.work += len(c.IssueTokens) / tokenBytesPerWork
		refusal = l.keeper.IssueAll(c.IssueTokens, l.order.Reading)
	case c.RevokeToken != 0:
		l.keeper.Revoke(c.RevokeToken, c.KeepIssued)
	case c.Revocations != nil:
		l.keeper.Hear(c.Revocations)
	case c.Plan != nil:
		refusal = l.order.AddPlan(*c.Plan)
	case c.CancelPlan != 0:
		refusal = l.order.CancelPlan(c.CancelPlan)
	case c.Lead != nil:
		refusal = l.order.SetLead(*c.Lead)
	case c.Credit != "":
		refusal = l.chooseCredit(c.Credit)
	case c.LoadContacts != nil:
		refusal = l.loadContacts(c.LoadContacts)
	case c.AdoptContacts != nil:
		refusal = l.adoptContacts(c.AdoptContacts)
	case c.Fork != nil:
		l.recovery.ReportFork(c.Fork, entry.Watermark{Count: l.streams.OwnCount(), Time: l.order.Watermark})
	case c.AcceptClock:
		l.observe(c.Accepted)
	default:
		refusal = errors.New("the command is empty")
	}
	if refusal != nil {
		return fmt.Errorf("%w: %w", ErrControl, refusal)
	}
	return nil
}

// tokenEnded reports whether a command's token has been ended, as it may have been just ahead of it in the log.
func (l *Ledger) tokenEnded(c *Control) bool {
	return l.tokens.Revoked(c.By) || c.ByLife != nil && l.tokens.EndedByRestore(c.By, *c.ByLife)
}

// logControl logs a command as it was committed, but a contact plan only by its version, since it can take megabytes.
func (l *Ledger) logControl(c *command, refusal error) {
	if c.control.Part != nil && c.control.By == 0 { // a replica's own, which may come every second
		return
	}
	if c.control.IssueTokens != nil {
		l.log.Info("operator command", "command", "IssueTokens", "by", c.control.By, "refusal", refusal)
		return
	}
	if c.control.LoadContacts == nil && c.control.AdoptContacts == nil {
		text := c.body
		if shown := *c.control; shown.Act != nil { // the trail has that
			shown.Act = nil
			text, _ = json.Marshal(shown)
		}
		l.log.Info("operator command", "command", string(text), "refusal", refusal)
		return
	}
	v := l.contacts.Version()
	l.log.Info("contact plan", "loaded", v.Loaded.UTC(), "at_outpost", v.By, "contacts", l.contacts.Len(), "refusal", refusal)
}

// Command encodes c. Its tag is a func(error), which gets the answer.
func (c *Control) Command(format Format, reading entry.Time) ([]byte, error) {
	if format < c.Needs {
		return nil, ErrOldFormat
	}
	if format < Format7 {
		if c.Roster != nil && c.Roster.Excuse != nil || c.NameBank != nil || c.CloseDay != nil || c.Oversee != nil || c.IssueToken != nil && c.IssueToken.NeedsFormat7() {
			return nil, ErrOldFormat
		}
		c = new(*c)
		c.Act = nil
	}
	body, err := json.Marshal(c)
	return append(formats.Header(format, formats.ControlCommand, reading, len(body)), body...), err
}
