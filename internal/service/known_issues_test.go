package service_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
)

func TestKnownIssueAFailoverResetsATokensShare(t *testing.T) {
	t.Parallel()
	const burst = 1000 // which takes as many seconds to earn again
	script := new(rig.Script)
	n := rig.Start(t, rig.Options{Node: script.Node})
	config := once
	config.Token = n.Mint(token.Claims{Role: token.Holder, Account: entry.NewAccount(0, 1), Share: token.Share{Burst: burst, PerSecond: 1}})
	pay := func(slot int) error {
		_, err := n.Client(0, slot, config).PayBatch(rig.Context(t), batchFrom("earth-1:1", client.NewKey(), burst, 1))
		return err
	}
	if err := pay(0); err != nil {
		t.Fatal(err)
	}
	wantReason(t, pay(0), api.ReasonRateLimited)
	script.Elect(1)
	err := pay(1)
	if err != nil {
		wantReason(t, err, api.ReasonRateLimited)
	}
	knowntest.ExpectFailure(t, err != nil, "a token with a burst of %d had %d payments accepted", burst, script.Accepted())
}
