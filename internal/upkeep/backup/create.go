// Package backup makes and checks an outpost's backups and its vault, and starts an outpost again from them.
//
// It runs on a replica's machine, with the rights of that replica's folder. A restore changes nothing until it has read every copy and the operator has agreed.
package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
	"meridian.example/meridian/internal/upkeep/probe"
)

// Created describes a backup that has been made.
type Created struct {
	Backup  string    `json:"backup"`
	Outpost string    `json:"outpost"`
	MadeAt  time.Time `json:"made_at"`
	Index   uint64    `json:"index"`
	Replica string    `json:"replica"`
	Written int64     `json:"written_bytes"`
	// NoMajority says that the outpost could not say what it had committed, so the backup has what the disk had.
	NoMajority bool `json:"no_majority"`
	// SameDisk says that the backup would be lost with the replica's data.
	SameDisk bool `json:"same_disk"`
}

// catchUpWait is how long a backup waits for its replica to have all that is committed. It outlasts an election.
const catchUpWait = 5 * time.Second

// Create backs a replica's outpost up into a new folder or an earlier backup, which must be on the file system at mount if that is given.
func Create(ctx context.Context, r *folder.Replica, to, mount string) (*Created, error) {
	if err := r.CheckIntended(to, mount); err != nil {
		return nil, err
	}
	serving, err := probe.Serving(ctx, r)
	if err != nil {
		return nil, err
	}
	var b folder.Created
	if serving == "" {
		b, err = r.Salvage(ctx, to, func() error { return checkRestoreEnded(ctx, r, filepath.Dir(filepath.Clean(to))) })
	} else if b, err = backUp(ctx, r, to); errors.Is(err, folder.ErrBehind) {
		err = fmt.Errorf("%w; back up another replica, such as the leader", err)
	}
	if err != nil {
		return nil, err
	}
	return &Created{to, b.Outpost, b.Made, b.Index, r.Name(), b.Bytes, serving == "", b.SameDisk}, nil
}

func backUp(ctx context.Context, r *folder.Replica, to string) (folder.Created, error) {
	// An idle outpost writes its log once a mission second.
	return r.BackUp(ctx, to, catchUpWait+r.Network.Wall(time.Second), func() (uint64, error) { return committedAt(ctx, r) })
}

// committedAt learns what is committed from a linearizable read at the replica's address.
func committedAt(ctx context.Context, r *folder.Replica) (index uint64, err error) {
	config, err := probe.DirectConfig(r, token.Auditor)
	if err != nil {
		return 0, err
	}
	self := rpc.NewPeer(rpc.EndpointAt(r.Self().API), config.TLS)
	defer self.Close()
	deadline := time.Now().Add(catchUpWait)
	ask := func(procedure string, request, response proto.Message) *rpc.Problem {
		// A replica that is short of space has the leader answer its reads, unless they are marked as forwarded.
		_, problem := self.Do(ctx, &rpc.Call{Procedure: procedure, Token: config.Token, Forwarded: true, Request: request, Response: response, Deadline: deadline})
		return problem
	}
	for {
		var status api.Status
		problem := ask(apiconnect.LedgerGetHashProcedure, &api.GetHashRequest{}, &api.GetHashResponse{})
		if problem == nil {
			problem = ask(apiconnect.LedgerGetStatusProcedure, &api.GetStatusRequest{}, &status)
		}
		switch {
		case problem == nil:
			return status.Replica.Applied, nil
		case problem.Reason == api.ReasonHalted:
			return 0, errIncomplete
		case !rpc.Pause(ctx, probe.Poll):
			return 0, ctx.Err()
		case time.Now().After(deadline):
			return 0, fmt.Errorf("%w: it answers no read (%s)", folder.ErrBehind, problem.Error())
		}
	}
}

var errIncomplete = errors.New("its outpost is being restored or has halted, so its data may lack payments that were acknowledged; " +
	"keep the backups that you have, and make the next when `meridian status` shows no such alarm")

// checkRestoreEnded fails if the replica stopped in the middle of a restore. It works in a copy under room.
func checkRestoreEnded(ctx context.Context, r *folder.Replica, room string) error {
	return replica.Inspect(ctx, r, r.DataDir, room, func(l *ledger.Ledger) error {
		if s := l.Summary(); s.Recovering || s.CatchingUp {
			return errIncomplete
		}
		return nil
	})
}
