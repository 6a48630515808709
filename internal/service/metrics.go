package service

import (
	"cmp"
	"math"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/types/known/durationpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/service/admission"
)

// metrics counts calls. The rest is read from the node's status at each scrape.
// None of it names an account or an amount, so it needs no token.
type metrics struct {
	registry  *prometheus.Registry
	seconds   *prometheus.HistogramVec
	failures  *prometheus.CounterVec
	answers   [len(outcomes)]prometheus.Counter
	forwarded prometheus.Counter
	page      metricsPage
}

func newMetrics(s *local, shares *admission.Shares, budget *memory.Budget, version string) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.page.share = budget.Share(memory.Scrapes)
	ours := prometheus.WrapRegistererWith(prometheus.Labels{"outpost": s.net().Name(s.home)}, prometheus.WrapRegistererWithPrefix("meridian_", m.registry))
	ours.MustRegister(statusCollector{s, shares, budget, version})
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

// timer is lazy, so that calls that are never made add no series.
func (m *metrics) timer(pattern string) func() prometheus.Observer {
	return sync.OnceValue(func() prometheus.Observer { return m.seconds.WithLabelValues(path.Base(pattern)) })
}

func (m *metrics) failed(pattern, reason string) {
	m.failures.WithLabelValues(path.Base(pattern), reason).Inc()
}

type statusCollector struct {
	s       *local
	shares  *admission.Shares
	budget  *memory.Budget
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

func (g gauges) seconds(name, help string, d *durationpb.Duration, labels ...string) {
	g.set(name, help, d.AsDuration().Seconds(), labels...)
}

func (c statusCollector) Collect(ch chan<- prometheus.Metric) {
	s, g := c.s, gauges(ch)
	all := s.node.Status()
	self, here, now := all.Replica, all.Outposts[s.home], all.Clock.AsTime()

	g.set("build_info", "The release that is running.", 1, "version", c.version)
	g.flag("has_majority", "Whether this replica is in touch with a majority.", all.HasMajority)
	g.set("role", "This replica's role.", 1, "role", self.Role)
	g.set("raft_term", "The Raft term.", float64(self.Term))
	g.set("raft_commit_index", "The last Raft entry known to be committed.", float64(self.Commit))
	g.set("raft_applied_index", "The last Raft entry applied.", float64(self.Applied))
	if all.Clock != nil {
		g.set("clock_offset_seconds", "Mission time by which this replica's clock is ahead of the outpost's.", self.Clock.AsTime().Sub(now).Seconds())
	}
	g.set("disk_free_bytes", "Free space on this replica's disk.", float64(self.DiskFreeBytes))
	g.set("history_bytes", "Disk used by streams and their indexes.", float64(self.HistoryBytes))
	g.set("key_bytes", "Disk used by keys.", float64(self.KeyBytes))
	g.set("lacking_bytes", "Old files that this replica has yet to fetch.", float64(self.LackingBytes))
	g.set("kept_bytes", "Files of this replica's last snapshot that belong on its disk.", float64(self.KeptBytes))
	g.set("archived_bytes", "Old files that have left this replica's disk for the vault and the archive.", float64(self.ArchivedBytes))
	g.set("history_copies", "The fewest copies that any part of the history is known to have, the vault included.", float64(all.HistoryCopies))
	g.send(prometheus.CounterValue, "fetched_bytes_total", "Bytes fetched to catch up or to mend files, without the log.", float64(s.node.Standing().FetchedBytes))
	g.set("disk_days", "Mission days until the outpost's fullest disk fills.", *cmp.Or(here.DiskDays, new(math.Inf(1))))
	if here.VaultLag != nil {
		g.set("vault_lag_seconds", "Wall age of the oldest command that the outpost's vault lacks.", here.VaultLag.AsDuration().Seconds())
	}
	for _, b := range all.Buildings {
		g.set("building_loss", "What the loss of a building would do now.", 1, "building", b.Name, "if_lost", b.IfLost)
	}
	g.set("certificate_expiry_seconds", "Wall time until this replica's certificate expires.", time.Until(self.CertificatesExpireAt.AsTime()).Seconds())
	const laneHelp = "The part of a lane's memory that calls have taken."
	held, use := c.shares.Waiting()
	g.set("held_calls", "Feeds and look-ups that are waiting for news.", float64(held))
	g.set("lane_use_ratio", laneHelp, use, "lane", "waiting")
	for name, lane := range c.shares.Lanes() {
		g.set("lane_use_ratio", laneHelp, float64(lane.Held())/float64(lane.Limit()), "lane", name)
	}
	if budget := c.budget; budget != nil {
		g.set("memory_spare_bytes", "What no part holds of the replica's budget of memory.", float64(budget.SpareForCallers()))
		for _, part := range memory.Parts {
			g.set("memory_held_bytes", "What a part holds of the replica's budget of memory.", float64(budget.HeldBy(part)), "part", part.Name)
		}
	}
	for _, kind := range status.AlarmKinds {
		raised := slices.ContainsFunc(here.Alarms, func(a *api.OutpostStatus_Alarm) bool { return a.Kind == string(kind) })
		g.flag("alarm", "Whether an alarm is raised at this outpost.", raised, "kind", string(kind))
	}
	if here.FinalHash != "" {
		c.history(g, here, now)
	}
	c.health(g, all)
	c.stages(g)
	c.streams(g, all)
	c.plannedLinks(g, all)
	for _, l := range all.Links {
		g.flag("link_dark", "Whether nothing has lately been heard to get through.", l.Dark, "to", l.To)
		g.set("link_backlog_entries", "Entries that the far end lacks.", float64(l.BacklogEntries), "to", l.To)
		g.set("link_backlog_bytes", "The size of those entries.", float64(l.BacklogBytes), "to", l.To)
		catchUp := math.Inf(1)
		if l.CatchUp != nil {
			catchUp = l.CatchUp.AsDuration().Seconds()
		}
		g.set("link_catch_up_seconds", "Mission time that the backlog needs once the link is up, or +Inf if no end is known.", catchUp, "to", l.To)
		g.set("link_shortfall_ratio", "How much more the link must carry to keep up, as a share of what it carries.", l.Shortfall, "to", l.To)
		g.set("link_use_ratio", "The share of the link's rate in use.", l.Use, "to", l.To)
		g.set("link_loss_ratio", "The share of datagrams lost.", l.Loss, "to", l.To)
		g.seconds("link_delay_seconds", "The link's light time, as measured.", l.Delay, "to", l.To)
		g.seconds("link_file_delay_seconds", "Its light time in the network file.", l.FileDelay, "to", l.To)
		g.set("link_rate_bits_per_second", "The rate that the link is found to carry.", float64(l.Rate), "to", l.To)
		g.set("link_file_rate_bits_per_second", "Its rate in the network file.", float64(l.FileRate), "to", l.To)
		g.send(prometheus.CounterValue, "link_sent_bytes_total", "Bytes sent by this replica.", float64(l.SentBytes), "to", l.To)
		g.send(prometheus.CounterValue, "link_send_errors_total", "Datagrams that this replica could not send.", float64(l.SendErrors), "to", l.To)
	}
}

// history reports how far the history and the credits have come here, and the advices for outposts that are far behind.
func (statusCollector) history(g gauges, here *api.OutpostStatus, now time.Time) {
	g.set("final_position", "Entries in the final history.", float64(here.FinalPosition))
	g.set("pending_entries", "Entries held that are not yet final.", float64(here.Pending))
	g.set("finality_lag_seconds", "Mission time from the frontier to now.", now.Sub(here.Frontier.AsTime()).Seconds())
	lag := min(now.Sub(here.Frontier.AsTime()), now.Sub(here.ClearedThrough.AsTime()))
	g.set("credit_lag_seconds", "Mission time from the stamp up to which all credits can be spent, by finality or advices, to now.", lag.Seconds())
	for _, a := range here.Advices {
		g.set("advice_lag_seconds", "Mission time from the stamp of the newest advice written here to now.", now.Sub(a.Through.AsTime()).Seconds(), "to", a.To)
		g.set("advice_bytes", "The size of that advice.", float64(a.Bytes), "to", a.To)
	}
}

// health reports on every replica of the outpost, since a sick one may not be able to answer a scrape.
func (c statusCollector) health(g gauges, status *api.Status) {
	for _, r := range status.Replicas {
		g.flag("replica_sick", "Whether a replica of this outpost is alive but makes others wait.", r.Sick != "", "replica", c.s.net().ReplicaName(c.s.home, network.SlotNumbered(r.Number)))
	}
	g.seconds("stalled_seconds", "Wall time for which one of this replica's loops has been at one task.", status.Replica.Stalled)
	for cause, wait := range status.Replica.Waits {
		g.seconds("wait_seconds", "Wall time that this replica made others wait, on average over the last second.", wait, "cause", cause)
	}
}

// stages reports where the replica's time has gone.
func (c statusCollector) stages(g gauges) {
	for stage, spent := range c.s.node.Spent {
		g.send(prometheus.CounterValue, "stage_seconds_total", "Wall time that the ledger has spent in a stage of its work. Stages overlap.", spent.Seconds(), "stage", stage.String())
	}
	g.send(prometheus.CounterValue, "collector_cpu_seconds_total", "CPU time that the garbage collector has taken.", memory.CollectorSeconds())
}

// streams reports how late each outpost's watermark and announcement are here.
func (c statusCollector) streams(g gauges, status *api.Status) {
	for i, stream := range status.Outposts[c.s.home].Streams {
		from := status.Outposts[i]
		if from.Membership.GetState() == api.MemberRetired {
			continue
		}
		if from.Heard {
			g.seconds("news_age_seconds", "Mission time since the newest news of an outpost left it.", from.Age, "stream", stream.Name)
		}
		g.seconds("watermark_overdue_seconds", "Mission time by which a stream's watermark is later than light time and planned gaps explain.", stream.Overdue, "stream", stream.Name)
		due := max(from.GapUntil.AsTime().Sub(status.Clock.AsTime()), 0)
		g.set("next_contact_seconds", "Mission time until an outpost is next due to be heard, or 0 if there is no planned gap.", due.Seconds(), "stream", stream.Name)
	}
}

// plannedLinks reports what the contact plan explains, and what it doesn't.
func (c statusCollector) plannedLinks(g gauges, status *api.Status) {
	planned := map[[2]string]*api.PlannedLinkStatus{}
	for _, l := range status.PlannedLinks {
		planned[[2]string{l.From, l.To}] = l
	}
	for _, l := range c.s.net().Links {
		from, to := c.s.net().Name(l.From), c.s.net().Name(l.To)
		switch p := planned[[2]string{from, to}]; c.s.home {
		case l.From:
			g.flag("link_planned_gap", "Whether the contact plan has the link in a gap.", p.GetGapUntil() != nil, "to", to)
		case l.To:
			if p != nil && status.HasMajority { // a replica that is starting knows neither the plan nor what the others have heard
				g.seconds("contact_missed_seconds", "Booked mission time since a link to this outpost was last heard.", p.Missed, "from", from)
			}
		}
	}
}
