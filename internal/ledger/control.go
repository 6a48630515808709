package ledger

import (
	"errors"
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/closing"
)

// ErrControl is the error of an operator's command that the ledger turned down.
var ErrControl = errors.New("refused")

// Limits on what operators may ask for.
const (
	// MaxPromise caps how far ahead a promise reaches, as it can't be taken back.
	MaxPromise = 30 * 24 * time.Hour
	// MaxPlans caps the plans that are not yet over.
	MaxPlans = 16
)

// Defaults for a Plan, in mission time.
const (
	// DefaultNotice leaves time for many copies of a promise to leave before the link goes dark.
	DefaultNotice = 10 * time.Minute
	// DefaultDrain leaves time for the dark outpost's backlog to arrive.
	DefaultDrain = 4 * time.Hour
)

// Control is an operator's command. Exactly one field besides By is set.
// Repeating one is harmless.
type Control struct {
	By          TokenID        `json:",omitempty"`
	IssueToken  *Token         `json:",omitempty"`
	RevokeToken TokenID        `json:",omitempty"`
	Plan        *Plan          `json:",omitempty"`
	CancelPlan  uint64         `json:",omitempty"`
	Lead        *time.Duration `json:",omitempty"`
	// AcceptClock commits the command's reading, which an operator has vouched for.
	AcceptClock bool `json:",omitempty"`
	// Fork records what the leader found by comparing notes with a peer.
	Fork *Fork `json:",omitempty"`
	// Restore begins a recovery, and Move is a step of a closing (R14).
	Restore *Restore      `json:",omitempty"`
	Move    *closing.Move `json:",omitempty"`
	// V1Update is found only in logs of format 1.
	V1Update *V1RestoreUpdate `json:"Era,omitempty"`
}

// Fork is evidence of a fork (R5).
type Fork struct {
	Why string
	// Own means that this outpost's own stream is at fault. It then accepts
	// nothing more, as no peer would take it.
	Own bool `json:",omitempty"`
	// PeerHolds, if set, is the evidence: what a peer holds of this outpost's
	// own stream. It counts only if it is more than the log has, since the
	// proposer may have been out of date.
	PeerHolds *entry.Watermark `json:",omitempty"`
	// From format 2, it counts only under this Lineage, and ends once the Suspects have been restored.
	Lineage  uint64          `json:",omitempty"`
	Suspects []entry.Outpost `json:",omitempty"`
}

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrControl, fmt.Sprintf(format, args...))
}

// control applies c, given the length of the own stream. Its error is an answer to the operator, not a failure.
func (s *state) control(c *Control, count entry.Number) error {
	switch {
	case s.revoked(c.By):
		return ErrRevoked
	case c.IssueToken != nil:
		return s.issue(c.IssueToken)
	case c.RevokeToken != 0:
		s.revoke(c.RevokeToken)
	case c.Plan != nil:
		return s.plan(*c.Plan)
	case c.CancelPlan != 0:
		return s.cancel(c.CancelPlan)
	case c.Lead != nil:
		if *c.Lead < 0 || *c.Lead > network.MaxLead {
			return refuse("a lead must be between 0 and %v", network.MaxLead)
		}
		s.Lead = *c.Lead
	case c.Fork != nil:
		held, current := c.Fork.PeerHolds, c.Fork.Lineage == s.Lineage.ID() && !s.Closing.Recovering
		if current && (held == nil || held.Count > count || held.Time > s.Watermark) {
			s.fork(c.Fork.Why, c.Fork.Suspects...)
			s.Halted = s.Halted || c.Fork.Own
		}
	case !c.AcceptClock:
		return refuse("the command is empty")
	}
	return nil
}
