package takeover

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// Register is what a vault knows of a lineage's takeovers. The vault changes it in one step, and only from its newest state.
type Register struct {
	// Claims are those that stand.
	Claims Claims `json:"claims,omitempty"`
	// Voids has the tickets of every aborted attempt.
	Voids []uint64 `json:"voids,omitempty"`
	// Starts has each slot's latest placement that began with the vault's leave.
	Starts [network.MaxReplicas]uint64 `json:"starts"`
}

// ErrRefused is in the error for a vault's answer. Any other error from a vault is no answer.
var ErrRefused = errors.New("the vault refuses")

// Stand has some claims stand, and refuses if others do. It writes earlier claims again, since a vault may be new or put back.
func (r *Register) Stand(claims Claims) error {
	if !claims.BeginWith(r.Claims) {
		return fmt.Errorf("%w: it shows that %s took over", ErrRefused, Describe(r.Claims.Last().Slots()))
	}
	for _, c := range claims[len(r.Claims):] {
		if c.hasAny(r.Voids...) {
			return fmt.Errorf("%w: the takeover by %s was aborted", ErrRefused, Describe(c.Slots()))
		}
		for _, s := range c {
			if r.Starts[s.Slot] > s.Placement {
				return fmt.Errorf("%w: a copy of replica %d has run elsewhere, so its disk here is from the past", ErrRefused, s.Slot.Number())
			}
		}
	}
	r.Claims = claims
	return nil
}

// Start records a replica's new placement, if its disk has all the claims that stand.
func (r *Register) Start(claims Claims, slot network.Slot, placement uint64) error {
	err := r.Stand(claims)
	if err == nil {
		r.Starts[slot] = max(r.Starts[slot], placement)
	}
	return err
}

// Void ends any claim with one of some tickets, even a claim that is still on its way to the vault. It reports whether any ticket was news.
func (r *Register) Void(tickets ...uint64) (news bool) {
	if r.Claims.Last().hasAny(tickets...) {
		r.Claims = r.Claims[:len(r.Claims)-1]
	}
	had := len(r.Voids)
	r.Voids = Union(r.Voids, tickets)
	return len(r.Voids) > had
}

// Union adds the tickets that a list lacks. It never changes the list in place.
func Union(list, tickets []uint64) []uint64 {
	for _, ticket := range tickets {
		if !slices.Contains(list, ticket) {
			list = append(slices.Clip(list), ticket)
		}
	}
	return list
}

// Amendment is a request to the vault.
type Amendment struct {
	// Decides says that only the one vault which the whole group is known to use may agree to it. Any other may still refuse.
	Decides bool
	// Reaching, if set, is the end of a log. The vault refuses if it has any entry that the log lacks.
	Reaching *raftlog.Point
	// Change may be called more than once, on any goroutine. Nothing is written if it fails.
	Change func(*Register) error
}

// Describe names some replicas to an operator.
func Describe(slots network.SlotSet) string {
	if slots.Count() == 1 {
		return fmt.Sprint("replica ", slots.First().Number())
	}
	text := "replicas"
	for slot := range slots.Without(slots.Last()).All() {
		text += fmt.Sprint(" ", slot.Number(), ",")
	}
	return fmt.Sprint(text[:len(text)-1], " and ", slots.Last().Number())
}
