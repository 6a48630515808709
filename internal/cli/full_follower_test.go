package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service/rpc"
)

// withFullFollower starts a network, pauses the log of one of Earth's followers, and gives its address.
func withFullFollower(t *testing.T) (o *operator, address string) {
	t.Helper()
	o = newOperator(t)
	o.run(upSmall+" --detach", 0, "")
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	earth := o.status("")[0]
	slot := earth.Leader % len(earth.Replicas)
	o.run(fmt.Sprintf("fault fill-disk earth/%d %d", slot+1, 300<<20), 0, "")
	labtest.Await(t, "the log to pause", func() bool {
		out, _ := o.command("status").CombinedOutput()
		return strings.Contains(string(out), "takes no more entries")
	})
	o.run("pay earth:1 mars:1 1 --timeout 2m", 0, "")
	return o, earth.Replicas[slot].API
}

func TestKnownIssueAFullFollowerFailsAnAddWithNoMajority(t *testing.T) {
	longtest.Slow(t)
	o, _ := withFullFollower(t)
	out, err := o.command("replica add earth --timeout 10s").CombinedOutput()
	knowntest.ExpectFailure(t, err == nil, "payments go on, but the add gave %v: %s", err, out)
}

func TestKnownIssueAFullFollowerRefusesANewerTokenAfterARotation(t *testing.T) {
	longtest.Slow(t)
	o, full := withFullFollower(t)
	o.run("token issue --role auditor --at earth --out new.token --timeout 2m", 0, "")
	secret := strings.TrimSpace(string(rig.Must(os.ReadFile(o.path("new.token")))(t)))
	c := rig.Must(client.New(client.Config{Addresses: []string{full}, Token: secret, Pinned: true, MaxAttempts: 2}))(t)
	defer c.Close()
	read := func() error {
		_, err := c.GetBalance(rig.Context(t), &api.GetBalanceRequest{Account: "earth:1"})
		return err
	}
	labtest.Await(t, "the follower to take the token", func() bool { return read() == nil })
	o.run("keys rotate earth --timeout 2m", 0, "")
	var err error
	for ctx := rig.Context(t); err == nil && rpc.Pause(ctx, 100*time.Millisecond); { // until it uses the new keys
		err = read()
	}
	knowntest.ExpectFailure(t, err == nil, "after the rotation the follower answered: %v", err)
}
