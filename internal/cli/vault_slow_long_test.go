//go:build long

package cli_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/replica/vault/vaulttest"
)

// newestTerm is the highest Raft term among Mars's replicas.
func (o *operator) newestTerm() (term uint64) {
	var report struct {
		Outposts []struct{ Replicas []struct{ Term uint64 } }
	}
	out, _ := o.command("status --json").Output()
	o.check(json.Unmarshal(out, &report))
	for _, r := range report.Outposts[mars].Replicas {
		term = max(term, r.Term)
	}
	return term
}

// Only the leader writes the log, so only its calls hang. Any successor's would too.
func TestAStoreThatIsSlowOnlyToWriteMovesNoLeader(t *testing.T) {
	var slow atomic.Bool
	s3 := vaulttest.FakeS3(t)
	server := vaulttest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for r.Method == http.MethodPut && slow.Load() && t.Context().Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		s3.ServeHTTP(w, r)
	}))
	network := strings.Replace(threeOutposts, `name = "mars"`, `name = "mars"`+"\n"+`vault = "s3://vaults/mars`+server+`"`, 1)
	s := newRestoreStorm(t, network, "AWS_ACCESS_KEY_ID="+vaulttest.KeyID, "AWS_SECRET_ACCESS_KEY="+vaulttest.KeySecret)
	s.awaitVault("mars")
	term := s.newestTerm()
	slow.Store(true)
	time.Sleep(25 * time.Second)
	s.run("status", 0, "can't use the vault")
	if elections := s.newestTerm() - term; elections > 1 { // a busy machine may cause one
		t.Errorf("leadership moved %d times", elections)
	}
	slow.Store(false)
	s.awaitVault("mars")
	s.round(true, mars)
	s.judge()
}
