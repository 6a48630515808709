package check

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// Attempt is one sending of a payment, repeated until it had an answer.
type Attempt struct {
	Key string
	// Reference is set for a row of a sheet's run, and is the same for all its keys and payers.
	Reference string
	// Cancels says that it asked for no payment, but for the key to be cancelled.
	Cancels bool
	// Masked says that it came with the fingerprint of a request that it claims to pay again.
	Masked bool
	Fields
	Answer
	// First is what an answer of key_reused said of the key's first answer: its Number or its Reason.
	First Answer
	// Called and Returned are readings of one monotonic clock.
	Called, Returned int64
	// Floor is the Checker's Floor when it was called.
	Floor entry.Position
	// lost is as in BalanceRead.
	lost entry.Amount
	met  *creditsThen
}

// attemptsPerPart is how many attempts Settle holds in memory at once.
const attemptsPerPart = 1 << 20

// Attempts brings together the sendings of each key, for clients that don't
// know which of their requests are retries. It spreads them over files by
// key, so they need not fit in memory. It is safe for concurrent use.
type Attempts struct {
	checker *Checker
	parts   []attemptPart
}

type attemptPart struct {
	mu     sync.Mutex
	file   *os.File
	writer *bufio.Writer
}

// NewAttempts makes room in dir for about expected attempts.
func (c *Checker) NewAttempts(dir string, expected int64) (*Attempts, error) {
	a := &Attempts{checker: c, parts: make([]attemptPart, expected/attemptsPerPart+1)}
	for i := range a.parts {
		file, err := os.CreateTemp(dir, "attempts-*")
		if err != nil {
			return nil, errors.Join(err, a.Close())
		}
		a.parts[i].file, a.parts[i].writer = file, bufio.NewWriter(file)
	}
	return a, nil
}

// Close deletes the files.
func (a *Attempts) Close() error {
	var err error
	for i := range a.parts {
		if file := a.parts[i].file; file != nil {
			err = errors.Join(err, file.Close(), os.Remove(file.Name()))
		}
	}
	return err
}

// Add records an attempt.
func (a *Attempts) Add(t *Attempt) error {
	part := &a.parts[xxh3.HashString(cmp.Or(t.Reference, t.Key))%uint64(len(a.parts))]
	part.mu.Lock()
	defer part.mu.Unlock()
	_, err := part.writer.Write(t.appendTo(part.writer.AvailableBuffer()))
	return err
}

func (t *Attempt) appendTo(b []byte) []byte {
	b = wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(b, t.Key), t.Reference), t.Memo), t.Reason)
	b = wire.Int(wire.Int(wire.Uint(wire.Uint(b, t.From), t.To), t.Amount), t.Release)
	b = wire.Bool(wire.Bool(wire.Int(wire.Uint(b, t.Kind), t.Held), t.Cancels), t.Masked)
	b = wire.Int(wire.Uint(wire.Uint(wire.Uint(b, t.Number), t.Final), t.Floor), t.Cleared)
	b = wire.Bytes(wire.Uint(wire.Bytes(b, string(t.Arrived)), t.First.Number), t.First.Reason)
	return wire.Bool(wire.Int(wire.Int(b, t.Called), t.Returned), t.Replayed)
}

func readAttempt(r *wire.Reader) (t Attempt) {
	t.Key, t.Reference, t.Memo, t.Reason = string(r.Bytes()), string(r.Bytes()), string(r.Bytes()), string(r.Bytes())
	t.From, t.To, t.Amount = entry.Account(r.Uint()), entry.Account(r.Uint()), entry.Amount(r.Int())
	t.Release = entry.Time(r.Int())
	t.Kind, t.Held, t.Cancels, t.Masked = entry.Kind(r.Uint()), entry.Amount(r.Int()), r.Bool(), r.Bool()
	t.Number, t.Final, t.Floor = entry.Number(r.Uint()), entry.Position(r.Uint()), entry.Position(r.Uint())
	t.Cleared, t.Arrived = entry.Stamp(r.Int()), Arrived(r.Bytes())
	t.First.Number, t.First.Reason = entry.Number(r.Uint()), string(r.Bytes())
	t.Called, t.Returned, t.Replayed = r.Int(), r.Int(), r.Bool()
	return t
}

// Settle compares the answers to each key, and passes each payment to the
// Checker once. Call it after the last Add.
func (a *Attempts) Settle() error {
	type scopedKey struct {
		payer entry.Account
		key   string
	}
	for i := range a.parts {
		if err := a.parts[i].writer.Flush(); err != nil {
			return err
		}
		data, err := os.ReadFile(a.parts[i].file.Name())
		if err != nil {
			return err
		}
		byKey, byReference := map[scopedKey][]Attempt{}, map[string][]Attempt{}
		r := wire.Reader{Rest: data}
		for len(r.Rest) > 0 {
			t := readAttempt(&r)
			if t.Reference != "" {
				byReference[t.Reference] = append(byReference[t.Reference], t)
			}
			if key := (scopedKey{t.From, t.Key}); t.Reason != reasonPayerChanged { // which leaves its key unused
				byKey[key] = append(byKey[key], t)
			}
		}
		if err := r.Close(); err != nil {
			return fmt.Errorf("%s: %w", a.parts[i].file.Name(), err)
		}
		for _, attempts := range byKey {
			a.checker.settle(attempts)
		}
		for _, attempts := range byReference {
			a.checker.settleReference(attempts)
		}
	}
	return nil
}

// settle merges the attempts with one key into the one payment that they are.
func (c *Checker) settle(attempts []Attempt) {
	var merged *Attempt
	for _, t := range attempts {
		switch {
		case t.Reason == reasonKeyReused, t.putOff(), t.Cancels:
		case merged == nil:
			merged = &t
		case !merged.standsFor(&t):
			c.Fail(RuleRetry, "key %s was answered both for a %s and for a %s", t.Key, c.describe(merged.Fields), c.describe(t.Fields))
		case t.Number != merged.Number || t.Reason != merged.Reason || !t.Replayed && !merged.Replayed:
			c.Fail(RuleRetry, "key %s was %v, and also %v (replayed: %t)", t.Key, merged.Answer, t.Answer, t.Replayed)
		default:
			merged.Called, merged.Returned = min(merged.Called, t.Called), min(merged.Returned, t.Returned)
			if merged.Floor = min(merged.Floor, t.Floor); t.reach().compare(merged.reach()) < 0 {
				merged.Final, merged.Cleared, merged.Arrived = t.Final, t.Cleared, t.Arrived
			}
			merged.Replayed = merged.Replayed && t.Replayed
		}
	}
	for _, t := range attempts {
		switch {
		case t.Cancels && merged != nil && t.Number != merged.Number:
			c.Fail(RuleCancel, "key %s was %v, but the answer to its cancellation was %v", t.Key, merged.Answer, t.Answer)
		case t.putOff() && (t.Replayed || merged != nil && merged.Returned < t.Called):
			c.Fail(RuleRetry, "key %s got %s, which only a new request can", t.Key, t.Reason)
		case t.Reason != reasonKeyReused:
		case merged == nil || merged.standsFor(&t):
			c.Fail(RuleRetry, "key %s was said to be reused, but no other request was recorded under it", t.Key)
		case t.First != Answer{} && (t.First.Number != merged.Number || t.First.Reason != merged.Reason):
			c.Fail(RuleRetry, "key %s was %v, but its first answer was said to be %v", t.Key, merged.Answer, t.First)
		}
	}
	if merged == nil {
		return
	}
	if merged.Accepted() {
		c.Acknowledged(merged.From.Home(), merged.reach(), Receipt{merged.Number, merged.Fields})
	}
	c.recordPayment(merged)
}
