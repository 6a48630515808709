package ledger

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/storage/keys"
)

// An attempt that its caller has given up can arrive at any later time, from a replica that was paused
// or from a proxy. So an operator's command has a key like a payment, and takes effect once (R7).
//
// A call with no key is known by its fields. Nothing tells its late attempt from a new call that
// is just like it, so a repeat is carried out only if it can undo nothing, and is refused otherwise.

// Call names the call that a command comes from.
type Call struct {
	// Key is empty, or else passes ValidKey.
	Key string `json:",omitempty"`
	// Fields is a hash of the call's kind and request.
	Fields uint64
}

// ErrKeyReused is the error of a command whose key another command has used.
var ErrKeyReused = errors.New("the key was used before for another change, so nothing was done")

var (
	errRefusedBefore = fmt.Errorf("%w: this key's first request was turned down, and that stands; try again with a new key", ErrControl)
	errNeedsKey      = fmt.Errorf("%w: this repeats an earlier call, and could undo a change that was made since; if it is new, give it a key", ErrControl)
)

// The annexes of the outpost's scope that hold calls, and the codes of their records.
const (
	keyedAnnex, keylessAnnex = 255, 254
	callDone, callRefused    = 1, 2
)

func (c *Call) key(home entry.Outpost) keys.Key {
	scope := entry.NewAccount(home, 0)
	if c.Key == "" {
		return keys.Make(scope, fmt.Sprintf("%016x", c.Fields)).Annex(keylessAnnex)
	}
	return keys.Make(scope, c.Key).Annex(keyedAnnex)
}

// controlOnce is control, unless the command's call has been answered before. It needs the lock.
func (l *Ledger) controlOnce(c *Control) (answer, err error) {
	if c.Call == nil || l.tokenEnded(c) {
		return l.control(c), nil
	}
	if c.Call.Key != "" && !ValidKey(c.Call.Key) {
		return fmt.Errorf("%w: the key is invalid", ErrControl), nil
	}
	key := c.Call.key(l.Home)
	record, found, err := l.keys.Get(&key)
	switch {
	case err != nil:
		return nil, err
	case !found:
	case c.Call.Key == "":
		if l.mayUndo(c) {
			return errNeedsKey, nil
		}
	case record.Fields != c.Call.Fields:
		return ErrKeyReused, nil
	case record.Code == callRefused:
		return errRefusedBefore, nil
	default:
		return nil, nil
	}
	record = keys.Record{Fields: c.Call.Fields, Code: callDone}
	if answer = l.control(c); answer != nil {
		record.Code = callRefused
	} else if c.LoadContacts != nil {
		l.keys.LastLoad = keying.LastLoad{Fields: c.Call.Fields, Sum: l.contacts.Version().Sum}
	}
	if !found && (answer == nil || c.Call.Key != "") { // a refusal has set nothing, so with no key it binds no later call
		l.keys.Put(&key, record)
	}
	return answer, nil
}

// CarriedOut reports whether a command of that call has taken effect.
func (l *Ledger) CarriedOut(c *Call) (bool, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	record, found, err := l.keys.Lookup(new(c.key(l.Home)))
	return found && record.Code == callDone, err
}

// mayUndo reports whether what a command once set has been changed since.
func (l *Ledger) mayUndo(c *Control) bool {
	switch {
	case c.Lead != nil:
		return *c.Lead != l.order.Lead
	case c.Credit != "":
		return c.Credit == entry.OnArrival != l.clearer.State.OnArrival(l.Home)
	case c.Plan != nil:
		return !slices.ContainsFunc(l.order.Plans, c.Plan.Repeats)
	case c.LoadContacts != nil:
		return l.keys.LastLoad != keying.LastLoad{Fields: c.Call.Fields, Sum: l.contacts.Version().Sum}
	}
	return false
}

// FormerOperators gives the senders of calls from before Format6, if a restore has dropped their records.
func (l *Ledger) FormerOperators() ([]TokenID, entry.Incarnation) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.recovery.Former.Operators, l.recovery.Former.Life
}
