package payrun

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

// Each command of a desk runs as if on another machine, so none of these has a record of payers.

func TestAnOutpostKnowsARunsReferences(t *testing.T) {
	d := newDesk(t)
	d.expect("new", "march", "r,a:1,a:9,1.00,Salary")
	for _, edited := range []string{"R,a:2,a:9,2.00,Wage", "r,b:2,a:9,1.00,Salary", "r,b:2,a:9,2.00,Wage"} {
		d.expect("run_stopped key_reused", "march", "s,a:2,a:8,1.00,Salary", edited)
	}
	d.expect("new", "april", "r,a:2,a:9,2.00,Wage")
	d.expect("new", "march", "r,a:3,a:7,2.00,Another business's wage")

	// A refusal doesn't use the reference up.
	d.expect("unknown_account", "may", "r,a:999,a:9,3.00,Wage")
	d.expect("new", "may", "r,a:2,a:9,3.00,Wage")
}

func TestOfTwoPayersOnTheirWayOnlyOnePays(t *testing.T) {
	for _, atomic := range []bool{false, true} {
		t.Run(fmt.Sprint("atomic=", atomic), func(t *testing.T) {
			d := newDesk(t)
			d.atomic = atomic
			through := func(m meddler) *desk {
				other := d.through(m)
				other.atomic = atomic
				return other
			}
			var held *api.PayBatchRequest
			through(meddler{beforePay: func(r *api.PayBatchRequest) error { held = r; return errLost }}).expect("unsettled", "march", "r,a:1,a:9,1.00,Salary")
			// The first request arrives after the second command has made all its checks.
			through(meddler{beforePay: func(*api.PayBatchRequest) error {
				_, err := d.outposts[0].PayBatch(t.Context(), held)
				return err
			}}).expect("payer_changed", "march", "r,a:2,a:9,1.00,Salary")

			through(meddler{beforePay: func(r *api.PayBatchRequest) error { held = r; return errLost }}).expect("unsettled", "april", "r,a:1,a:9,2.00,Salary")
			d.expect("new", "april", "r,a:2,a:9,2.00,Salary")
			if late := rig.Must(d.outposts[0].PayBatch(t.Context(), held))(t).Answers[0]; late.Outcome != api.OutcomeInvalid || late.Reason != api.ReasonPayerChanged {
				t.Errorf("atomic %v: the old payer's late request got %v", atomic, late)
			}
		})
	}
}

// silent is an outpost that is out of reach.
type silent struct{ Outpost }

func (silent) LookUpKeys(context.Context, *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	return nil, errLost
}

func TestAnOutpostWithNoPayerDoesNotHoldASheetUp(t *testing.T) {
	d := newDesk(t)
	d.outposts = maps.Clone(d.outposts)
	d.outposts[1] = silent{d.outposts[1]}
	d.expect("new", "march", "r,a:1,b:9,1.00,Salary")
	if warnings := d.last.Warnings(); len(warnings) != 1 || !strings.HasPrefix(warnings[0], d.net.Name(1)+" didn't answer") {
		t.Errorf("the warnings are %q", warnings)
	}
}

func TestAnOutpostOnAnotherPlanetIsNotAsked(t *testing.T) {
	d := newDesk(t)
	d.outposts, d.net = maps.Clone(d.outposts), d.net.Clone()
	d.outposts[1] = silent{d.outposts[1]}
	d.net.Emulator, d.net.Links = nil, []network.Link{{From: 0, To: 1, Delay: 4 * time.Minute}, {From: 1, To: 0, Delay: 4 * time.Minute}}
	d.expect("new", "march", "r,a:1,b:9,1.00,Salary")
	if warnings := d.last.Warnings(); len(warnings) > 0 {
		t.Errorf("the warnings are %q", warnings)
	}
}

func TestARunThatBeganElsewhereTakesNoNewPayer(t *testing.T) {
	d := newDesk(t)
	const kept, moved = "r,a:1,a:9,1.00,Salary", "s,a:2,a:7,2.00,Salary"
	d.expect("new new", "march", kept, "s,a:1,a:8,2.00,Salary")
	d.dir = t.TempDir()
	for range 2 {
		d.expect("replayed record_missing", "march", kept, moved)
	}
	d.allow = []string{"s"}
	d.expect("replayed new", "march", kept, moved)

	// A run that was interrupted is finished anywhere.
	rows := []string{"r,a:1,a:9,3.00,Salary", "s,b:1,a:9,4.00,Salary"}
	half := d.through(meddler{})
	half.outposts[1] = meddler{Outpost: d.outposts[1], beforePay: func(*api.PayBatchRequest) error { return errLost }}
	half.expect("new unsettled", "april", rows...)
	d.through(meddler{}).expect("replayed new", "april", rows...)
}

// Next month's wages, or tomorrow's allowance, are the very same input. journal/bugs/K14.md has the argument.
func TestLimitARenamedRunLooksLikeTheNextOne(t *testing.T) {
	d := newDesk(t)
	d.dir = t.TempDir()
	d.expect("new", "march", "r,a:1,a:9,1.00,Salary")
	knowntest.Limit(t, d.pay("march again", "r,a:1,a:9,1.00,March salary") == "new", "with a new run name and a reworded memo, the row is not paid")
}

// Each second command is just what an unrelated business would send, which must be paid. journal/bugs/n15-changed-payer.md has the argument.
func TestLimitAChangedPayerLooksLikeAnotherBusiness(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: rig.Real})
	at := func(home entry.Outpost, claims token.Claims) *desk {
		claims.Home = home
		return &desk{t: t, net: n.Network, outposts: map[entry.Outpost]Outpost{home: n.Client(home, 0, client.Config{Token: n.Mint(claims)})}}
	}
	gateway := token.Claims{Role: token.Gateway}
	at(0, gateway).expect("new", "march", "r,a:1,a:9,1.00,Salary")
	for what, got := range map[string]string{
		"a holder's token":  at(0, token.Claims{Role: token.Holder, Account: entry.NewAccount(0, 2)}).pay("march", "r,a:2,a:9,1.00,Salary"),
		"another outpost":   at(1, gateway).pay("march", "r,b:1,a:9,1.00,Salary"),
		"another payee too": at(0, gateway).pay("march", "r,a:3,a:8,1.00,Salary"),
	} {
		knowntest.Limit(t, got == "new", "with %s, the row is %s", what, got)
	}
	d := at(0, gateway)
	d.expectCancel("cancelled", d.keyOf("r", 0))
	knowntest.Limit(t, d.pay("one", "r,a:2,a:9,2.00,Salary") == "new", "a row that was cancelled under another payer is not paid")
}

// The previous release sent the same keys, and left the outpost no reference.
func TestARunThatThePreviousReleaseBeganPaysOnce(t *testing.T) {
	for _, recorded := range []bool{false, true} {
		t.Run(fmt.Sprint("recorded=", recorded), func(t *testing.T) {
			d := newDesk(t)
			if recorded {
				d.dir = t.TempDir()
			}
			released := d.through(meddler{beforePay: func(r *api.PayBatchRequest) error { r.RunKeys = false; return nil }})
			released.dir = d.dir
			released.expect("new", "march", "r,a:1,a:9,1.00,Salary")
			d.expect("key_reused", "march", "r,a:2,a:9,1.00,Salary")
			if recorded {
				d.expect("key_reused", "march", "r,b:2,a:8,2.00,Wage")
			}
			d.expect("replayed new", "march", "r,a:1,a:9,1.00,Salary", "s,a:1,a:8,1.00,Salary")
		})
	}
}

// keyless is an outpost that was restored with one payer's payment, but without its key or reference.
type keyless struct {
	Outpost
	payer string
}

func (o keyless) LookUpKeys(ctx context.Context, r *api.LookUpKeysRequest) (*api.LookUpKeysResponse, error) {
	response := &api.LookUpKeysResponse{KeysLostUntil: timestamppb.Now()}
	for _, key := range r.Keys {
		if key.Payer == o.payer && key.To != "" {
			response.Results = append(response.Results, &api.LookUpKeysResponse_Result{DuplicateOf: "earlier"})
			continue
		}
		one, err := o.Outpost.LookUpKeys(ctx, &api.LookUpKeysRequest{Keys: []*api.LookUpKeysRequest_Key{key}})
		if err != nil {
			return nil, err
		}
		response.Results = append(response.Results, one.Results...)
	}
	return response, nil
}

func TestAChangedPayerIsStoppedIfARestoreLostItsReference(t *testing.T) {
	longtest.Slow(t)
	d := newDesk(t)
	d.expect("new", "a run whose keys are lost", "r,a:1,a:9,1.00,Salary")
	d.outposts[0] = keyless{d.outposts[0], d.net.Name(0) + ":1"}
	d.expect("possible_duplicate", "march", "r,a:2,a:9,1.00,Salary")
	d.allow = []string{"r"}
	d.expect("new", "march", "r,a:2,a:9,1.00,Salary")
}
