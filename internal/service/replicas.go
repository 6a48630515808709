package service

import (
	"context"
	"errors"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service/rpc"
)

func (s *controls) SetReplicas(ctx context.Context, in *api.SetReplicasRequest) (*api.Done, error) {
	if err := s.confirmToken(ctx); err != nil || len(in.Replicas) == 0 {
		return &api.Done{}, err
	}
	var replicas []network.Replica
	for _, r := range in.Replicas {
		replicas = append(replicas, network.Replica{API: r.Api, Raft: r.Raft, Link: r.Link, Building: r.Building, Removed: r.Removed})
	}
	err := s.folder.SetReplicas(replicas, callerOf(ctx).Direct)
	if err == nil && s.reread != nil { // or else it could still admit a replica that the caller takes for removed
		err = s.reread(ctx)
	}
	s.audit(callerOf(ctx), apiconnect.LedgerSetReplicasProcedure, in, "error", err)
	if err != nil {
		return nil, rpc.Problemf(api.ReasonRejected, "%v", err)
	}
	return &api.Done{}, nil
}

// RotateKeys needs no majority to check the caller's token, since only the admin key can sign a delivery.
func (s *controls) RotateKeys(ctx context.Context, in *api.RotateKeysRequest) (*api.Keys, error) {
	if len(in.Delivery) == 0 {
		return s.node.Status().Keys, nil
	}
	err := s.folder.Install(in.Delivery)
	keys := s.node.Status().Keys
	s.audit(callerOf(ctx), apiconnect.LedgerRotateKeysProcedure, keys, "error", err) // the request holds secrets
	switch {
	case errors.Is(err, folder.ErrKeysRefused):
		return nil, rpc.Problemf(api.ReasonRejected, "%v", err)
	case err != nil:
		return nil, rpc.Problemf(api.ReasonRejected, "the replica can't write the keys into its folder: %v", err)
	}
	return keys, nil
}
