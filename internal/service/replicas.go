package service

import (
	"context"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/service/rpc"
)

func (s *controls) SetReplicas(ctx context.Context, in *api.SetReplicasRequest) (*api.Done, error) {
	if err := s.confirmToken(ctx); err != nil || len(in.Replicas) == 0 {
		return &api.Done{}, err
	}
	var replicas []network.Replica
	for _, r := range in.Replicas {
		replicas = append(replicas, network.Replica{API: r.Api, Raft: r.Raft, Link: r.Link, Removed: r.Removed})
	}
	err := s.folder.SetReplicas(replicas)
	s.audit(callerOf(ctx), apiconnect.LedgerSetReplicasProcedure, in, "error", err)
	if err != nil {
		return nil, rpc.Problemf(api.ReasonRejected, "%v", err)
	}
	return &api.Done{}, nil
}
