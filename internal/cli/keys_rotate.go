package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/probe"
)

type rotateCommand struct {
	Outpost string `arg:"" help:"Such as mars."`
	Now     bool   `help:"End the old keys and every token at once, as after a theft."`
	Key     string `type:"text" placeholder:"K" help:"Makes a repeat harmless: with the key of the last rotation, this only finishes that one."`
	timeoutFlag
}

func (*rotateCommand) Help() string {
	return `Sends new keys to each of the outpost's replicas, with no restart. It needs no other outpost, so it works in a blackout. Each link drops its old key once the far end has heard, and 'meridian status' shows who has not. Tokens that the outpost has issued keep working until they expire.

With --now every token ends, and the outpost refuses what is on its way to it, which is then sent again. A majority of its replicas is enough, and the others are shut out until they are given their new files by hand. The admin folder's ca.crt then lists the old certificates as ended, so give it to every client.

Examples:

	meridian keys rotate mars
	meridian keys rotate mars --now --dir mars-admin`
}

type rotateResult struct {
	Outpost string `json:"outpost"`
	keysReport
	// Missed lists the replicas that were not reached.
	Missed   []string `json:"missed"`
	Replayed bool     `json:"replayed"`
}

func (c *rotateCommand) Run(ctx context.Context, env *Env) error {
	l, home, err := env.adminFor(c.Outpost)
	if err != nil {
		return err
	}
	unlock, err := lockAdmin(ctx, l)
	if err != nil {
		return err
	}
	defer unlock()
	l = l.Reread() // another command may have had the lock
	last, err := l.Admin.LastRotation(home)
	if err != nil {
		return err
	}
	result := rotateResult{Outpost: c.Outpost, Replayed: c.Key != "" && c.Key == last.Key}
	if result.Replayed && c.Now != (last.Oldest == last.Generation) {
		return &client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonKeyReused, Message: "the last rotation had this key, and differed in --now; use another key"}
	}
	var holders []keyHolder
	if holders, result.Missed, err = c.reach(ctx, l, home); err != nil {
		return err
	}
	next := last
	if !result.Replayed {
		next = c.after(last, holders)
	}
	if err := rotate(ctx, l, home, next, holders); err != nil {
		return err
	}
	result.keysReport = keysReport{uint32(next.Generation), uint32(next.Oldest), []string{}}
	for _, h := range holders {
		if h.keys.Generation == result.Generation {
			result.WaitingFor = append([]string{}, h.keys.WaitingFor...)
		}
	}
	return env.Print(result, result.write)
}

// lockAdmin waits for any other command that is changing the admin folder.
func lockAdmin(ctx context.Context, l *lab.Lab) (unlock func(), err error) {
	for start := time.Now(); ; {
		unlock, err = folder.Lock(l.Admin.Dir)
		if _, busy := errors.AsType[*folder.BusyError](err); !busy || time.Since(start) > time.Minute || !rpc.Pause(ctx, probe.Poll) {
			return unlock, err
		}
	}
}

// after chooses a generation that no replica has ever been offered.
func (c *rotateCommand) after(last folder.Rotated, holders []keyHolder) folder.Rotated {
	next := folder.Rotated{Generation: max(last.Generation, last.Offered), Oldest: last.Oldest, Key: c.Key}
	for _, h := range holders {
		next.Generation = max(next.Generation, keyring.Generation(max(h.keys.Held, h.keys.Generation)))
		next.Oldest = max(next.Oldest, keyring.Generation(h.keys.OldestTokens))
	}
	if next.Generation++; c.Now {
		next.Oldest = next.Generation
	}
	return next
}

// keyHolder is a replica that can be given keys: through its API, or else through its folder on this machine.
type keyHolder struct {
	lab.Replica
	keys  *api.Keys
	local *folder.Replica
}

// reach fails unless enough replicas can be given keys.
func (c *rotateCommand) reach(ctx context.Context, l *lab.Lab, home entry.Outpost) (holders []keyHolder, missed []string, err error) {
	replicas, missed := l.ReplicasAt(home), []string{}
	for _, r := range replicas {
		switch status := askForKeys(ctx, l, r); {
		case status != nil && status.Keys == nil:
			return nil, nil, fmt.Errorf("%s runs a release that can't change keys; upgrade every replica of %s first", r.Name, c.Outpost)
		case status != nil:
			if err := requireListed(l, home, status); err != nil {
				return nil, nil, err
			}
			holders = append(holders, keyHolder{Replica: r, keys: status.Keys})
		case r.Here():
			local, err := folder.Load(r.Dir)
			if err != nil {
				return nil, nil, err
			}
			v := local.Keys.View()
			holders = append(holders, keyHolder{r, &api.Keys{Generation: uint32(v.InUse), Held: uint32(v.Held), OldestTokens: uint32(v.Oldest)}, local})
		default:
			missed = append(missed, r.Name)
		}
	}
	switch names := strings.Join(missed, ", "); {
	case len(holders) <= len(replicas)/2:
		err = &exitError{exitUnsettled, fmt.Errorf("no key has changed, since a majority of the replicas must answer, and there was no answer from %s", names)}
	case len(missed) > 0 && !c.Now:
		err = &exitError{exitUnsettled, fmt.Errorf("no key has changed, since there was no answer from %s; start or replace what is down, or shut it out with --now", names)}
	}
	return holders, missed, errors.Join(err, ctx.Err())
}

// requireListed fails if a replica shows that the network file has other replicas than the outpost. One that the file
// lacks would be passed over, and one that was removed would get new keys. A replica with no majority may be behind the file.
func requireListed(l *lab.Lab, home entry.Outpost, status *api.Status) error {
	o := &l.Network.Outposts[home]
	members, _ := membersIn(status)
	if odd := members ^ o.Listed(); odd != 0 && (status.HasMajority || members.End() > len(o.Replicas)) {
		return errOtherMembers(l, home, odd)
	}
	return nil
}

// askForKeys is probe.Status for an admin folder that may have missed the outpost's first rotation.
func askForKeys(ctx context.Context, l *lab.Lab, r lab.Replica) *api.Status {
	asking, cancel := context.WithTimeout(ctx, probe.ElectionPatience)
	defer cancel()
	status, err := l.Status(asking, r)
	if client.Reason(err) == api.ReasonTokenRevoked {
		l.Admin.SignWithAdminKeys()
		status, _ = l.Status(asking, r) // nil stands for any failure
	}
	return status
}

// rotate has every replica accept the new keys before any uses them.
func rotate(ctx context.Context, l *lab.Lab, home entry.Outpost, next folder.Rotated, holders []keyHolder) error {
	rotation, err := l.Admin.Rotation(home, next)
	if err != nil {
		return err
	}
	if err := errors.Join(deliverKeys(ctx, l, rotation, holders)...); err != nil {
		return fmt.Errorf("the old keys stay in use; run this again once every replica can take new ones: %w", err)
	}
	if err := rotation.Commit(); err != nil {
		return err
	}
	// Any one replica tells the others, but only a majority is sure to have one that stays.
	failed := slices.DeleteFunc(deliverKeys(ctx, l, rotation, holders), func(err error) bool { return err == nil })
	if len(holders)-len(failed) <= len(l.ReplicasAt(home))/2 {
		return &exitError{exitUnsettled, fmt.Errorf("the old keys may still be in use; run this again: %w", errors.Join(failed...))}
	}
	for _, r := range l.ReplicasAt(home) {
		dir := folder.ReplicaDir(l.Dir(), l.Network, home, r.Slot)
		switch _, missing := os.Stat(filepath.Join(dir, folder.CertFile)); {
		case missing != nil:
		case folder.Holder(dir) == 0: // what `init` or `certs renew` left here may yet be copied to its machine
			err = errors.Join(err, l.Admin.WriteKeys(dir, home, r.Slot))
		default:
			err = errors.Join(err, l.Admin.ShareCA(dir))
		}
	}
	return err
}

func deliverKeys(ctx context.Context, l *lab.Lab, rotation *folder.Rotation, holders []keyHolder) []error {
	errs := make([]error, len(holders))
	var sending sync.WaitGroup
	for i := range holders {
		sending.Go(func() {
			if err := holders[i].take(ctx, l, rotation); err != nil {
				errs[i] = fmt.Errorf("%s: %w", holders[i].Name, err)
			}
		})
	}
	sending.Wait()
	return errs
}

func (h *keyHolder) take(ctx context.Context, l *lab.Lab, rotation *folder.Rotation) error {
	delivery, err := rotation.For(h.Slot)
	if err != nil {
		return err
	}
	if h.local != nil {
		return h.local.Install(delivery)
	}
	c, err := l.Pinned(h.Replica)
	if err != nil {
		return err
	}
	defer c.Close()
	keys, err := c.RotateKeys(ctx, &api.RotateKeysRequest{Delivery: delivery})
	if err == nil {
		h.keys = keys
	}
	return err
}

func (r rotateResult) write(w io.Writer) {
	fmt.Fprintf(w, "%s uses generation %d of its keys.\n", r.Outpost, r.Generation)
	if r.OldestTokens == r.Generation {
		fmt.Fprintln(w, "Its earlier keys and tokens have ended. The admin folder has a new token; issue new ones to everyone else.")
		fmt.Fprintln(w, "Give the admin folder's ca.crt to every client and every other folder. Until then they trust the old certificates.")
	} else {
		fmt.Fprintln(w, "The tokens that it has issued keep working until they expire.")
	}
	if len(r.WaitingFor) > 0 {
		fmt.Fprintf(w, "Its old link keys end at %s when the news gets there. `meridian status` shows who has yet to confirm that.\n", strings.Join(r.WaitingFor, ", "))
	}
	for _, name := range r.Missed {
		fmt.Fprintf(w, "%s did not answer, and is shut out. Replace it, or run `meridian certs renew` and copy its new files to its machine.\n", name)
	}
}
