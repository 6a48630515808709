package service_test

import (
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/service/rpc"
)

// A timeout sends a call through Connect's HTTP layer.
func TestADirectCallIsAnsweredAsConnectWould(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	c := n.Client(0, 0, client.Config{})
	paid := &api.Payment{Key: "paid", From: "earth-1:1", To: "earth-1:2", AmountMinor: 1}
	rig.Must(c.Pay(rig.Context(t), paid))(t)
	encoded := func(p *api.Payment) string { return string(rig.Must(p.MarshalVT())(t)) }
	call := func(body string, headers ...string) (int, string) {
		status, text := callJSON(t, n, 0, "Pay", body, append(headers, "Content-Type", rpc.ContentType)...)
		if answer := new(api.Answer); status == 200 && answer.UnmarshalVTUnsafe([]byte(text)) == nil {
			answer.FinalPosition = 0
			return status, answer.String()
		}
		return status, text
	}
	for name, body := range map[string]string{
		"a replay":         encoded(paid),
		"a reused key":     encoded(&api.Payment{Key: "paid", From: "earth-1:1", To: "earth-1:2", AmountMinor: 2}),
		"a bad account":    encoded(&api.Payment{Key: "bad", From: "nowhere:1"}),
		"a body cut short": encoded(paid)[:9],
		"an unknown field": encoded(paid) + "\xf8\x7f\x01",
	} {
		status, text := call(body)
		if wantStatus, want := call(body, "Connect-Timeout-Ms", "60000"); status != wantStatus || text != want || status == 200 != (name == "a replay") {
			t.Errorf("%s got %d %s, and through Connect %d %s", name, status, text, wantStatus, want)
		}
	}
}
