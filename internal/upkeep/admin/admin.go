// Package admin opens an admin folder for a change. One command at a time has the folder.
//
// Another admin folder may have changed an outpost's keys or its replicas, so this package also asks the outposts, and compares.
package admin

import (
	"context"
	"errors"
	"sync"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/operator"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Folder is an admin folder that one command has to itself.
type Folder struct {
	*lab.Lab
	// Unlock may be called more than once.
	Unlock func()
}

// lockPatience is how long another command gets to finish.
const lockPatience = time.Minute

// Lock waits for any other command that is changing an admin folder, and then reads the folder again.
func Lock(ctx context.Context, l *lab.Lab) (*Folder, error) {
	unlock, err := folder.Lock(l.Admin.Dir)
	for start := time.Now(); errors.As(err, new(*folder.BusyError)) && time.Since(start) <= lockPatience && rpc.Pause(ctx, probe.Poll); {
		unlock, err = folder.Lock(l.Admin.Dir)
	}
	if err != nil {
		return nil, err
	}
	if l, err = lab.Attach(l.Admin.Dir); err != nil {
		unlock()
		return nil, err
	}
	return &Folder{l, sync.OnceFunc(unlock)}, nil
}

// FindReplica gives the replica of a name that the operator has typed.
func FindReplica(ctx context.Context, l *lab.Lab, name string) (lab.Replica, error) {
	r, err := l.FindReplica(ctx, name)
	if err != nil {
		return r, operator.Usagef("%w", err)
	}
	return r, nil
}

// FindOutpost gives the outpost of a name that the operator has typed.
func FindOutpost(n *network.Network, name string) (entry.Outpost, error) {
	home, err := n.Outpost(name)
	if err != nil {
		return 0, operator.Usagef("%w", err)
	}
	return home, nil
}

// Life asks an outpost for the life that the admin folder's tokens must have.
func Life(ctx context.Context, outpost *client.Client) (entry.Incarnation, error) {
	page, err := outpost.ListTokens(ctx, &api.ListTokensRequest{})
	return entry.Incarnation(page.GetAdminLife()), err
}

// RenewIfEnded renews the admin folder's token once more if its outpost has had a restore that the
// folder didn't know of.
func RenewIfEnded(admin *folder.Admin, home entry.Outpost, life entry.Incarnation) error {
	held, err := admin.Tokens(home)
	if err != nil || !token.Outlived(held[len(held)-1].Life, life) {
		return err
	}
	return admin.RenewTokenFor(home, life)
}
