package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/service/rpc"
)

type restartCommand struct {
	Outpost string `arg:"" help:"Such as mars."`
	With    string `placeholder:"COMMAND" help:"A shell command that restarts one replica. It is given MERIDIAN_HOST, MERIDIAN_OUTPOST and MERIDIAN_NUMBER (from 1)."`
	Timeout span   `default:"10m" placeholder:"10m" help:"How long each replica gets to vote again, on your clock."`
}

func (*restartCommand) Help() string {
	return `Followers go first and the leader last. Each is restarted only while all the others vote, so the outpost never loses its majority. This is also how to upgrade: install the new program, then restart. A network that 'meridian up' runs needs no --with.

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
	result := struct {
		Restarted []string `json:"restarted"`
	}{}
	for todo := slices.Clone(all); len(todo) > 0; {
		answers := askVoters(ctx, all, len(all), func(r lab.Replica) *api.Status { return askReplica(ctx, l, r) })
		for _, r := range all {
			if answers[r.Slot] == nil {
				return fmt.Errorf("%s is not voting, so restarting another could cost %s its majority; %d were restarted", r.Name, c.Outpost, len(result.Restarted))
			}
		}
		i := max(0, slices.IndexFunc(todo, func(r lab.Replica) bool { return answers[r.Slot].Replica.Role != roleLeader }))
		r := todo[i]
		fmt.Fprintf(env.Stderr, "Restarting %s...\n", r.Name)
		if err := c.restart(ctx, env, l, r); err != nil {
			return fmt.Errorf("restart %s: %w", r.Name, err)
		}
		if err := c.awaitReturn(ctx, l, r, answers[r.Slot].Replica); err != nil {
			return err
		}
		todo, result.Restarted = slices.Delete(todo, i, i+1), append(result.Restarted, r.Name)
	}
	return env.Print(result, func(w io.Writer) { fmt.Fprintf(w, "Restarted %s.\n", strings.Join(result.Restarted, ", ")) })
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
	cmd.Env = append(os.Environ(), "MERIDIAN_HOST="+host, "MERIDIAN_OUTPOST="+c.Outpost, "MERIDIAN_NUMBER="+strconv.Itoa(r.Slot+1))
	cmd.Stdout, cmd.Stderr = env.Stderr, env.Stderr
	return cmd.Run()
}

// awaitReturn waits for a new process that votes, and that has applied more than the old one had
// committed. In a container every process has the same pid, so a replica that was seen to be down also
// counts as new.
func (c *restartCommand) awaitReturn(ctx context.Context, l *lab.Lab, r lab.Replica, before *api.ReplicaStatus) error {
	ctx, cancel := c.Timeout.limit(ctx)
	defer cancel()
	for restarted := false; ; {
		s := askReplica(ctx, l, r)
		restarted = restarted || !votes(s) || s.Replica.Pid != before.Pid
		if restarted && votes(s) && s.Replica.Applied > before.Commit {
			return nil
		}
		if !rpc.Pause(ctx, upkeepPoll) {
			return fmt.Errorf("%s has not come back as a new process that votes, so no other was restarted after it; see `meridian status`", r.Name)
		}
	}
}
