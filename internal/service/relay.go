package service

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/hosts"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/service/front"
	"meridian.example/meridian/internal/service/rpc"
)

// relayPing is how soon a relay notices that its replica has gone silent.
const relayPing = time.Second

// newRelay passes whole requests to another replica. It uses HTTP/2, which gRPC needs.
func (s *peers) newRelay(to rpc.Endpoint, config *tls.Config) http.Handler {
	target := &url.URL{Scheme: "https", Host: to.Address}
	transport := &http.Transport{
		TLSClientConfig: config, TLSHandshakeTimeout: relayPing, Protocols: new(http.Protocols), IdleConnTimeout: front.IdleTimeout / 2,
		DialContext: hosts.DialContext, DisableCompression: true, HTTP2: &http.HTTP2Config{SendPingTimeout: relayPing, PingTimeout: relayPing},
	}
	transport.Protocols.SetHTTP2(true)
	if !to.TLS {
		target.Scheme = "http"
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	return &httputil.ReverseProxy{
		Transport: transport, FlushInterval: -1, ErrorLog: slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(target)
			r.Out.Header.Set(rpc.HeaderForwarded, "1")
			r.Out.Header.Del("Origin") // this replica has answered for it already
			// The proxy keeps an offer to upgrade, which HTTP/2 refuses.
			r.Out.Header.Del("Connection")
			r.Out.Header.Del("Upgrade")
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			_ = errorWriter.Write(w, r, rpc.Problemf(api.ReasonNoMajority, "this replica is short of disk space, and can't reach the leader: %v", err).Wire())
		},
	}
}

// relayIfPaused has the leader answer a read while this replica's log is paused
// for lack of space, so that every address of the outpost keeps working.
func (s *writing) relayIfPaused(local http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if who := callerOf(r.Context()); s.node.LogPaused() && !who.forwarded {
			if leader := s.node.Leader(); leader >= 0 {
				s.relay(leader, w, r)
				return
			}
		}
		local.ServeHTTP(w, r)
	})
}

// forwardIfPaused does the same for the other calls, before their handlers can try to look something up.
// They are forwarded and not relayed, since the caller must hear whether one that failed may have taken effect.
func (s *writing) forwardIfPaused(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if who := callerOf(ctx); who.OnlyReads() || who.forwarded || !s.node.LogPaused() || s.node.Leader() == s.slot || isLocal(spec.Procedure) {
			return next(ctx, spec, stream)
		}
		method := spec.Schema.(protoreflect.MethodDescriptor)
		in, inErr := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
		out, outErr := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
		if err := errors.Join(inErr, outErr); err != nil {
			return err
		}
		request := in.New().Interface()
		if err := stream.Receive(request); err != nil {
			return err
		}
		response, err := writeAs(ctx, s, spec.Procedure, request,
			func() proto.Message { return out.New().Interface() },
			func() (proto.Message, error) { return nil, errNoLeader }) // it has been elected meanwhile, and takes the caller's retry
		if err != nil {
			return err
		}
		return stream.Send(response)
	}
}

// relay reads the whole request first. The transport would read it on a goroutine of its own, which can outlast the call and go on charging it.
func (s *writing) relay(leader network.Slot, w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		problem, ok := errors.AsType[*rpc.Problem](err)
		if !ok {
			problem = malformed("the request can't be read: %v", err)
		}
		callerOf(r.Context()).Reject(r.Context(), problem)
		_ = errorWriter.Write(w, r, problem.Wire()) // a caller that has gone needs no answer
		return
	}
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	s.peers.route(leader).relay.ServeHTTP(w, r)
}
