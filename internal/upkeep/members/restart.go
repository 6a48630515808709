package members

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Restart is an order to restart an outpost's replicas one by one.
type Restart struct {
	// With is a shell command that restarts one replica, and Output gets what it prints. A network that `up` runs needs none.
	With   string
	Output io.Writer
	// Timeout is how long each replica gets to vote again. Zero is no limit.
	Timeout time.Duration
}

// Restarted names the replicas in the order of their restarts.
type Restarted struct {
	Restarted []string `json:"restarted"`
}

// Run restarts the followers and then the leader. It changes no folder, and so takes no lock.
func (c Restart) Run(ctx context.Context, person operator.Person, l *lab.Lab, home entry.Outpost) (*Restarted, error) {
	if c.With == "" && !l.Supervised() {
		return nil, operator.Usagef("say how to restart one replica, with --with")
	}
	all := l.ReplicasAt(home)
	for _, r := range all {
		if s := probe.Status(ctx, l, r); probe.Votes(s) {
			if err := admin.RequireListed(l, home, s); err != nil {
				return nil, err
			}
		}
	}
	if len(all) < leastToSpare {
		person.Notef("%s has no replica to spare, so its payments stop during each restart.", l.Network.Name(home))
	}
	result := new(Restarted)
	for todo := slices.Clone(all); len(todo) > 0; {
		answers, err := c.awaitSpare(ctx, all, func(r lab.Replica) *api.Status { return probe.Status(ctx, l, r) })
		if err != nil {
			return nil, fmt.Errorf("%w, so restarting another could stop the payments of %s; %d were restarted", err, l.Network.Name(home), len(result.Restarted))
		}
		i := max(0, slices.IndexFunc(todo, func(r lab.Replica) bool { return answers[r.Slot].Replica.Role != probe.Leader }))
		r := todo[i]
		person.Notef("Restarting %s...", r.Name)
		if err := c.cycle(ctx, l, r, answers[r.Slot].Replica); err != nil {
			return nil, err
		}
		todo, result.Restarted = slices.Delete(todo, i, i+1), append(result.Restarted, r.Name)
	}
	return result, nil
}

func (c Restart) limit(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.Timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, c.Timeout)
}

// awaitSpare returns the replicas' statuses, by slot, once any one of them can be restarted: each votes, has room, runs no risk,
// and has applied what was committed a moment before. An outpost that would lose its majority also needs its vault.
// A replica that is behind gets --timeout to catch up.
func (c Restart) awaitSpare(ctx context.Context, all []lab.Replica, ask func(lab.Replica) *api.Status) (map[network.Slot]*api.Status, error) {
	waiting, cancel := c.limit(ctx)
	defer cancel()
	var committed uint64
	for round, began := 0, time.Now(); ; round++ {
		answers, unready := probe.Voters(ctx, all, len(all), ask), ""
		for _, r := range all {
			switch s := answers[r.Slot].GetReplica(); {
			case ctx.Err() != nil:
				return nil, ctx.Err()
			case s == nil:
				return nil, fmt.Errorf("%s is not voting", r.Name)
			case len(all) > 1 && s.DiskFreeBytes < replica.DefaultLowDisk:
				return nil, fmt.Errorf("%s is short of disk space", r.Name)
			case len(all) < leastToSpare && hasVaultAlarm(answers[r.Slot], r.Home):
				if unready = "the alarm `vault` is up, and an outpost this small may serve again only once its vault answers"; time.Since(began) > riskLasts {
					return nil, errors.New(unready)
				}
			case s.RestartRisk != "" && time.Since(began) > riskLasts:
				return nil, fmt.Errorf("%s is sick (%s)", r.Name, s.RestartRisk)
			case s.RestartRisk != "":
				unready = fmt.Sprintf("%s is sick (%s)", r.Name, s.RestartRisk)
			case round > 0 && s.Applied < committed:
				unready = r.Name + " has not caught up"
			}
		}
		if round > 0 && unready == "" {
			return answers, nil
		}
		committed = 0
		for _, s := range answers {
			committed = max(committed, s.Replica.Commit)
		}
		if !rpc.Pause(waiting, levelWithin) {
			return nil, fmt.Errorf("%s (%w)", cmp.Or(unready, "a replica has not caught up"), waiting.Err())
		}
	}
}

// leastToSpare is the smallest outpost that has a majority without one of its replicas.
const leastToSpare = 3

func hasVaultAlarm(s *api.Status, home entry.Outpost) bool {
	return int(home) < len(s.Outposts) &&
		slices.ContainsFunc(s.Outposts[home].Alarms, func(a *api.OutpostStatus_Alarm) bool { return a.Kind == string(status.AlarmVault) })
}

// riskLasts is how long a risk has to pass, as one does while a replica that has just started connects to its peers.
const riskLasts = 10 * time.Second

// levelWithin is how far a replica may trail. Payments wait that long for it, if another is restarted.
const levelWithin = 250 * time.Millisecond

// cycle restarts one replica and waits for it, both within --timeout.
func (c Restart) cycle(ctx context.Context, l *lab.Lab, r lab.Replica, before *api.ReplicaStatus) error {
	ctx, cancel := c.limit(ctx)
	defer cancel()
	if err := c.restart(ctx, l, r); err != nil {
		return fmt.Errorf("restart %s: %w", r.Name, cmp.Or(ctx.Err(), err))
	}
	return awaitReturn(ctx, r, before, func(r lab.Replica) *api.Status { return probe.Status(ctx, l, r) })
}

func (c Restart) restart(ctx context.Context, l *lab.Lab, r lab.Replica) error {
	if c.With == "" {
		if _, err := l.Fault(ctx, "stop", r.Name, ""); err != nil {
			return err
		}
		_, err := l.Fault(ctx, "restart", r.Name, "")
		return err
	}
	host, _, _ := net.SplitHostPort(r.API)
	cmd := exec.CommandContext(ctx, "sh", "-c", c.With)
	cmd.Env = append(os.Environ(), "MERIDIAN_HOST="+host, "MERIDIAN_OUTPOST="+l.Network.Name(r.Home), "MERIDIAN_NUMBER="+strconv.Itoa(r.Slot.Number()))
	cmd.Stdout, cmd.Stderr = c.Output, c.Output
	cmd.WaitDelay = time.Second // the shell's children may outlive it, and keep its output open
	if err := cmd.Run(); !errors.Is(err, exec.ErrWaitDelay) {
		return err
	}
	return nil
}

// awaitReturn waits for a new process that votes, and that has applied more than the old one had committed.
// In a container every process has the same pid, and the previous release gives no run id.
func awaitReturn(ctx context.Context, r lab.Replica, before *api.ReplicaStatus, ask func(lab.Replica) *api.Status) error {
	for {
		s := ask(r)
		if now := s.GetReplica(); probe.Votes(s) && (now.RunId != before.RunId || now.Pid != before.Pid) && now.Applied > before.Commit {
			return nil
		}
		if !rpc.Pause(ctx, probe.Poll) {
			return fmt.Errorf("%s has not come back as a new process that votes, so no other was restarted after it; see `meridian status`: %w", r.Name, ctx.Err())
		}
	}
}
