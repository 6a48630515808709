package service_test

import (
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/lab/rig"
)

// The manual's table leaves out the metrics that appear only with a vault, advices, a contact plan or a failure.
func TestEveryMetricInTheManualsTableIsServed(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	_, table, _ := strings.Cut(string(rig.Must(os.ReadFile("../../docs/operations.md"))(t)), "| To watch | Metrics |")
	table, _, _ = strings.Cut(table, "\n\n")
	missing := regexp.MustCompile("`[a-z_]+`").FindAllString(table, -1)
	if len(missing) == 0 {
		t.Fatal("the manual has no table of metrics")
	}
	n := rig.Start(t, rig.Options{Outposts: 2, Replicas: 1, Node: rig.Real})
	ctx := rig.Context(t)
	rig.Must(n.Client(0, 0, client.Config{}).Pay(ctx, payment("k")))(t)
	for ; len(missing) > 0; time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("the metrics lack %s", missing)
		}
		_, metrics := request(t, n, http.MethodGet, "/metrics", "", nil)
		missing = slices.DeleteFunc(missing, func(name string) bool {
			return regexp.MustCompile("meridian_" + strings.Trim(name, "`") + "(_count)?{").MatchString(metrics)
		})
	}
}
