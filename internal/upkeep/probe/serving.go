package probe

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"meridian.example/meridian/internal/base/hosts"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
	"meridian.example/meridian/internal/service/rpc"
)

// Serving names a replica of r's outpost that is part of a majority. It returns "" only if
// it has asked them all and found none. A majority that runs gets the time for an election.
func Serving(ctx context.Context, r *folder.Replica) (string, error) {
	for start := time.Now(); ; rpc.Pause(ctx, Poll) {
		var unasked error
		running := 0
		for slot := range r.Outpost().Listed().All() {
			name := r.Network.ReplicaName(r.Home, slot)
			switch ready, err := askReady(ctx, r, slot); {
			case ctx.Err() != nil:
				return "", ctx.Err()
			case ready:
				return name, nil
			case err == nil:
				running++
			case !isSilence(err):
				running++
				unasked = fmt.Errorf("%s runs, and can't be asked whether it is serving: %w; mend that or stop it, and try again", name, err)
			}
		}
		if running <= r.Outpost().Listed().Count()/2 || time.Since(start) > ElectionPatience {
			return "", unasked
		}
	}
}

func askReady(ctx context.Context, r *folder.Replica, slot network.Slot) (bool, error) {
	if err := hosts.Await(ctx, r.Peers()[slot].API); err != nil { // a slow name server must not pass for a silent replica
		return false, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, network.Origin(r.Peers()[slot].API)+"/readyz", nil)
	if err != nil {
		return false, err
	}
	web := http.Client{Timeout: Timeout, Transport: &http.Transport{DialContext: hosts.DialContext, TLSClientConfig: r.TLS.PeerClient(slot), DisableKeepAlives: true}}
	response, err := web.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusServiceUnavailable {
		return false, fmt.Errorf("it answers %s", response.Status)
	}
	return response.StatusCode == http.StatusOK || response.Header.Get(service.InMajorityHeader) != "", nil
}

// isSilence reports whether a request failed as it does when a process or its machine is down.
func isSilence(err error) bool {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
		return true
	}
	timeout, ok := errors.AsType[net.Error](err)
	return ok && timeout.Timeout() || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
}
