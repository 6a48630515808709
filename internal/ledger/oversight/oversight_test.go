package oversight_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/oversight"
)

type desk struct {
	*Outpost
	t *testing.T
}

var tokenOf = map[string]ledger.TokenID{"ann": 1, "bo": 3}

func (d desk) give(person, request string, need oversight.Need, c ledger.Control) error {
	c.By, c.Act = tokenOf[person], &oversight.Act{Call: "Test", Person: person, Request: []byte(request), Fields: []byte(request), Need: need}
	return d.Control(c)
}

func (d desk) ask(person, request string) error {
	return d.give(person, request, oversight.UnderRule, ledger.Control{Oversee: &oversight.Command{Ask: true}})
}

func (d desk) approveLast() error {
	open, _, _ := d.Oversight()
	return d.give("bo", "", oversight.Nobody, ledger.Control{Oversee: &oversight.Command{Approve: open.Requests[len(open.Requests)-1].ID}})
}

func (d desk) setRule(s oversight.Setting) error {
	request := fmt.Sprint(s)
	Must(d.t, errors.Join(d.ask("ann", request), d.approveLast()))
	return d.give("ann", request, oversight.Always, ledger.Control{Oversee: &oversight.Command{Set: &s}})
}

func (d desk) setLead(request string) error {
	return d.give("ann", request, oversight.UnderRule, ledger.Control{Lead: new(time.Duration(0))})
}

func underTheRule(t *testing.T) desk {
	d := desk{NewFoundedOutposts(t)[Earth], t}
	Must(t, d.setRule(oversight.Setting{Rule: oversight.Rule{On: true, Wait: time.Hour}}))
	return d
}

func TestARequestExpires(t *testing.T) {
	d := underTheRule(t)
	Must(t, errors.Join(d.ask("ann", "approved"), d.approveLast(), d.ask("ann", "waiting")))
	d.RunFor(time.Hour + time.Minute)
	Want(t, "a late approval", errors.Is(d.approveLast(), oversight.ErrNoRequest), true)
	Want(t, "a late act", d.setLead("approved"), oversight.ErrNeedsApproval)
}

func TestOnePersonCannotFillTheDesk(t *testing.T) {
	d := underTheRule(t)
	for i := range oversight.MaxRequestsPerUser {
		Must(t, d.ask("ann", fmt.Sprint(i)))
	}
	Want(t, "one more is refused", errors.Is(d.ask("ann", "more"), ledger.ErrControl), true)
	Must(t, d.ask("bo", "more"))
}

func TestATokenThatSlipsInAheadOfTheRuleStopsIt(t *testing.T) {
	d := desk{NewFoundedOutposts(t)[Earth], t}
	Must(t, d.give("ann", "gateway", oversight.UnderRule, ledger.Control{IssueToken: &ledger.Token{ID: 5, Role: "gateway"}}))
	Want(t, "a rule that had not seen it", errors.Is(d.setRule(oversight.Setting{Rule: oversight.Rule{On: true}}), ledger.ErrControl), true)
	Must(t, d.setRule(oversight.Setting{Rule: oversight.Rule{On: true}, Seen: 1}))
}

func TestTheStateDoesNotGrowWithTheTrail(t *testing.T) {
	d, sizes := underTheRule(t), []int{}
	for round := range 3 {
		for i := range oversight.MaxRequests + 10 {
			request := fmt.Sprint(round, i+1000)
			Must(t, errors.Join(d.ask("ann", request), d.approveLast(), d.setLead(request)))
		}
		oversight.Part.Read(d, func(s *oversight.State) { sizes = append(sizes, len(s.Freeze()())) })
	}
	Want(t, fmt.Sprint("the snapshots' sizes, ", sizes, ", are alike"), sizes[2] < sizes[0]+8<<10, true)
	d.UntilSnapshot()
	d.Crash()
	open, trail, _ := d.Oversight()
	count := 0
	for _, err := range trail.From(1, 0) {
		Must(t, err)
		count++
	}
	Want(t, "the records after a crash", count, 3+9*(oversight.MaxRequests+10))
	Want(t, "the rule", open.Rule.On, true)
}

func TestALongRequestBringsTheNextSnapshotNearer(t *testing.T) {
	d := underTheRule(t)
	d.UntilSnapshot()
	last := d.LastSnapshot.Index
	Must(t, d.ask("ann", strings.Repeat("row ", 16<<10)))
	d.Tick(time.Second)
	Want(t, "a snapshot has followed it", d.LastSnapshot.Index > last, true)
}

func TestDecliningARequestThatHasActedStopsTheRest(t *testing.T) {
	d := underTheRule(t)
	Must(t, errors.Join(d.ask("ann", "rows"), d.approveLast(), d.setLead("rows"), d.setLead("rows")))
	open, _, _ := d.Oversight()
	decline := ledger.Control{Oversee: &oversight.Command{Decline: open.Requests[len(open.Requests)-1].ID}}
	Want(t, "whether it is said to be too late", errors.Is(d.give("bo", "", oversight.Nobody, decline), ledger.ErrControl), true)
	Want(t, "one more part of the call", d.setLead("rows"), oversight.ErrNeedsApproval)
}
