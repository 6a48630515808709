// Package keys changes an outpost's keys, renews certificates, and gives an outpost an admin folder of its own.
//
// Nothing here needs another outpost, so it all works in a blackout. Whatever is cut off can be run again.
package keys

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
)

// Report says which keys an outpost uses, and which neighbours have yet to confirm that its earlier ones have ended.
type Report struct {
	Generation   uint32   `json:"generation"`
	OldestTokens uint32   `json:"oldest_tokens"`
	WaitingFor   []string `json:"waiting_for"`
}

// Rotated is the outcome of a rotation.
type Rotated struct {
	Outpost string `json:"outpost"`
	Report
	// Missed lists the replicas that were not reached.
	Missed   []string `json:"missed"`
	Replayed bool     `json:"replayed"`
	ClientCA
}

// ClientCA is what an outpost's clients must trust after a change of its keys.
type ClientCA struct {
	File string `json:"client_ca"`
	// NoRoot says that the admin folder can't give the outpost a root of its own. Only Meridian's clients then refuse an ended certificate.
	NoRoot bool `json:"no_root,omitempty"`
}

// ClientCAOf describes the admin folder's file.
func ClientCAOf(a *folder.Admin, home entry.Outpost) ClientCA {
	return ClientCA{a.ClientCAPath(home), !a.HasRoot(home)}
}

// Rotate is an order to give an outpost new keys.
type Rotate struct {
	// Now ends the old keys and every token at once.
	Now bool
	// Key makes a repeat harmless: with the key of the last rotation, Run only finishes that one.
	Key string
}

// Run sends the new keys to each of the outpost's replicas.
func (c Rotate) Run(ctx context.Context, o *admin.Outpost) (*Rotated, error) {
	l, home := o.Lab, o.Home
	last, err := l.Admin.LastRotation(home)
	if err != nil {
		return nil, err
	}
	result := &Rotated{Outpost: l.Network.Name(home), Replayed: c.Key != "" && c.Key == last.Key}
	if result.Replayed && c.Now != (last.Oldest == last.Generation) {
		return nil, &client.Error{Outcome: api.OutcomeInvalid, Reason: api.ReasonKeyReused, Message: "the last rotation had this key, and differed in --now; use another key"}
	}
	var holders []keyHolder
	if holders, result.Missed, err = c.reach(ctx, l, home); err != nil {
		return nil, err
	}
	next := last
	if !result.Replayed {
		next = c.after(last, holders)
	}
	if err := rotate(ctx, l, home, next, holders); err != nil {
		return nil, err
	}
	result.Report = Report{uint32(next.Generation), uint32(next.Oldest), []string{}}
	for _, h := range holders {
		if h.keys.Generation == result.Generation {
			result.WaitingFor = append([]string{}, h.keys.WaitingFor...)
		}
	}
	result.ClientCA = ClientCAOf(l.Admin, home)
	return result, nil
}

// after chooses a generation that no replica has ever been offered.
func (c Rotate) after(last folder.Rotated, holders []keyHolder) folder.Rotated {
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
func (c Rotate) reach(ctx context.Context, l *lab.Lab, home entry.Outpost) (holders []keyHolder, missed []string, err error) {
	replicas, missed := l.ReplicasAt(home), []string{}
	for _, r := range replicas {
		switch status := admin.Status(ctx, l, r); {
		case status != nil && status.Keys == nil:
			return nil, nil, fmt.Errorf("%s runs a release that can't change keys; upgrade every replica of %s first", r.Name, l.Network.Name(home))
		case status != nil:
			if err := admin.RequireListed(l, home, status); err != nil {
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
		err = operator.Unsettledf("no key has changed, since a majority of the replicas must answer, and there was no answer from %s", names)
	case len(missed) > 0 && !c.Now:
		err = operator.Unsettledf("no key has changed, since there was no answer from %s; start or replace what is down, or shut it out with --now", names)
	}
	return holders, missed, errors.Join(err, ctx.Err())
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
		return operator.Unsettledf("the old keys may still be in use; run this again: %w", errors.Join(failed...))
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
