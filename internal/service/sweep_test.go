package service_test

import (
	"log/slog"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service"
)

func TestRefusalsAreNotLoggedAsTakingTooMuch(t *testing.T) {
	var log logText
	n := rig.Start(t, rig.Options{Node: rig.Real, Configure: func(c *service.Config) { c.Log = slog.New(slog.NewTextHandler(&log, nil)) }})
	operator := n.Client(0, 0, client.Config{Token: n.Mint(token.Claims{Role: token.Operator})})
	answers := rig.Must(operator.PayBatch(rig.Context(t), batchFrom("earth-1:1", "k", 2000, 1<<50)))(t).Answers
	equal(t, "the reason", answers[0].Reason, api.ReasonInsufficientFunds)
	// A batch that is sent again after a change of leader is all replays, which are not counted.
	eventually(t, "the log to name the token", func() bool {
		rig.Must(operator.PayBatch(rig.Context(t), batchFrom("earth-1:1", client.NewKey(), 500, 1<<50)))(t)
		return log.has(`requests" token=`)
	})
	equal(t, "the token is blamed", log.has("more than its share"), false)
}
