// Package check tests the ledger's promises from the outside. It knows only
// what clients sent and got back, and the histories that outposts export. It
// shares the basic types with the ledger, and none of its logic.
//
// Callers first tell a Checker what they saw, from any goroutine. When no more
// is to come they call Histories, and then read Findings. Memory grows with
// accounts and with open holds, refunds, requests to pay and the dated payments that wait, and by a tenth of a byte for each payment.
package check

import (
	"fmt"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/closing"
)

// Rule names a promise that can be broken.
type Rule string

// The rules that a Checker tests.
const (
	RuleFormat       Rule = "format"          // a history holds whole, valid entries, as many as its outpost said
	RuleOrder        Rule = "order"           // entries rise by (stamp, outpost)
	RuleAuthority    Rule = "authority"       // only open accounts take part, and only its home debits one that isn't frozen
	RuleOverdraft    Rule = "overdraft"       // no balance goes negative
	RuleConservation Rule = "conservation"    // balances are what the history adds up to
	RulePrefix       Rule = "prefix"          // every hash that was ever shown is of a prefix of every history
	RuleExactlyOnce  Rule = "exactly-once"    // histories hold what was acknowledged, under its id, and nothing else
	RuleRetry        Rule = "retry"           // a key always gets the same answer
	RuleGrowth       Rule = "growth"          // an outpost's final position never shrinks
	RuleRead         Rule = "read"            // a read shows what was acknowledged before it began
	RuleSpendable    Rule = "spendable"       // a credit from another outpost is spent only once it is final, advised, or has arrived where that is chosen, and no advice passes a dark outpost
	RuleStays        Rule = "stays-spendable" // a credit that was called spendable can be spent, and was not incoming after its spendable_by
	RuleRelease      Rule = "release"         // a dated payment is spent only after its release, which comes neither before its time nor before it is final
	RuleLoss         Rule = "loss"            // a restore loses only entries that no surviving outpost held and that its backup lacks
	RuleAtomic       Rule = "atomic"          // a restore keeps an atomic batch whole or not at all
	RuleUniqueID     Rule = "unique-id"       // an id never names two payments
	RuleDates        Rule = "dates"           // a restore dates nothing in a period that was final, no cover after its spending, and leaves no balance by date negative
	RuleFeed         Rule = "feed"            // a bank's feed has each entry of its accounts once as final, at most once before, with its key, and no other that it doesn't take back
	RuleDeposits     Rule = "deposits"        // a bank's net deposits are what the history adds up to, and within its limit
	RuleFreeze       Rule = "freeze"          // a bank can lift its own freeze, and can't lift an operator's, make it its own or return a credit through it
	RuleLinearizable Rule = "linearizable"    // calls at an outpost take effect in one order that agrees with time
	RuleHold         Rule = "hold"            // held money is not spent, and a hold ends once: by its expiry, and for no more than its sum
	RuleRefund       Rule = "refund"          // refunds and returns go back to their payment's payer, and together don't pass it
	RuleRequest      Rule = "request"         // a request to pay moves no money, is answered once, in time and in full, floods nobody, and else comes once as expired in a feed
	RuleClosed       Rule = "closed"          // a closed account only forwards its money, and its home takes no new payment to it
	RuleName         Rule = "name"            // every outpost gives an account the name of its last rename
	RuleLimit        Rule = "limit"           // no account pays more in a day than its limit, and its home shows the last that was set
	RuleRoster       Rule = "roster"          // an outpost has entries only between its join and its last, is not paid after a farewell, and leaves no money behind; every outpost knows who has joined and left
	RuleRotation     Rule = "rotation"        // a replica uses only keys that a rotation asked for, never goes back, and in the end has each rotation that succeeded
	RuleOneSide      Rule = "one-side"        // an outpost's replicas have all been through the same takeovers, or the first of them
	RuleReplicas     Rule = "replicas"        // an outpost's members are those that its operator chose, but for the one that is being added or removed
	RuleDetails      Rule = "details"         // a payee sees exactly the payer's details, or is told that they are pending or lost; they arrive in the end, are lost only with their key, and reach no third outpost
	RulePosition     Rule = "position"        // each bank's flows and position are what the history adds up to, and the nets add up to zero
	RuleDay          Rule = "day"             // days are numbered in order, book every entry once, never change, and open as the last one closed
	RuleReceipt      Rule = "receipt"         // what an outpost has signed outlasts the loss of any one outpost's disks
	RuleFourEyes     Rule = "four-eyes"       // under the rule an operator acts only once another person has approved just that request, in time and since the last restore, and then once
	RuleTrail        Rule = "trail"           // the audit trail has each of an operator's changes once, with its token and its approver
	RuleArchive      Rule = "archive"         // a file leaves a disk only for two stores that give it back, both are mended in the end, and a disk keeps its bound if it can
	RuleCancel       Rule = "cancel"          // a key that was called cancelled has not paid, and never does
)

// Finding is one broken promise.
type Finding struct {
	Rule   Rule   `json:"rule"`
	Detail string `json:"detail"`
}

func (f Finding) String() string { return fmt.Sprintf("%s: %s", f.Rule, f.Detail) }

// findingsPerRule bounds the list, since one fault can spoil every later entry.
const findingsPerRule = 10

// Checker gathers evidence about one network, and judges it.
type Checker struct {
	// Closings gives the ids in findings their incarnations, and says where a restore may have lost an account's opening.
	Closings closing.Closings
	// AnswersTellArrivals says that every answer's Reach has its Arrived. Pending credits are then kept in memory.
	// Otherwise an outpost that has chosen credit on arrival is allowed the credits that Held has shown it to hold.
	AnswersTellArrivals bool
	// FreezesUnrecorded says that clients report no freezes. After a restore, a freeze's retry is made again if that changes nothing, so no answers could account for them.
	FreezesUnrecorded bool
	// StretchEntries, if set, is how many entries of a history can be read again by themselves. It is for tests.
	StretchEntries entry.Position

	resumed *Progress

	network  *network.Network
	outposts []outpost

	mu          sync.Mutex
	sightings   []sighting
	watched     map[entry.Account]*watchedAccount
	creditReads []CreditRead
	// restores has the time from each loss of an outpost until it served again.
	restores []period
	// mayHaveSpent is by debit, with no incarnation: the lost credits that an advice may have counted when it was made.
	mayHaveSpent map[entry.ID]entry.Amount
	findings     []Finding
	broken       map[Rule]int
}

// New returns a Checker that has seen nothing.
func New(n *network.Network) *Checker {
	return &Checker{
		network:  n,
		outposts: make([]outpost, len(n.Outposts)),
		watched:  map[entry.Account]*watchedAccount{},
		broken:   map[Rule]int{},
	}
}

func (c *Checker) id(stream entry.Outpost, n entry.Number) string {
	return c.network.FormatID(c.Closings.Name(stream, n))
}

// Findings lists the first few breaches of each rule. None means that all is well.
func (c *Checker) Findings() []Finding {
	c.mu.Lock()
	defer c.mu.Unlock()
	return append([]Finding{}, c.findings...)
}

// Fail records a breach.
func (c *Checker) Fail(rule Rule, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.broken[rule]++; c.broken[rule] <= findingsPerRule {
		c.findings = append(c.findings, Finding{rule, fmt.Sprintf(format, args...)})
	}
}
