package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/sheet/export"
)

// receipt is the result of a request that has a key. `verify --receipts` reads it.
type receipt struct {
	Outcome  string `json:"outcome"`
	ID       string `json:"id"`
	Reason   string `json:"reason"`
	Replayed bool   `json:"replayed"`
	// Resent is set with Replayed if an attempt by this command got no answer, so that the replay may be
	// of that attempt.
	Resent        bool   `json:"resent,omitempty"`
	FinalPosition uint64 `json:"final_position"`
	Message       string `json:"message,omitempty"`
	// Error is set if the request itself was rejected, as with key_reused or token_expired. Such a
	// rejection is not recorded, and says nothing about earlier attempts.
	Error string `json:"error,omitempty"`
	// FirstAnswer comes with key_reused, and Matches and DuplicateOf with possible_duplicate.
	FirstAnswer *firstAnswer    `json:"first_answer,omitempty"`
	Matches     *matches        `json:"matches,omitempty"`
	DuplicateOf string          `json:"duplicate_of,omitempty"`
	Approval    *approvalReport `json:"approval,omitempty"`
	Key         string          `json:"key"`
	Account     string          `json:"account,omitempty"`
	From        string          `json:"from,omitempty"`
	To          string          `json:"to,omitempty"`
	Amount      int64           `json:"amount_minor,string,omitempty"`
	Memo        string          `json:"memo,omitempty"`
	ReleaseAt   time.Time       `json:"release_at,omitzero"`
	Kind        string          `json:"kind,omitempty"`
	terms
	export.Details
	ForwardTo string `json:"forward_to,omitempty"`
	State     string `json:"state,omitempty"`
	// Vault says whether the outpost's vault has a freeze.
	Vault string `json:"vault,omitempty"`

	keyIsNew bool // this command made it up
}

type firstAnswer struct {
	Outcome string `json:"outcome"`
	ID      string `json:"id"`
	Reason  string `json:"reason"`
}

type matches struct {
	Count  uint32  `json:"count"`
	Newest []match `json:"newest"`
}

type match struct {
	ID         string    `json:"id"`
	AcceptedAt time.Time `json:"accepted_at"`
}

func matchesOf(m *api.Matches) *matches {
	if m == nil {
		return nil
	}
	out := &matches{Count: m.Count}
	for _, e := range m.Newest {
		out.Newest = append(out.Newest, match{e.Id, e.AcceptedAt.AsTime()})
	}
	return out
}

type keyFlag struct {
	Key *string `type:"text" placeholder:"K" help:"Makes a repeat harmless: the same key never acts twice. By default one is made up, and shown before sending."`
}

type duplicateFlag struct {
	AllowDuplicate bool `help:"Go ahead after possible_duplicate: this is new, though it looks like something that was done before."`
}

// setKey gives the request its key. A generated key is printed before it is used, so that a crash can't lose it.
func (f keyFlag) setKey(env *Env, r *receipt) error {
	if f.Key == nil {
		r.Key, r.keyIsNew = client.NewKey(), true
		fmt.Fprintf(env.Stderr, "Key: %s\n", r.Key)
		return nil
	}
	var err error
	r.Key, err = f.givenKey()
	return err
}

// givenKey gives --key, or "" without that flag.
func (f keyFlag) givenKey() (string, error) {
	if f.Key == nil {
		return "", nil
	}
	// An empty key is most likely an unset shell variable. Generating a key for it would make every retry
	// a new payment.
	if !ledger.ValidKey(*f.Key) {
		return "", usagef("--key must be 1 to 64 printable ASCII characters")
	}
	return *f.Key, nil
}

// take fills in the outpost's answer. It returns err if that is not an answer about the request.
func (r *receipt) take(env *Env, answer *api.Answer, err error) error {
	if failed, ok := errors.AsType[*client.Error](err); ok {
		r.Outcome, r.Reason, r.Message, r.Matches, r.DuplicateOf = failed.Outcome, failed.Reason, failed.Message, matchesOf(failed.Matches), failed.DuplicateOf
		r.Approval = newApprovalReport(failed.Approval)
		if first := failed.FirstAnswer; first != nil {
			r.FirstAnswer = &firstAnswer{first.Outcome, first.Id, first.Reason}
		}
		if r.Outcome == api.OutcomeInvalid {
			r.Outcome, r.Error = api.OutcomeRefused, r.Reason+": "+r.Message
		}
		return nil
	}
	if err != nil {
		return err
	}
	r.Outcome, r.ID, r.Reason, r.Message = answer.Outcome, answer.Id, answer.Reason, answer.Message
	r.Vault, r.ForwardTo = answer.Vault, cmp.Or(answer.ForwardTo, r.ForwardTo)
	// Under a new key, only this command's own retry can have been replayed.
	r.Replayed, r.FinalPosition = answer.Replayed && !r.keyIsNew, answer.FinalPosition
	r.Resent = r.Replayed && env.inDoubt.Load()
	if answer.Account != "" {
		r.Account = answer.Account
	}
	return nil
}

// report prints the receipt, with what was done in words, and gives the command's error.
func (r *receipt) report(env *Env, done string) error {
	switch err := env.Print(r, func(w io.Writer) { r.write(w, done) }); {
	case r.Outcome == api.OutcomeAccepted && err != nil:
		return r.acceptedBut(err)
	case r.Outcome == api.OutcomeAccepted:
		return nil
	case r.Reason == api.ReasonPossibleDuplicate:
		return fmt.Errorf("%s\nCompare those with your own record of what you sent, and when. If this is none of them, run it again with --allow-duplicate --key %s", r.Error, words.ShellQuote(r.Key))
	case r.Error != "":
		return errors.New(r.Error)
	case r.Outcome == api.OutcomeRefused:
		return fmt.Errorf("%s: %s: %s\nThis key keeps that answer, unless the outpost loses every disk. Once the cause is fixed, try again with a new key", r.refused(), r.Reason, r.Message)
	}
	verdict := r.Outcome
	if r.Reason != r.Outcome {
		verdict += ": " + r.Reason
	}
	return &exitError{exitUnsettled, fmt.Errorf("%s: %s\nIt is not settled. Run the same command with --key %s until it is; that can't act twice",
		verdict, r.Message, words.ShellQuote(r.Key))}
}

// refused says when the refusal was decided, since its cause may have ended before a replay.
func (r *receipt) refused() string {
	switch {
	case r.Resent:
		return "refused, to this command or an earlier one with the same key (replayed on a retry)"
	case r.Replayed:
		return "already refused (replayed, not decided again)"
	}
	return "refused"
}

// acceptedBut is the error of anything that fails once the request is accepted. Exit code 1 would invite a second payment under a new key.
func (r *receipt) acceptedBut(err error) error {
	return &exitError{exitUnsettled, fmt.Errorf("it was accepted as %s, but %w\nRun the same command with --key %s to get the answer again; that can't act twice", r.ID, err, words.ShellQuote(r.Key))}
}

func (r *receipt) write(w io.Writer, done string) {
	switch {
	case r.Outcome != api.OutcomeAccepted:
	case r.Resent:
		fmt.Fprintf(w, "Accepted as %s: %s.\nIt was done once, by this command or an earlier one with the same key: the answer came on a retry, and was replayed.\n", r.ID, done)
	case r.Replayed:
		fmt.Fprintf(w, "Already accepted as %s (replayed, not done again): %s.\n", r.ID, done)
	default:
		fmt.Fprintf(w, "Accepted as %s: %s.\n", r.ID, done)
	}
	if r.Outcome == api.OutcomeAccepted && !r.ReleaseAt.IsZero() {
		fmt.Fprintf(w, "The payee can't spend it before %s.\n", spendableText(r.ReleaseAt))
	}
	if r.State != "" {
		fmt.Fprintf(w, "It is %s.\n", r.State)
	}
}
