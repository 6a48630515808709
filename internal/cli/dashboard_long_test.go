//go:build long

package cli_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/lab/labtest"
)

// startPrometheus scrapes an outpost's replicas until the test ends. It gives the address of its API.
func (o *operator) startPrometheus(targets []string) string {
	listed, _ := json.Marshal(targets)
	o.write("prometheus.yml", fmt.Sprintf("scrape_configs: [{job_name: meridian, scrape_interval: 1s, honor_labels: true, static_configs: [{targets: %s}]}]", listed))
	log, err := os.Create(o.path("prometheus.log"))
	o.check(err)
	defer log.Close()
	cmd := exec.CommandContext(o.t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series", "--web.listen-address=127.0.0.1:0")
	cmd.Dir, cmd.Stderr = o.dir, log
	o.check(cmd.Start())
	o.t.Cleanup(func() { _ = cmd.Wait() }) // the test's end has killed it
	var found [][]byte
	labtest.Await(o.t, "Prometheus to listen", func() bool {
		text, _ := os.ReadFile(log.Name())
		found = regexp.MustCompile(`Listening on" .*address=(127\.0\.0\.1:[1-9]\d*)`).FindSubmatch(text)
		return found != nil
	})
	return "http://" + string(found[1])
}

// Each query must give a number, and have the labels that its legend names.
func TestEveryQueryOfTheDashboardHasData(t *testing.T) {
	o := newRunbookOn(t, threeOutposts)
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Title, Type string
			Targets     []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("../../deploy/grafana.json")
	o.check(err)
	o.check(json.Unmarshal(text, &dashboard))
	wanted := map[string]string{} // legends by query
	for _, v := range dashboard.Templating.List {
		if v.Type == "query" {
			of := regexp.MustCompile(`^label_values\((.+), (\w+)\)$`).FindStringSubmatch(v.Query)
			wanted[of[1]] = "{{" + of[2] + "}}"
		}
	}
	for _, p := range dashboard.Panels {
		if len(p.Targets) == 0 && p.Type != "row" {
			t.Errorf("the panel %q has no query", p.Title)
		}
		for _, target := range p.Targets {
			wanted[strings.NewReplacer("$outpost", "mars", "$__rate_interval", "1m").Replace(target.Expr)] += target.LegendFormat
		}
	}
	t.Logf("%d queries", len(wanted))
	var targets []string
	for _, r := range o.lab().ReplicasAt(mars) {
		targets = append(targets, r.API)
	}
	prometheus := o.startPrometheus(targets)
	t.Cleanup(func() {
		for query := range wanted {
			t.Errorf("no data, or not its legend's labels: %s", query)
		}
	})
	labtest.Await(t, "every query to give data", func() bool {
		o.run("pay mars:1 earth:1 0.01 --timeout 2m", 0, "")
		o.run("payment mars-999999 --timeout 2m", 1, "no such payment") // for the panel of failed calls
		for query, legend := range wanted {
			if o.hasData(prometheus, query, legend) {
				delete(wanted, query)
			}
		}
		return len(wanted) == 0
	})
}

func (o *operator) hasData(prometheus, query, legend string) bool {
	request, err := http.NewRequestWithContext(o.t.Context(), http.MethodGet, prometheus+"/api/v1/query?query="+url.QueryEscape(query), nil)
	o.check(err)
	response, err := http.DefaultClient.Do(request)
	o.check(err)
	defer response.Body.Close()
	type series struct {
		Metric map[string]string
		Value  [2]any
	}
	var answer struct {
		Error string
		Data  struct{ Result []series }
	}
	if _ = json.NewDecoder(response.Body).Decode(&answer); response.StatusCode == http.StatusBadRequest { // one that is starting answers in plain text
		o.t.Fatalf("%s: %s", query, answer.Error)
	}
	labels := regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(legend, -1)
	return slices.ContainsFunc(answer.Data.Result, func(s series) bool {
		return s.Value[1] != "NaN" && !slices.ContainsFunc(labels, func(label []string) bool { return s.Metric[label[1]] == "" })
	})
}
