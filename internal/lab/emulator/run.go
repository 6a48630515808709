package emulator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/hosts"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/link/udp"
	"meridian.example/meridian/internal/replica/folder"
)

// resolveEvery is how soon a replica that has moved gets its datagrams again.
const resolveEvery = 5 * time.Second

// watchFileEvery is how soon a change to the network file is noticed.
const watchFileEvery = 100 * time.Millisecond

type emulator struct {
	seed      uint64
	network   atomic.Pointer[network.Network]
	folder    *folder.Emulator
	log       *slog.Logger
	relays    []*relay
	receivers receivers

	changing sync.Mutex // orders changes and their saving, and guards actual and relays
	actual   actualContacts
}

// Run emulates every link of a network until ctx ends. It then saves what is
// in flight in its folder, and the next Run carries on with it.
func Run(ctx context.Context, f *folder.Emulator, seed uint64, log *slog.Logger) error {
	e := &emulator{seed: seed, folder: f, log: log, receivers: receivers{log, map[entry.Outpost]*udp.Receiver{}}}
	e.network.Store(f.Network)
	defer e.closeSockets()
	control, err := e.open(seed)
	if err != nil {
		return err
	}
	log.Info("emulating", "links", len(e.relays), "speed", f.Network.Speed, "seed", seed, "control", f.Network.Emulator.Control)

	server := &http.Server{Handler: e.handler(), ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error {
		if err := server.Serve(control); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	start := func(r *relay) {
		workers.Go(func() error { r.socket.Serve(r.launch); return nil })
		workers.Go(func() error { r.deliver(ctx); return nil })
	}
	for _, r := range e.relays {
		start(r)
	}
	e.followReplicas(ctx, start)
	server.Close()
	e.closeSockets()
	err = workers.Wait()
	for _, r := range e.relays {
		err = errors.Join(err, r.saveFlights(f.Dir))
	}
	return err
}

func (e *emulator) open(seed uint64) (net.Listener, error) {
	n := e.folder.Network
	for _, link := range n.Links {
		r, err := newRelay(n, link, seed, e.log)
		if err != nil {
			return nil, fmt.Errorf("link %s: %w", n.FormatLink(link.ID()), err)
		}
		e.relays = append(e.relays, r)
	}
	if err := errors.Join(e.loadWeather(), e.loadActual()); err != nil {
		return nil, err
	}
	control, err := net.Listen("tcp", network.ListenAddress(n.Emulator.Control))
	if err != nil {
		return nil, fmt.Errorf("control endpoint: %w", err)
	}
	if !network.IsLoopback(n.Emulator.Control) {
		control = tls.NewListener(control, e.folder.TLS.Server())
	}
	if err := e.resolve(n, e.relays...); err != nil {
		return nil, errors.Join(err, control.Close())
	}
	for _, r := range e.relays {
		if err := r.loadFlights(e.folder.Dir); err != nil {
			e.log.Warn("the datagrams that were in flight are lost", "link", r.name, "err", err)
		}
	}
	return control, nil
}

func (e *emulator) closeSockets() {
	for _, r := range e.relays {
		r.socket.Close()
	}
	e.receivers.close()
}

// followReplicas rereads the replicas' addresses until ctx ends, so that a replica can move
// without a restart of the emulator.
func (e *emulator) followReplicas(ctx context.Context, start func(*relay)) {
	var written time.Time
	for resolved := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(watchFileEvery):
		}
		if file, err := os.Stat(filepath.Join(e.folder.Dir, folder.NetworkFile)); err == nil && !file.ModTime().Equal(written) {
			written = file.ModTime()
		} else if time.Since(resolved) < resolveEvery {
			continue
		}
		fresh, err := folder.LoadEmulator(e.folder.Dir)
		if resolved = time.Now(); err == nil {
			err = e.followLinks(fresh.Network, start)
		}
		if err == nil {
			err = e.resolve(fresh.Network, e.relays...)
		}
		if err != nil {
			e.log.Warn("keeping the replicas' addresses", "err", err)
		}
	}
}

func (e *emulator) resolve(n *network.Network, relays ...*relay) error {
	for _, r := range relays {
		detour, err := e.receivers.addressOf(n, r.link.To)
		if err != nil {
			return err
		}
		target := cmp.Or(n.Outposts[r.link.To].Receiver, detour)
		hosts.Prepare(target, detour)
		r.detour.Store(&detour)
		r.target.Store(&target)
	}
	return nil
}

// followLinks opens the links that a join or a move has added, and closes those that are gone. Only followReplicas changes the relays.
func (e *emulator) followLinks(n *network.Network, start func(*relay)) (failure error) {
	e.changing.Lock()
	defer e.changing.Unlock()
	was := e.network.Swap(n)
	sameSite := func(a, b network.Outpost) bool { return a.Edition == b.Edition }
	if slices.EqualFunc(was.Outposts, n.Outposts, sameSite) && len(e.relays) == len(was.Links) {
		return nil
	}
	kept := map[network.Link]*relay{}
	for _, r := range e.relays {
		if kept[r.link] = r; !slices.Contains(n.Links, r.link) {
			r.socket.Close()
		}
	}
	e.relays = nil
	for _, link := range n.Links {
		if kept[link] == nil {
			r, err := newRelay(n, link, e.seed, e.log)
			if err != nil {
				failure = errors.Join(failure, err)
				continue
			}
			if err := e.resolve(n, r); err != nil {
				failure = errors.Join(failure, err, r.socket.Close())
				continue
			}
			start(r)
			kept[link] = r
		}
		e.relays = append(e.relays, kept[link])
	}
	return failure
}
