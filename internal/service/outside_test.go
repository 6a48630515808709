//go:build long

package service_test

import (
	"encoding/json"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
)

func run(t *testing.T, command ...string) string {
	t.Helper()
	out, _ := labtest.Settle(t, command...)
	return string(out)
}

// TestOutsideClients pays at every replica of real processes, with programs
// that share no code with ours. It needs curl and grpcurl on the PATH.
func TestOutsideClients(t *testing.T) {
	l := labtest.Start(t, lab.Options{Outposts: 2})
	header := "Authorization: Bearer " + rig.Must(l.Admin.Token(0))(t)
	replicas := l.Network.Outposts[0].Replicas
	for name, call := range map[string]func(t *testing.T, address, method, body string) (out []byte, inDoubt bool){
		"curl": func(t *testing.T, address, method, body string) ([]byte, bool) {
			return labtest.Settle(t, "curl", "-sS", "--noproxy", "*", "--fail-with-body", "-H", header, "--json", body, "http://"+address+"/meridian.v1.Ledger/"+method)
		},
		"grpcurl": func(t *testing.T, address, method, body string) ([]byte, bool) {
			return labtest.Settle(t, "grpcurl", "-plaintext", "-H", header, "-d", body, address, "meridian.v1.Ledger/"+method)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for i, replica := range replicas {
				var answer struct {
					Outcome, ID string
					Replayed    bool
				}
				var found struct {
					State string
					Entry struct{ To, Memo string }
				}
				decode := func(text []byte, into any) {
					if err := json.Unmarshal(text, into); err != nil {
						t.Fatalf("%v in %s", err, text)
					}
				}
				text, inDoubt := call(t, replica.API, "Pay", `{"key":"`+name+`","from":"earth-1:1","to":"earth-2:2","amount_minor":"1250","memo":"水"}`)
				decode(text, &answer)
				equal(t, "outcome", answer.Outcome, "accepted")
				if i > 0 || !inDoubt {
					equal(t, "replayed", answer.Replayed, i > 0)
				}
				text, _ = call(t, replica.API, "GetPayment", `{"id":"`+answer.ID+`","wait_for":"final"}`)
				decode(text, &found)
				equal(t, "read back", found.State+" "+found.Entry.To+" "+found.Entry.Memo, "final earth-2:2 水")
			}
		})
	}
	t.Run("curl without a content type", func(t *testing.T) {
		out := run(t, "curl", "-sS", "--noproxy", "*", "-H", header, "-d", "{}", "http://"+replicas[0].API+"/meridian.v1.Ledger/Pay")
		if !strings.Contains(out, "Content-Type: application/json") {
			t.Error(out)
		}
	})
	t.Run("grpcurl asks for health", func(t *testing.T) {
		// Only reflection, which finds the schema, needs the token.
		labtest.Await(t, "it to say that it serves", func() bool {
			return strings.Contains(run(t, "grpcurl", "-plaintext", "-reflect-header", header, replicas[0].API, "grpc.health.v1.Health/Check"), `"status": "SERVING"`)
		})
	})
	t.Run("example", func(t *testing.T) {
		out := run(t, "go", "run", "../../examples/pay", "-api", replicas[1].API, "-token-file", l.Admin.TokenPath(0), "earth-1:1", "earth-2:2", "5")
		if !strings.Contains(out, "final at position") {
			t.Error(out)
		}
	})
}
