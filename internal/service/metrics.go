package service

import (
	"math"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/health"
)

// metrics counts calls. The rest is read from the node's status at each scrape.
// None of it names an account or an amount, so it needs no token.
type metrics struct {
	registry  *prometheus.Registry
	seconds   *prometheus.HistogramVec
	failures  *prometheus.CounterVec
	answers   [len(outcomes)]prometheus.Counter
	forwarded prometheus.Counter
}

func newMetrics(s *service, version string) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	ours := prometheus.WrapRegistererWith(prometheus.Labels{"outpost": s.net.Name(s.home)}, prometheus.WrapRegistererWithPrefix("meridian_", m.registry))
	ours.MustRegister(statusCollector{s, version})
	auto := promauto.With(ours)
	m.seconds = auto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "call_seconds", Help: "Wall time of the calls that passed the gate.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
	}, []string{"call"})
	m.failures = auto.NewCounterVec(prometheus.CounterOpts{Name: "call_failures_total", Help: "Calls that failed or were turned away."}, []string{"call", "reason"})
	m.forwarded = auto.NewCounter(prometheus.CounterOpts{Name: "forwards_total", Help: "Attempts to pass a write to the leader."})
	answers := auto.NewCounterVec(prometheus.CounterOpts{Name: "answers_total", Help: "Requests that this replica answered as leader, replays included."}, []string{"outcome"})
	for i, outcome := range outcomes {
		if outcome != "" {
			m.answers[i] = answers.WithLabelValues(outcome)
		}
	}
	return m
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

// timer is lazy, so that calls that are never made add no series.
func (m *metrics) timer(pattern string) func() prometheus.Observer {
	return sync.OnceValue(func() prometheus.Observer { return m.seconds.WithLabelValues(path.Base(pattern)) })
}

func (m *metrics) failed(pattern, reason string) {
	m.failures.WithLabelValues(path.Base(pattern), reason).Inc()
}

type statusCollector struct {
	s       *service
	version string
}

// Describe sends nothing, as the series depend on the replica's role.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// gauges sends metrics. Labels are names and values in turn.
type gauges chan<- prometheus.Metric

func (g gauges) send(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
	set := prometheus.Labels{}
	for pair := range slices.Chunk(labels, 2) {
		set[pair[0]] = pair[1]
	}
	g <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, set), kind, value)
}

func (g gauges) set(name, help string, value float64, labels ...string) {
	g.send(prometheus.GaugeValue, name, help, value, labels...)
}

func (g gauges) flag(name, help string, on bool, labels ...string) {
	value := 0.0
	if on {
		value = 1
	}
	g.set(name, help, value, labels...)
}

func (c statusCollector) Collect(ch chan<- prometheus.Metric) {
	s, g := c.s, gauges(ch)
	status, now := s.node.Status(), s.node.Now()
	self, here := &status.Self, &status.Outposts[s.home]

	g.set("build_info", "The release that is running.", 1, "version", c.version)
	g.flag("has_majority", "Whether this replica is in touch with a majority.", status.HasMajority)
	g.set("role", "This replica's role.", 1, "role", self.Role)
	g.set("raft_term", "The Raft term.", float64(self.Term))
	g.set("raft_commit_index", "The last Raft entry known to be committed.", float64(self.Commit))
	g.set("raft_applied_index", "The last Raft entry applied.", float64(self.Applied))
	g.set("final_position", "Entries in the final history.", float64(here.FinalPosition))
	g.set("pending_entries", "Entries held that are not yet final.", float64(here.Pending()))
	g.set("clock_offset_seconds", "Mission time by which this replica's clock is ahead of the outpost's.", self.Wall.Sub(now).Seconds())
	g.set("disk_free_bytes", "Free space on this replica's disk.", float64(self.DiskFreeBytes))
	g.set("history_bytes", "Disk used by streams and their indexes.", float64(self.HistoryBytes))
	g.set("key_bytes", "Disk used by keys.", float64(self.KeyBytes))
	days := here.DiskDays
	if days < 0 {
		days = math.Inf(1)
	}
	g.set("disk_days", "Mission days until the outpost's fullest disk fills.", days)
	g.set("certificate_expiry_seconds", "Wall time until this replica's certificate expires.", time.Until(self.CertsExpire).Seconds())
	g.set("held_calls", "Feeds and look-ups that are waiting for news.", float64(s.shares.heldCalls()))
	for _, kind := range replica.AlarmKinds {
		raised := slices.ContainsFunc(here.Alarms, func(a replica.Alarm) bool { return a.Kind == kind })
		g.flag("alarm", "Whether an alarm is raised at this outpost.", raised, "kind", string(kind))
	}
	c.health(g, &status)
	c.finality(g, &status, now)
	c.gaps(g, &status, now)
	for _, l := range status.Links {
		to := s.net.Name(l.To)
		g.flag("link_dark", "Whether nothing has lately been heard to get through.", l.Dark, "to", to)
		g.set("link_backlog_entries", "Entries that the far end lacks.", float64(l.BacklogEntries), "to", to)
		g.set("link_backlog_bytes", "The size of those entries.", float64(l.BacklogBytes), "to", to)
		g.set("link_catch_up_seconds", "Mission time that the backlog needs once the link is up.", l.CatchUp.Seconds(), "to", to)
		g.set("link_use_ratio", "The share of the link's rate in use.", l.Use, "to", to)
		g.set("link_loss_ratio", "The share of datagrams lost.", l.Loss, "to", to)
		g.set("link_delay_seconds", "The link's light time, as measured.", l.Delay.Seconds(), "to", to)
		g.set("link_file_delay_seconds", "Its light time in the network file.", l.FileDelay.Seconds(), "to", to)
		g.set("link_rate_bits_per_second", "The rate that the link is found to carry.", float64(l.Rate), "to", to)
		g.set("link_file_rate_bits_per_second", "Its rate in the network file.", float64(l.FileRate), "to", to)
		g.send(prometheus.CounterValue, "link_sent_bytes_total", "Bytes sent by this replica.", float64(l.SentBytes), "to", to)
		g.send(prometheus.CounterValue, "link_send_errors_total", "Datagrams that this replica could not send.", float64(l.SendErrors), "to", to)
	}
}

// health reports on every replica of the outpost, since a sick one may not be able to answer a scrape.
func (c statusCollector) health(g gauges, status *replica.Status) {
	for _, r := range status.Replicas {
		g.flag("replica_sick", "Whether a replica of this outpost is alive but makes others wait.", r.Sick != "", "replica", c.s.net.ReplicaName(c.s.home, r.Slot))
	}
	if own := status.Self.Health; own != nil {
		g.set("stalled_seconds", "Wall time for which one of this replica's loops has been at one task.", own.Stalled.Seconds())
		for cause, wait := range own.Waits {
			g.set("wait_seconds", "Wall time that this replica made others wait, on average over the last second.", wait.Seconds(), "cause", health.Cause(cause).String())
		}
	}
}

// finality reports how far finality is behind, and how old each outpost's announcement is.
func (c statusCollector) finality(g gauges, status *replica.Status, now entry.Time) {
	s, here := c.s, &status.Outposts[c.s.home]
	g.set("finality_lag_seconds", "Mission time from the frontier to now.", now.Sub(entry.Time(here.Frontier)).Seconds())
	for i := range here.Watermarks {
		name := s.net.Name(entry.Outpost(i))
		if outpost := &status.Outposts[i]; outpost.Heard {
			g.set("news_age_seconds", "Mission time since the newest news of an outpost left it.", outpost.Age.Seconds(), "stream", name)
		}
	}
}
