package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
)

func TestStaysWithAFollowerUntilTheLeaderAnswersAProbe(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node, TLS: true})
	leader := n.Address(0, 0)
	insecure := &tls.Config{InsecureSkipVerify: true} //nolint:gosec // it only tells the replicas apart
	conn := rig.Must(tls.Dial("tcp", leader, insecure))(t)
	leaderCert := conn.ConnectionState().PeerCertificates[0]
	conn.Close()

	// Only this client is cut off from the leader. The followers still reach it.
	var healed atomic.Bool
	var refused atomic.Int64
	insecure.VerifyConnection = func(s tls.ConnectionState) error {
		if healed.Load() || !s.PeerCertificates[0].Equal(leaderCert) {
			return nil
		}
		refused.Add(1)
		return errors.New("cut off")
	}
	seen, ctx := &attempts{}, rig.Context(t)
	c := n.Client(0, 0, client.Config{TLS: insecure, OnAttempt: seen.add, Addresses: []string{leader, n.Address(0, 1)}})
	for i := 0; refused.Load() < 5; i++ {
		rig.Must(c.Pay(ctx, payment(fmt.Sprint(i))))(t)
	}
	if again := slices.Index(seen.list[1:], leader+" "+api.OutcomeUnavailable); again >= 0 {
		t.Fatalf("attempt %d went back to a leader that had answered no probe", again+2)
	}
	healed.Store(true)
	for i := 0; seen.last() != leader+" answered"; i++ {
		rig.Must(c.Pay(ctx, payment(fmt.Sprint("healed", i))))(t)
	}
}

func TestLeavesASilentLeaderThatTheOthersStillName(t *testing.T) {
	n := rig.Start(t, rig.Options{Node: new(rig.Script).Node})
	c := n.Client(0, 0, client.Config{MaxAttempts: 1, Addresses: []string{n.Address(0, 0), n.Address(0, 1)}})
	n.Listener(0, 0).Pause()
	_, err := c.Pay(rig.Context(t), payment("k"))
	if wantError(t, err, api.OutcomeUnknown, api.ReasonUnknown); strings.Contains(err.Error(), context.DeadlineExceeded.Error()) {
		t.Fatalf("the attempt was waited out: %v", err)
	}
}
