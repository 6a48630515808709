package rpc

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
)

// A proxy may send these before any answer, though nobody has asked for them (RFC 9110, 15.2).
func TestAnInterimResponseGivesNoCallAnothersAnswer(t *testing.T) {
	for _, status := range []int{http.StatusContinue, http.StatusSwitchingProtocols, http.StatusProcessing, http.StatusEarlyHints} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var payment api.Payment
			body, _ := io.ReadAll(r.Body)
			if proto.Unmarshal(body, &payment) == nil && payment.Key == "first" {
				w.WriteHeader(status)
			}
			body, _ = proto.Marshal(&api.Answer{Id: payment.Key})
			w.Header().Set("Content-Type", ContentType)
			_, _ = w.Write(body)
		}))
		defer server.Close()
		p := NewPeer(Endpoint{Address: server.Listener.Addr().String()}, nil)
		defer p.Close()
		for _, key := range []string{"first", "second", "third"} {
			answer := new(api.Answer)
			_, problem := p.Do(t.Context(), &Call{Procedure: apiconnect.LedgerPayProcedure, Request: &api.Payment{Key: key}, Response: answer, Deadline: time.Now().Add(time.Minute)})
			if key == "first" && status == http.StatusSwitchingProtocols { // no answer can follow that
				if problem == nil || problem.Reason != api.ReasonUnknown {
					t.Errorf("a switch of protocols gave %v", problem)
				}
			} else if problem != nil || answer.Id != key {
				t.Errorf("after a %d, the %s payment got the answer %q, and %v", status, key, answer.Id, problem)
			}
		}
	}
}
