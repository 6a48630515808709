package bench

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/audit"
	"meridian.example/meridian/internal/lab/check"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/status"
)

const (
	statusEvery   = 500 * time.Millisecond
	progressEvery = 5 * time.Second
	logTailBytes  = 4 << 10
)

// watchedReplica is a replica, with what the rig last saw of it.
type watchedReplica struct {
	lab.Replica
	client  *client.Client // pinned to it, with no retries
	status  atomic.Pointer[api.Status]
	peakRSS atomic.Int64
	killed  atomic.Bool // it is down on purpose
}

func (r *rig) startProbes() {
	for home := range r.outposts() {
		r.probes.Go(func() { r.watchFinality(home) })
		r.probes.Go(func() { r.probeReads(home) })
		for _, p := range r.replicas[home] {
			r.probes.Go(func() { r.watchReplica(p) })
		}
	}
	r.probes.Go(func() {
		for r.rest(progressEvery) {
			r.say("%s", r.progressLine())
		}
	})
	if r.options.Timeline != nil {
		r.probes.Go(func() { r.abortOn(r.writeTimeline()) })
	}
}

func (r *rig) watchReplica(p *watchedReplica) {
	for on := true; on; on = r.rest(r.probePeriod(statusEvery)) {
		status, err := p.client.GetStatus(r.ctx, &api.GetStatusRequest{})
		if err != nil {
			r.abortOn(r.crashed(p))
			continue
		}
		p.status.Store(status)
		peak := status.Replica.GetRssBytes()
		// The kernel's high-water mark misses nothing between polls.
		if r.local() {
			if usage, ok := lab.UsageOf(int(status.Replica.GetPid())); ok {
				peak = max(peak, usage.PeakRSS)
			}
		}
		p.peakRSS.Store(max(peak, p.peakRSS.Load()))
		if status.FinalPosition > 0 {
			r.sawHash(p.Name, status.FinalPosition, status.FinalHash)
		}
		var held []uint64
		for _, stream := range status.Outposts[p.Home].Streams {
			held = append(held, stream.Held)
		}
		r.checker.Held(p.Home, check.ArrivedOf(held))
		r.abortOn(r.forked(p, status))
	}
}

// errForked ends a run whose verdict is known: finality has stopped for good, so nothing is worth waiting for.
var errForked = errors.New("an outpost has found a fork or old disks, and finality has stopped")

// forked records a fork or old disks at a replica's own outpost as a broken promise.
func (r *rig) forked(p *watchedReplica, s *api.Status) error {
	for _, alarm := range s.Outposts[p.Home].Alarms {
		if alarm.Kind == string(status.AlarmFork) || strings.Contains(alarm.Detail, replica.OldDisks) {
			r.checker.Fail(check.RulePrefix, "%s raised the %s alarm: %s", p.Name, alarm.Kind, alarm.Detail)
			return errForked
		}
	}
	return nil
}

// crashed reports a replica that has gone although no fault ended it.
func (r *rig) crashed(p *watchedReplica) error {
	if !r.faulting.TryLock() {
		return nil // the next poll will tell
	}
	defer r.faulting.Unlock()
	// Someone else may be switching faults on in a network that the rig didn't start.
	if r.options.Attach != "" || p.killed.Load() || p.PID() != 0 {
		return nil
	}
	log, _ := os.ReadFile(p.LogPath()) // only a help
	if start := bytes.LastIndex(log, []byte("\npanic: ")); start >= 0 {
		log = log[start:min(len(log), start+logTailBytes)]
	}
	return fmt.Errorf("%s has exited by itself; its log ends:\n%s", p.Name, log[max(0, len(log)-logTailBytes):])
}

func (r *rig) sawHash(who string, position uint64, text string) {
	hash, err := audit.ParseHash(text)
	if err != nil {
		r.checker.Fail(check.RuleFormat, "%s: %v", who, err)
		return
	}
	r.checker.SawHash(who, entry.Position(position), hash)
}

// outpostProgress combines the last statuses of one outpost's replicas.
type outpostProgress struct {
	final, pending uint64
	held           []uint64 // by stream
	rss            int64    // of the largest
}

func (r *rig) progressOf(at entry.Outpost) outpostProgress {
	s := outpostProgress{held: make([]uint64, len(r.sites))}
	var held uint64
	for _, p := range r.replicas[at] {
		if status := p.status.Load(); len(status.GetOutposts()) > int(at) {
			s.final, s.rss = max(s.final, status.FinalPosition), max(s.rss, status.Replica.GetRssBytes())
			for i, stream := range status.Outposts[at].Streams {
				s.held[i] = max(s.held[i], stream.Held)
			}
		}
	}
	for _, count := range s.held {
		held += count
	}
	s.pending = max(held, s.final) - s.final
	return s
}

// backlog is how many acknowledged entries an outpost does not hold yet.
func (r *rig) backlog(s outpostProgress) (missing uint64) {
	for stream, last := range r.highestAcknowledged() {
		missing += max(uint64(last), s.held[stream]) - s.held[stream]
	}
	return missing
}

// largestRSS is the memory of the largest replica now.
func (r *rig) largestRSS() (rss int64) {
	for at := range r.outposts() {
		rss = max(rss, r.progressOf(at).rss)
	}
	return rss
}

// peakRSS is the most memory that any replica has had.
func (r *rig) peakRSS() (rss int64) {
	for _, p := range slices.Concat(r.replicas...) {
		rss = max(rss, p.peakRSS.Load())
	}
	return rss
}

// progressLine sums up the run so far in one line.
func (r *rig) progressLine() string {
	var least, most, pending, backlog uint64
	for at := range r.outposts() {
		s := r.progressOf(at)
		if at == 0 || s.final < least {
			least = s.final
		}
		most, pending, backlog = max(most, s.final), max(pending, s.pending), max(backlog, r.backlog(s))
	}
	return fmt.Sprintf("accepted %s; final %s to %s; up to %s pending and %s on the way; %d MiB",
		grouped(uint64(r.accepted.Load())), grouped(least), grouped(most), grouped(pending), grouped(backlog), r.largestRSS()>>20)
}

// grouped writes a count with commas.
func grouped(n uint64) string {
	if n < 1000 {
		return strconv.FormatUint(n, 10)
	}
	return fmt.Sprintf("%s,%03d", grouped(n/1000), n%1000)
}

func (r *rig) writeTimeline() error {
	w := csv.NewWriter(r.options.Timeline)
	rows := [][]string{strings.Split("wall_s,mission_s,phase,outpost,accepted,final_position,pending,backlog,rss_bytes", ",")}
	for r.rest(statusEvery) {
		elapsed := time.Since(r.began)
		for at := range r.outposts() {
			s := r.progressOf(at)
			rows = append(rows, []string{
				fmt.Sprintf("%.1f", elapsed.Seconds()), fmt.Sprintf("%.0f", r.network.Mission(elapsed).Seconds()),
				*r.phase.Load(), r.network.Name(at), fmt.Sprint(r.accepted.Load()),
				fmt.Sprint(s.final), fmt.Sprint(s.pending), fmt.Sprint(r.backlog(s)), fmt.Sprint(s.rss),
			})
		}
		if err := w.WriteAll(rows); err != nil {
			return fmt.Errorf("write the timeline: %w", err)
		}
		rows = nil
	}
	return nil
}

// reportFootprint adds the worst replica's memory and disk. Bytes on disk are
// shared among the entries other than openings, which in a fresh network are the payments.
func (r *rig) reportFootprint() {
	var accounts int
	for home := range r.outposts() {
		accounts += len(r.population.Accounts(home))
	}
	var history, keys float64
	for home := range r.outposts() {
		s := r.progressOf(home)
		all, own := float64(s.final+s.pending)-float64(accounts), float64(s.held[home])-float64(len(r.population.Accounts(home)))
		for _, p := range r.replicas[home] {
			last := p.status.Load().GetReplica()
			history, keys = max(history, float64(last.GetHistoryBytes())/all), max(keys, float64(last.GetKeyBytes())/own)
		}
	}
	f := &r.report.Figures
	f.add("max_rss_bytes", r.peakRSS())
	f.add("history_bytes_per_payment", history)
	f.add("key_bytes_per_payment", keys)
}
