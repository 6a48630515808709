package bench

import (
	"regexp"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/network"
)

// stageTimes is what one replica's metrics say of where its time has gone.
type stageTimes struct {
	at   time.Time
	page metricsPage
}

var stageSeries = regexp.MustCompile(`(?m)^meridian_stage_seconds_total\{.*stage="(\w+)"\}`)

func (c *conjunction) readStages() (all []stageTimes) {
	for _, p := range c.replicas[c.mars] {
		all = append(all, stageTimes{time.Now(), c.scrape(p.Replica)})
	}
	return all
}

// lightToMars is the wall time that the first bytes need over the returning links.
func (c *conjunction) lightToMars(at time.Time) time.Duration {
	delay := network.MaxDelay
	for _, l := range c.inward() {
		delay = min(delay, c.truth.conditions(l, c.missionTime(at)).Delay)
	}
	return c.network.Wall(delay)
}

// reportStages adds each stage's share of a catch-up that began at returned. lit was read once light had reached Mars.
// It takes the replica that used the most CPU, which is as a rule the leader, of those that ran throughout.
func (c *conjunction) reportStages(returned time.Time, lit, end []stageTimes) {
	const cpu, started = "process_cpu_seconds_total", "process_start_time_seconds"
	var from, to stageTimes
	gain := func(name string) float64 { return to.page.value(name) - from.page.value(name) }
	for i := range lit {
		same := lit[i].page != nil && lit[i].page.value(started) == end[i].page.value(started)
		if same && end[i].page.value(cpu)-lit[i].page.value(cpu) >= gain(cpu) {
			from, to = lit[i], end[i]
		}
	}
	if from.page == nil {
		return
	}
	whole := to.at.Sub(returned).Seconds()
	var shares Figures
	shares.add("light", from.at.Sub(returned).Seconds()/whole)
	for _, series := range stageSeries.FindAllSubmatch(to.page, -1) {
		shares.add(string(series[1]), gain(regexp.QuoteMeta(string(series[0])))/whole)
	}
	if slices.ContainsFunc(shares, func(f Figure) bool { return f.Value.(float64) < 0 }) { // its ledger was opened anew
		return
	}
	var used Figures
	used.add("cores", gain(cpu)/to.at.Sub(from.at).Seconds())
	used.add("collector_share", gain("meridian_collector_cpu_seconds_total")/gain(cpu))
	used.add("collections", gain("go_gc_duration_seconds_count"))
	c.report.Figures.add("mars_time", shares)
	c.report.Figures.add("mars_cpu", used)
}
