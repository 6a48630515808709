package oversight

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/ledger/tokens"
)

// Why an act is turned away. It has had no effect, and its key is unused.
var (
	ErrNeedsApproval = errors.New("this needs a second person's approval")
	ErrNeedsPerson   = errors.New("this takes two people, and the token names no person; " +
		"use one from `meridian token issue --role operator --person NAME`, which needs the admin folder")
)

// Limits on the requests that are open. One person can't use up the others' room, unless there are more than ten.
const (
	MaxRequests        = 500
	MaxRequestsPerUser = 50
)

// RequestID names one asking of one request. Nobody can find other fields that get the same ID.
type RequestID uint64

func (id RequestID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Request is an act that has been asked for. The trail has the whole of it.
type Request struct {
	ID     RequestID
	Call   string
	Fields []byte
	By     Party
	// Record is the number of its Asked, and Size that of the request there.
	Record         uint64
	Size           int
	Asked, Expires entry.Time
	Approver       Party `json:",omitzero"`
	// Acted says that it has been carried out, by the call whose Act had that Once.
	Acted bool   `json:",omitempty"`
	Once  uint64 `json:",omitempty"`
}

// Command has one field set, but for Caller.
type Command struct {
	// Ask opens a request for its Act, whose Request is whole, unless the same one is open.
	Ask              bool      `json:",omitempty"`
	Approve, Decline RequestID `json:",omitempty"`
	Set              *Setting  `json:",omitempty"`
	// Spend follows the whole answer to an approved call of many rows. It needs format 8.
	Spend RequestID `json:",omitempty"`
	// Replica names one at which the token Caller has had the Act carried out, outside the log. That token may have ended since.
	Replica string    `json:",omitempty"`
	Caller  tokens.ID `json:",omitempty"`
}

// Setting changes the rule.
type Setting struct {
	Rule
	// Seen is the trail's count when the caller checked the tokens that can move money.
	Seen uint64
}

// Overseer judges and records acts. Its methods need the ledger's lock.
type Overseer struct {
	*State
	Tokens *tokens.Table
}

func (o Overseer) party(by tokens.ID, act *Act) Party {
	p := Party{by | 1, act.Person, "signed with a folder's key"} // a sign-in link counts as its token
	if t, found := o.Tokens.Get(p.Token); found && t.Role != "" && t.Label != token.AdminLabel {
		p.Label = t.Label
	}
	return p
}

// Find gives the open request of a token for some fields, or nil.
func (d *Desk) Find(by tokens.ID, fields []byte, now entry.Time) *Request {
	return d.first(now, func(r *Request) bool { return r.By.Token == by && bytes.Equal(r.Fields, fields) })
}

// Named gives the open request that has an ID, or nil.
func (d *Desk) Named(id RequestID, now entry.Time) *Request {
	return d.first(now, func(r *Request) bool { return r.ID == id })
}

func (d *Desk) first(now entry.Time, matches func(*Request) bool) *Request {
	for i := len(d.Requests) - 1; i >= 0; i-- {
		if r := &d.Requests[i]; now < r.Expires && matches(r) {
			return r
		}
	}
	return nil
}

// approved reports whether a request has an approval that stands. Revoking a stolen token takes back what it has approved.
func (o Overseer) approved(r *Request) bool {
	return r.Approver.Token != 0 && !o.Tokens.Revoked(r.Approver.Token)
}

// spent reports whether a request with no key has been used by another call.
func (r *Request) spent(act *Act) bool { return r.Acted && r.Once != act.Once }

// Serves reports whether a request that has acted would still let its unanswered rows act, as the repeat of a call that was cut off needs.
func (r *Request) Serves() bool { return r.Acted && r.Once == 0 }

// spend ends that. Rows that have been answered need no approval for their replays.
func (o Overseer) spend(id RequestID) {
	const noCall = 2 // an act's Once is odd or 0
	o.change(id, func(r *Request) {
		if r.Serves() {
			r.Once = noCall
		}
	})
}

// Permit says whether an act may go ahead, and gives the request that allows it, if it needs one.
func (o Overseer) Permit(by tokens.ID, act *Act, now entry.Time) (*Request, error) {
	if act.Need == Nobody || act.Need == UnderRule && !o.Rule.On {
		return nil, nil
	}
	if act.Person == "" {
		return nil, ErrNeedsPerson
	}
	if r := o.Find(by, act.Fields, now); r != nil && o.approved(r) && !r.spent(act) {
		return r, nil
	}
	return nil, ErrNeedsApproval
}

// Record adds an act to the trail. under is what Permit gave. granted says that it has issued tokens.
func (o Overseer) Record(by tokens.ID, act *Act, under *Request, effect Effect, granted bool, now entry.Time) {
	if act.Again && effect == (Effect{}) { // the call's earlier record says as much
		return
	}
	who := o.party(by, act)
	record := Record{Event: Done, Token: who.Token, Label: who.Label, Act: *act, Effect: effect}
	if effect.Refusals > 0 && effect.Rows == 0 {
		record.Event = Refused
	}
	if under != nil {
		record.Approval, record.Approver = under.ID, under.Approver
	}
	if number := o.write(now, &record); granted && act.Need != Nobody {
		o.Granted = number
		o.changed()
	}
	if under != nil && !under.Acted {
		o.change(under.ID, func(r *Request) { r.Acted, r.Once = true, act.Once })
	}
}

func (o Overseer) change(id RequestID, edit func(*Request)) {
	o.Requests = slices.Clone(o.Requests)
	for i := range o.Requests {
		if o.Requests[i].ID == id {
			edit(&o.Requests[i])
		}
	}
	o.changed()
}

func (o Overseer) drop(gone func(Request) bool) {
	o.Requests = slices.DeleteFunc(slices.Clone(o.Requests), gone)
	o.changed()
}

// Records reports whether a command writes its own record. Such a command needs no approval.
func (c *Command) Records() bool { return c.Set == nil }

// Apply carries out a command. An error is a refusal.
func (o Overseer) Apply(env part.Env, by tokens.ID, act *Act, c *Command) error {
	switch {
	case act == nil:
		return errors.New("the command doesn't say who gave it")
	case c.Ask:
		return o.ask(env, o.party(by, act), act)
	case c.Approve != 0:
		return o.approve(c.Approve, o.party(by, act), act, env.Reading)
	case c.Decline != 0:
		return o.decline(c.Decline, o.party(by, act), act, env)
	case c.Spend != 0:
		o.spend(c.Spend)
		return nil
	case c.Set != nil:
		return o.set(c.Set)
	}
	o.Record(c.Caller, act, nil, Effect{Subject: c.Replica}, false, env.Reading)
	return nil
}

func (o Overseer) ask(env part.Env, who Party, act *Act) error {
	now := env.Reading
	if who.Person == "" {
		return ErrNeedsPerson
	}
	if r := o.Find(who.Token, act.Fields, now); r != nil && !r.Acted {
		return nil
	}
	open, own := 0, 0
	for _, r := range o.Requests {
		if now < r.Expires && !r.Acted {
			if open++; r.By.Person == who.Person {
				own++
			}
		}
	}
	if open >= MaxRequests || own >= MaxRequestsPerUser {
		return fmt.Errorf("at most %d of one person's requests can be open, and %d in all; carry some out, or decline them", MaxRequestsPerUser, MaxRequests)
	}
	sum := sha256.Sum256(wire.Words(slices.Clone(act.Fields), uint64(who.Token), env.Index, env.Digest))
	r := Request{ID: RequestID(binary.LittleEndian.Uint64(sum[:]) | 1), Call: act.Call, Fields: slices.Clone(act.Fields), By: who, Size: len(act.Request), Asked: now, Expires: now.Add(o.Rule.Lasts())}
	r.Record = o.write(now, &Record{Event: Asked, Token: who.Token, Label: who.Label, Act: *act, Approval: r.ID})
	// Those that have acted are kept for their callers' retries, while there is room.
	o.Requests = slices.DeleteFunc(slices.Clone(o.Requests), func(old Request) bool {
		return now >= old.Expires || old.By.Token == who.Token && bytes.Equal(old.Fields, act.Fields)
	})
	if i := slices.IndexFunc(o.Requests, func(old Request) bool { return old.Acted }); len(o.Requests) >= MaxRequests {
		o.Requests = slices.Delete(o.Requests, i, i+1)
	}
	o.Requests = append(o.Requests, r)
	o.changed()
	return nil
}

// ErrNoRequest is the refusal of a decision on a request that is not open.
var ErrNoRequest = errors.New("no such request is open; it may have expired, been declined, or been ended by a restore")

func (o Overseer) approve(id RequestID, who Party, act *Act, now entry.Time) error {
	switch r := o.Named(id, now); {
	case r == nil:
		return ErrNoRequest
	case who.Person == "":
		return ErrNeedsPerson
	case who.Person == r.By.Person:
		o.write(now, &Record{Event: Refused, Token: who.Token, Label: who.Label, Act: *act, Approval: id, Effect: Effect{Refusals: 1}})
		return fmt.Errorf("this is %s's own request, so someone else must approve it", who.Person)
	case o.approved(r):
		return nil
	}
	o.write(now, &Record{Event: Approved, Token: who.Token, Label: who.Label, Act: *act, Approval: id, Approver: who})
	o.change(id, func(r *Request) { r.Approver = who })
	return nil
}

func (o Overseer) decline(id RequestID, who Party, act *Act, env part.Env) error {
	now := env.Reading
	switch r := o.Named(id, now); {
	case r == nil:
		return ErrNoRequest
	case r.Serves() && env.Format >= formats.V8:
		o.write(now, &Record{Event: Refused, Token: who.Token, Label: who.Label, Act: *act, Approval: id, Effect: Effect{Refusals: 1}})
		o.spend(id)
		return errors.New("that request has been carried out already; if it has left any row undone, that now needs a new approval")
	case r.Acted:
		return errors.New("that request has been carried out already")
	}
	o.write(now, &Record{Event: Declined, Token: who.Token, Label: who.Label, Act: *act, Approval: id})
	o.drop(func(r Request) bool { return r.ID == id })
	return nil
}

// What the trail says when a restore has learned of a later change of the rule.
const (
	RecalledOn  = "the rule is on, as other outposts remember"
	RecalledOff = "the rule is off, as other outposts remember"
)

// Recall switches the rule, if a restore's copy was from before its last change.
func (o Overseer) Recall(on bool, now entry.Time) {
	if on == o.Rule.On {
		return
	}
	record := Record{Event: Restored, Effect: Effect{Subject: RecalledOff}}
	if on {
		record.Subject = RecalledOn
	}
	o.write(now, &record)
	o.Rule.On, o.Requests = on, nil
	o.changed()
}

func (o Overseer) set(s *Setting) error {
	if s.On && !o.Rule.On && o.Granted > s.Seen {
		return errors.New("an operator has just issued a token that can move money; check the tokens, and ask again")
	}
	o.Rule = s.Rule
	o.changed()
	return nil
}
