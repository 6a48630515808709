package service_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
)

func TestAChangedFileIsSoonARiskToARestart(t *testing.T) {
	t.Parallel()
	began := time.Now()
	n := rig.Start(t, rig.Options{Replicas: 1, Node: rig.Real})
	c := n.Client(0, 0, client.Config{})
	path := filepath.Join(folder.ReplicaDir(n.Root(), n.Network, 0, 0), "secrets.toml")
	for i, text := range [][]byte{[]byte("="), rig.Must(os.ReadFile(path))(t)} {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		awaitStatus(t, c, func(s *api.Status) bool { return strings.Contains(s.Replica.RestartRisk, "secrets.toml") == (i == 0) })
	}
	if took := time.Since(began); took >= time.Minute {
		t.Errorf("it took %v, which is as long as the scrub takes to come round", took)
	}
}

func TestAReplicaThatKnowsNoClockReportsNoOffset(t *testing.T) {
	t.Parallel()
	n := rig.Start(t, rig.Options{Node: func(t testing.TB, r *folder.Replica) service.Node {
		if r.Slot != 0 {
			return nil
		}
		return rig.Real(t, r)
	}})
	_, metrics := request(t, n, http.MethodGet, "/metrics", "", nil)
	if !strings.Contains(metrics, "meridian_has_majority{") || strings.Contains(metrics, "meridian_clock_offset_seconds{") {
		t.Errorf("the metrics are %s", metrics)
	}
}
