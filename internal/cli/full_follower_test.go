package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service/rpc"
)

// withFullFollower starts a network, pauses the log of one of Earth's followers, and gives its name and address.
func withFullFollower(t *testing.T) (o *operator, name, address string) {
	t.Helper()
	o = newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	earth := o.led(0)
	slot := earth.Leader % len(earth.Replicas)
	o.run(fmt.Sprintf("fault fill-disk earth/%d %d", slot+1, 300<<20), 0, "")
	labtest.Await(t, "the log to pause", func() bool {
		out, _ := o.command("status").CombinedOutput()
		return strings.Contains(string(out), "takes no more entries")
	})
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	return o, fmt.Sprint("earth/", slot+1), earth.Replicas[slot].API
}

func TestAFullFollowerLeavesNoChangeOfSizeHalfDone(t *testing.T) {
	longtest.Slow(t)
	o, full, address := withFullFollower(t)
	refusal := "nothing has changed, since the disk of " + full
	o.run("replica add earth --timeout 2m", 3, refusal)
	o.run(fmt.Sprintf("replica remove earth/%d --timeout 2m", o.led(0).Leader), 3, refusal)

	// A disk can also fill while a change is under way, and its replica must still be told.
	_, err := pinnedWithNewToken(t, o, "operator", address).SetReplicas(rig.Context(t), &api.SetReplicasRequest{})
	o.check(err)
	o.run("replica remove "+full+" --timeout 2m", 0, "which leaves 2")
	o.run("replica add earth --timeout 2m", 0, "earth has 3 replicas")
}

func pinnedWithNewToken(t *testing.T, o *operator, role, address string) *client.Client {
	t.Helper()
	o.run("token issue --role "+role+" --at earth --out new.token --timeout 2m", 0, "")
	secret := strings.TrimSpace(string(rig.Must(os.ReadFile(o.path("new.token")))(t)))
	c := rig.Must(client.New(client.Config{Addresses: []string{address}, Token: secret, Pinned: true}))(t)
	t.Cleanup(c.Close)
	return c
}

func TestAFullFollowerTakesANewerTokenAfterARotation(t *testing.T) {
	longtest.Slow(t)
	o, _, full := withFullFollower(t)
	c := pinnedWithNewToken(t, o, "auditor", full)
	read := func() error {
		_, err := c.GetBalance(rig.Context(t), &api.GetBalanceRequest{Account: "earth:1"})
		return err
	}
	o.run("keys rotate earth --timeout 2m", 0, "")
	labtest.Await(t, "the follower to use the new keys", func() bool {
		return rig.Must(c.GetStatus(rig.Context(t), &api.GetStatusRequest{}))(t).Keys.GetGeneration() > 0
	})
	o.check(read())

	o.run("token revoke new.token --timeout 2m", 0, "")
	_, ofStatus := c.GetStatus(rig.Context(t), &api.GetStatusRequest{})
	for _, err := range []error{read(), ofStatus} {
		if client.Reason(err) != api.ReasonTokenRevoked {
			t.Errorf("the revoked token gets %v", err)
		}
	}
}

func TestAFullFollowerShowsNoStatusToATokenThatWasRevokedSince(t *testing.T) {
	longtest.Slow(t)
	o, _, full := withFullFollower(t)
	c := pinnedWithNewToken(t, o, "operator", full)
	rig.Must(c.GetStatus(rig.Context(t), &api.GetStatusRequest{}))(t)
	o.run("token revoke new.token --timeout 2m", 0, "")
	if _, err := c.GetStatus(rig.Context(t), &api.GetStatusRequest{}); client.Reason(err) != api.ReasonTokenRevoked {
		t.Errorf("the revoked token gets %v", err)
	}
	follower := rpc.NewPeer(rpc.EndpointAt(full), nil)
	defer follower.Close()
	if _, problem := follower.Do(rig.Context(t), &rpc.Call{
		Procedure: apiconnect.LedgerGetStatusProcedure, Request: &api.GetStatusRequest{}, Response: &api.Status{},
		Token: strings.TrimSpace(string(rig.Must(os.ReadFile(o.path("new.token")))(t))), Forwarded: true, Deadline: time.Now().Add(time.Minute),
	}); problem == nil || problem.Reason != api.ReasonNoMajority {
		t.Errorf("a call of it that claims to be forwarded gets %v", problem)
	}
}
