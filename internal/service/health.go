package service

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/service/rpc"
)

// Health checks need no token, so they are kept small and their watches few.
const (
	maxHealthRequest = 1 << 10
	maxHealthWatches = 256
	healthWatchEvery = 250 * time.Millisecond
)

// notReady says why this replica can't answer calls, or is "" if it can.
func (s *service) notReady() string {
	if stuck := s.node.Blocked(); stuck != "" {
		return "this replica's " + stuck + " loop is stuck"
	}
	status := s.node.Standing()
	if role := string(status.Role); !status.HasMajority || role != "leader" && role != "follower" {
		return "this replica is not part of a majority; its role is " + role
	}
	if status.Leader >= 0 && s.unreached[status.Leader].Load() {
		return "this replica can't connect to the leader's API, and so can't pass payments on"
	}
	return ""
}

// ready tells a load balancer whether this replica can answer calls.
func (s *service) ready(w http.ResponseWriter, _ *http.Request) {
	if why := s.notReady(); why != "" {
		http.Error(w, "not ready: "+why, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// healthService is gRPC's standard health service. It says what /readyz does.
type healthService struct {
	s       *service
	watches atomic.Int64
}

func (s *service) healthHandler() (path string, _ http.Handler) {
	path, health := grpchealth.NewHandler(&healthService{s: s}, connect.WithReadMaxBytes(maxHealthRequest), connect.WithCompression("gzip", nil, nil))
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == path+"Watch" {
			liftWriteDeadline(w)
		}
		health.ServeHTTP(w, r)
	})
}

func (h *healthService) Check(_ context.Context, in *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if in.Service != "" && in.Service != apiconnect.LedgerName {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the only service is %s", apiconnect.LedgerName))
	}
	if h.s.stopped() || h.s.notReady() != "" {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

func (h *healthService) Watch(ctx context.Context, _ *grpchealth.CheckRequest, mayHaveChanged func()) (stop func(), _ error) {
	if h.watches.Add(1) > maxHealthWatches {
		h.watches.Add(-1)
		return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("too many are watching; call Check"))
	}
	ctx, stop = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer h.watches.Add(-1)
		for rpc.Pause(ctx, healthWatchEvery) {
			mayHaveChanged()
		}
	}()
	return stop, nil
}
