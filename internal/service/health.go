package service

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/internal/service/admission"
	"meridian.example/meridian/internal/service/rpc"
)

// health answers load balancers, which show no token.
type health struct {
	*local
	peers  *peers
	shares *admission.Shares
}

// Health checks need no token, so they are kept small.
const (
	maxHealthRequest = 1 << 10
	healthWatchEvery = 250 * time.Millisecond
)

// notReady says why this replica can't answer calls, or is "" if it can.
func (s *health) notReady() string {
	why := s.outOfMajority()
	if err := cmp.Or(s.node.CheckDisks(), s.node.CheckServes()); why == "" && err != nil {
		return err.Error()
	}
	return why
}

// InMajorityHeader is on a refusal of /readyz if the replica is part of a majority, and only its vault or its ledger keeps it from serving.
const InMajorityHeader = "Meridian-In-Majority"

// outOfMajority says why this replica doesn't work as part of a majority, or is "" if it does.
func (s *health) outOfMajority() string {
	if stuck := s.node.Blocked(); stuck != "" {
		return "this replica's " + stuck + " loop is stuck"
	}
	status := s.node.Standing()
	if status.Removed {
		return "this replica has been removed from its outpost"
	}
	if role := string(status.Role); !status.HasMajority || role != "leader" && role != "follower" {
		return "this replica is not part of a majority; its role is " + role
	}
	if status.Leader >= 0 && s.peers.unreached[status.Leader].Load() {
		return "this replica can't connect to the leader's API, and so can't pass payments on"
	}
	return ""
}

func alive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }

// ready tells a load balancer whether this replica can answer calls.
func (s *health) ready(w http.ResponseWriter, _ *http.Request) {
	if why := s.notReady(); why != "" {
		if s.outOfMajority() == "" {
			w.Header().Set(InMajorityHeader, "true")
		}
		http.Error(w, "not ready: "+why, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// healthService is gRPC's standard health service. It says what /readyz does.
type healthService struct{ s *health }

func (s *health) healthHandler() (path string, _ http.Handler) {
	return grpchealth.NewHandler(&healthService{s}, connect.WithReadMaxBytes(maxHealthRequest), connect.WithCompression("gzip", nil, nil))
}

var errTooManyWatches = rpc.Problemf(api.ReasonOverloaded, "too many are watching; call Check")

func (s *health) watching(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ctx, room := s.shares.EnterWatch(w, r); room {
			next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, watchKey{}, true)))
		} else {
			refuse(w, r, errTooManyWatches)
		}
	})
}

// watchKey marks the context of a watch, for which grpchealth calls Check too.
type watchKey struct{}

// statusServiceUnknown is the protocol's SERVICE_UNKNOWN, which grpchealth doesn't name. Only a watch gets it, and stays open.
const statusServiceUnknown grpchealth.Status = 3

func (h *healthService) Check(ctx context.Context, in *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if in.Service != "" && in.Service != apiconnect.LedgerName {
		if ctx.Value(watchKey{}) != nil {
			return &grpchealth.CheckResponse{Status: statusServiceUnknown}, nil
		}
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the only service is %s", apiconnect.LedgerName))
	}
	if h.s.stopped() || h.s.notReady() != "" {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

func (h *healthService) Watch(ctx context.Context, _ *grpchealth.CheckRequest, mayHaveChanged func()) (stop func(), _ error) {
	ctx, stop = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for rpc.Pause(ctx, healthWatchEvery) {
			mayHaveChanged()
		}
	}()
	return stop, nil
}
