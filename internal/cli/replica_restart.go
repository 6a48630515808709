package cli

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
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/probe"
)

type restartCommand struct {
	Outpost string `arg:"" help:"Such as mars."`
	With    string `placeholder:"COMMAND" help:"A shell command that restarts one replica. It is given MERIDIAN_HOST, MERIDIAN_OUTPOST and MERIDIAN_NUMBER (from 1)."`
	Timeout span   `default:"10m" placeholder:"10m" help:"How long each replica gets to restart and vote again, on your clock."`
}

func (*restartCommand) Help() string {
	return `Followers go first and the leader last. Each is restarted only while all of them vote, have disk space and keep up, so payments go on. This is also how to upgrade: install the new program, then restart. A network that 'meridian up' runs needs no --with.

Example:

	meridian replica restart mars --with 'ssh "$MERIDIAN_HOST" sudo systemctl restart meridian'`
}

func (c *restartCommand) Run(ctx context.Context, env *Env) error {
	l, err := env.adminLab()
	if err != nil {
		return err
	}
	home, err := l.Network.Outpost(c.Outpost)
	if err != nil {
		return usagef("%w", err)
	}
	if c.With == "" && !l.Supervised() {
		return usagef("say how to restart one replica, with --with")
	}
	all := l.ReplicasAt(home)
	for _, r := range all {
		if s := probe.Status(ctx, l, r); probe.Votes(s) {
			if err := requireListed(l, home, s); err != nil {
				return err
			}
		}
	}
	result := struct {
		Restarted []string `json:"restarted"`
	}{}
	for todo := slices.Clone(all); len(todo) > 0; {
		answers, err := c.awaitSpare(ctx, all, func(r lab.Replica) *api.Status { return probe.Status(ctx, l, r) })
		if err != nil {
			return fmt.Errorf("%w, so restarting another could stop the payments of %s; %d were restarted", err, c.Outpost, len(result.Restarted))
		}
		i := max(0, slices.IndexFunc(todo, func(r lab.Replica) bool { return answers[r.Slot].Replica.Role != roleLeader }))
		r := todo[i]
		fmt.Fprintf(env.Stderr, "Restarting %s...\n", r.Name)
		if err := c.cycle(ctx, env, l, r, answers[r.Slot].Replica); err != nil {
			return err
		}
		todo, result.Restarted = slices.Delete(todo, i, i+1), append(result.Restarted, r.Name)
	}
	return env.Print(result, func(w io.Writer) { fmt.Fprintf(w, "Restarted %s.\n", strings.Join(result.Restarted, ", ")) })
}

// awaitSpare returns the replicas' statuses, by slot, once the outpost can do without any one of them: each votes,
// has room, runs no risk, and has applied what was committed a moment before. One that is behind gets --timeout to catch up.
func (c *restartCommand) awaitSpare(ctx context.Context, all []lab.Replica, ask func(lab.Replica) *api.Status) (map[network.Slot]*api.Status, error) {
	waiting, cancel := c.Timeout.limit(ctx)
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

// riskLasts is how long a risk has to pass, as one does while a replica that has just started connects to its peers.
const riskLasts = 10 * time.Second

// levelWithin is how far a replica may trail. Payments wait that long for it, if another is restarted.
const levelWithin = 250 * time.Millisecond

// cycle restarts one replica and waits for it, both within --timeout.
func (c *restartCommand) cycle(ctx context.Context, env *Env, l *lab.Lab, r lab.Replica, before *api.ReplicaStatus) error {
	ctx, cancel := c.Timeout.limit(ctx)
	defer cancel()
	if err := c.restart(ctx, env, l, r); err != nil {
		return fmt.Errorf("restart %s: %w", r.Name, cmp.Or(ctx.Err(), err))
	}
	return awaitReturn(ctx, l, r, before)
}

func (c *restartCommand) restart(ctx context.Context, env *Env, l *lab.Lab, r lab.Replica) error {
	if c.With == "" {
		if _, err := l.Fault(ctx, "stop", r.Name, ""); err != nil {
			return err
		}
		_, err := l.Fault(ctx, "restart", r.Name, "")
		return err
	}
	host, _, _ := net.SplitHostPort(r.API)
	cmd := exec.CommandContext(ctx, "sh", "-c", c.With)
	cmd.Env = append(os.Environ(), "MERIDIAN_HOST="+host, "MERIDIAN_OUTPOST="+c.Outpost, "MERIDIAN_NUMBER="+strconv.Itoa(r.Slot.Number()))
	cmd.Stdout, cmd.Stderr = env.Stderr, env.Stderr
	cmd.WaitDelay = time.Second // the shell's children may outlive it, and keep its output open
	if err := cmd.Run(); !errors.Is(err, exec.ErrWaitDelay) {
		return err
	}
	return nil
}

// awaitReturn waits for a new process that votes, and that has applied more than the old one had
// committed. In a container every process has the same pid, so a replica that was seen to be down also
// counts as new.
func awaitReturn(ctx context.Context, l *lab.Lab, r lab.Replica, before *api.ReplicaStatus) error {
	for restarted := false; ; {
		s := probe.Status(ctx, l, r)
		restarted = restarted || !probe.Votes(s) || s.Replica.Pid != before.Pid
		if restarted && probe.Votes(s) && s.Replica.Applied > before.Commit {
			return nil
		}
		if !rpc.Pause(ctx, probe.Poll) {
			return fmt.Errorf("%s has not come back as a new process that votes, so no other was restarted after it; see `meridian status`: %w", r.Name, ctx.Err())
		}
	}
}
