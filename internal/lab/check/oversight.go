package check

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/base/entry"
)

// AuditRecord is what an outpost's trail says of one event.
type AuditRecord struct {
	Number uint64
	At     entry.Time
	// Event is as the API spells it.
	Event   string
	Token   uint64
	Request string
	// Approval names the request for approval that the record concerns, or is 0.
	Approval      uint64
	ApproverToken uint64
	// Recalled is set if a restore has taken the rule from other outposts.
	Recalled *bool
}

// Order is a request that an operator sends. Each has a text of its own.
type Order struct {
	Token uint64
	// Rule is set if it changes the rule, and Lasts then says how long later requests last.
	Rule  *bool
	Lasts time.Duration
	// Keyed says that it acts once even without the rule.
	Keyed bool
	// answered counts the attempts that are known to have acted, and unknown those that may have.
	answered, unknown int
}

// Oversight judges one outpost's trail against what its operators sent. It is for one goroutine.
type Oversight struct {
	checker *Checker
	home    entry.Outpost
	// People says whose each token is. A token that is missing names nobody.
	People map[uint64]string
	orders map[string]*Order
}

// NewOversight returns an Oversight that has seen no order.
func (c *Checker) NewOversight(home entry.Outpost, people map[uint64]string) *Oversight {
	return &Oversight{checker: c, home: home, People: people, orders: map[string]*Order{}}
}

// Sent notes an attempt at an order.
func (o *Oversight) Sent(request string, order Order) {
	if o.orders[request] == nil {
		o.orders[request] = &order
	}
	o.orders[request].unknown++
}

// Answered follows an attempt whose outcome is known.
func (o *Oversight) Answered(request string, acted bool) {
	order := o.orders[request]
	if order.unknown--; acted {
		order.answered++
	}
}

type askedOrder struct {
	request  string
	token    uint64
	expires  entry.Time
	approver uint64
	acted    bool
}

// trailReplay is the state that a trail has led to.
type trailReplay struct {
	*Oversight
	on    bool
	lasts time.Duration
	open  map[uint64]*askedOrder
	acts  map[string]int
	// restored says that the trail may lack records.
	restored bool
}

// Settle replays the whole trail. required is what the outpost now says of its rule. It gives how many acts had an approval.
func (o *Oversight) Settle(trail []AuditRecord, required bool) (approved int) {
	r := trailReplay{Oversight: o, lasts: 24 * time.Hour, open: map[uint64]*askedOrder{}, acts: map[string]int{}}
	for i, record := range trail {
		if record.Number != uint64(i+1) {
			r.fail(RuleTrail, &record, "follows %d records", i)
		}
		if r.follow(&record); record.ApproverToken != 0 && record.Event != "approved" {
			approved++
		}
	}
	if r.on != required {
		o.checker.Fail(RuleFourEyes, "%s says that its rule is %t, and its trail that it is %t", o.checker.network.Name(o.home), required, r.on)
	}
	for request, order := range o.orders {
		least, most := order.answered, order.answered+order.unknown
		if order.Keyed {
			least, most = min(least, 1), min(most, 1)
		}
		if acts := r.acts[request]; acts > most || acts < least && !r.restored {
			o.checker.Fail(RuleTrail, "%s has %d records of %q, which acted from %d to %d times", o.checker.network.Name(o.home), acts, request, least, most)
		}
	}
	return approved
}

func (r *trailReplay) fail(rule Rule, record *AuditRecord, format string, args ...any) {
	r.checker.Fail(rule, "record %d at %s, %+v, %s", record.Number, r.checker.network.Name(r.home), *record, fmt.Sprintf(format, args...))
}

func (r *trailReplay) follow(record *AuditRecord) {
	asked, order := r.open[record.Approval], r.orders[record.Request]
	if asked != nil && record.At >= asked.expires {
		asked = nil
	}
	switch {
	case record.Event == "restored":
		r.restored, r.open = true, map[uint64]*askedOrder{}
		if record.Recalled != nil {
			r.on = *record.Recalled
		}
	case record.Event == "asked":
		r.open[record.Approval] = &askedOrder{request: record.Request, token: record.Token, expires: record.At.Add(r.lasts)}
	case record.Event == "declined":
		delete(r.open, record.Approval)
	case record.Event == "approved" && asked == nil:
		r.fail(RuleFourEyes, record, "approves no open request")
	case record.Event == "approved":
		asked.approver = record.Token
	case order != nil:
		r.act(record, order, asked)
	}
}

func (r *trailReplay) act(record *AuditRecord, order *Order, asked *askedOrder) {
	if r.acts[record.Request]++; record.Token != order.Token {
		r.fail(RuleTrail, record, "was sent by the token %d", order.Token)
	}
	switch {
	case !r.on && order.Rule == nil:
	case asked == nil || asked.approver == 0:
		r.fail(RuleFourEyes, record, "has no approval that stands")
	case asked.request != record.Request || asked.token != record.Token:
		r.fail(RuleFourEyes, record, "uses the approval of %q from the token %d", asked.request, asked.token)
	case r.People[record.Token] == "" || r.People[asked.approver] == "" || r.People[asked.approver] == r.People[record.Token]:
		r.fail(RuleFourEyes, record, "was not approved by a second person")
	case asked.acted:
		r.fail(RuleFourEyes, record, "uses an approval again")
	case record.ApproverToken != asked.approver:
		r.fail(RuleTrail, record, "was approved by the token %d", asked.approver)
	default:
		asked.acted = true
	}
	if order.Rule != nil && record.Event == "done" {
		r.on, r.lasts = *order.Rule, order.Lasts
	}
}
