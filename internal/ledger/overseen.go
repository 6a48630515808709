package ledger

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger/oversight"
)

const trailDir = "trail"

// applyOverseen is applyControl for a command that may have an Act, which it first judges (R33) and then records (R34).
func (l *Ledger) applyOverseen(index uint64, c *Control) (answer, err error) {
	if c.Act == nil || c.Oversee != nil && c.Oversee.Records() {
		return l.applyControl(index, c)
	}
	l.mu.Lock()
	if idle, err := l.changesNothing(c); idle || err != nil {
		defer l.mu.Unlock()
		if err != nil {
			return nil, err
		}
		return l.controlOnce(c)
	}
	under, refusal := l.overseer.Permit(c.By, c.Act, l.order.Reading)
	subject, granted, known := l.subjectOf(c)
	before := l.streams.OwnCount()
	l.mu.Unlock()
	if refusal != nil {
		return refusal, nil
	}
	if answer, err = l.applyControl(index, c); err != nil || known || answer != nil && !errors.Is(answer, ErrControl) {
		return answer, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	effect := oversight.Effect{Subject: subject}
	if after := l.streams.OwnCount(); after > before {
		effect.First, effect.Last, effect.Life = before+1, after, l.recovery.Closings.Incarnation(l.Home, after)
	}
	if answer != nil {
		effect.Refusals = 1
	}
	l.overseer.Record(c.By, c.Act, under, effect, granted && answer == nil, l.order.Reading)
	return answer, nil
}

// oversee applies a command about approvals. The tally of revocations counts the rule's switches, so that other outposts remember them. It needs the lock.
func (l *Ledger) oversee(c *Control) (refusal error) {
	if c.Oversee.Set != nil && l.recovery.Recovering() {
		return errors.New("the rule can't be changed until the restore has ended, since other outposts may know of a later change")
	}
	was := l.overseer.Rule.On
	if refusal = l.overseer.Apply(l.partEnv(l.applying.Load()), c.By, c.Act, c.Oversee); l.overseer.Rule.On != was {
		l.keeper.Revoked = l.keeper.Revoked.WithSwitches(l.keeper.Revoked.Switches() + 1)
	}
	return refusal
}

// recallRule follows a move of a closing, which may have handed back a later count of switches.
func (l *Ledger) recallRule() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := l.keeper.Revoked.Switches(); n%2 == 0 && l.overseer.Rule.On && l.format.Get() >= Format8 {
		// The others last heard that it was off, but it may have been turned on again unheard. Only two people turn it off.
		l.keeper.Revoked = l.keeper.Revoked.WithSwitches(n + 1)
	}
	l.overseer.Recall(l.keeper.Revoked.Switches()%2 == 1, l.order.Reading)
}

// changesNothing reports whether a command can only be turned away, or get its key's first answer again. It needs the lock.
func (l *Ledger) changesNothing(c *Control) (bool, error) {
	if ended := l.tokenEnded(c); ended || c.Call == nil || !ValidKey(c.Call.Key) {
		return ended, nil
	}
	_, found, err := l.keys.Get(new(c.Call.key(l.Home)))
	return found, err
}

// subjectOf names what the trail should add to a command's request, and says whether it issues tokens, and whether those are known already.
func (l *Ledger) subjectOf(c *Control) (subject string, issues, known bool) {
	switch {
	case c.IssueToken != nil:
		_, known = l.tokens.Get(c.IssueToken.ID)
		return "token " + token.ID(c.IssueToken.ID).String(), true, known
	case c.IssueTokens != nil:
		first, last := c.IssueTokens.Span()
		_, known = l.tokens.Get(first)
		return fmt.Sprintf("tokens %v to %v", token.ID(first), token.ID(last)), true, known
	}
	return "", false, false
}

// Oversight gives the rule, the requests and the trail as they are now. Requests may have expired by the time that it gives too.
func (l *Ledger) Oversight() (oversight.Desk, oversight.Trail, entry.Time) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.overseer.Desk, l.overseer.Trail, l.order.Reading
}
