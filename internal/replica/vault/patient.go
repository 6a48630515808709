package vault

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// ErrMayPass is wrapped by an error that says nothing of what a store has. Nothing may be given up on such an error.
var ErrMayPass = errors.New("the store has not answered")

// busyError is an ErrMayPass from a server or a proxy that is there, and can't serve now.
type busyError struct{ error }

func (e busyError) Unwrap() []error { return []error{e.error, ErrMayPass} }

// silentError is an ErrMayPass from a server that could not be reached, or that stopped short.
type silentError struct{ error }

func (e silentError) Unwrap() []error { return []error{e.error, ErrMayPass} }

// markIfMayPass takes an error of the S3 client.
func markIfMayPass(err error) error {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	switch status := refusal.StatusCode; {
	case status == http.StatusRequestTimeout, status == http.StatusTooManyRequests,
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented && status != http.StatusInsufficientStorage,
		slices.Contains([]string{"RequestTimeout", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled"}, refusal.Code):
		return busyError{err}
	case errors.Is(err, errCut), errors.Is(err, io.ErrUnexpectedEOF), errors.As(err, new(net.Error)):
		return silentError{err}
	}
	return err
}

const (
	// patience is how long a command waits for a store that serves none of its calls. It outlasts a server's restart.
	patience = 2 * time.Minute
	// The pause before a call is repeated doubles between these, so a store's limit on calls sets the pace of all readers.
	leastPause, mostPause = 100 * time.Millisecond, 5 * time.Second
)

// Patient gives a store for a command that only reads. It repeats a call whose error may pass, for as long as the store serves any.
// It doesn't wait for a server that has never been heard from, which may have been lost with its outpost.
func Patient(ctx context.Context, s Store) Store {
	return &patient{Store: s, ctx: ctx, patience: patience}
}

type patient struct {
	Store
	ctx      context.Context
	patience time.Duration

	mu    sync.Mutex
	heard bool
	// failingSince is zero unless the last call to end has failed with an error that may pass.
	failingSince time.Time
}

// waitsAfter takes the outcome of a call.
func (p *patient) waitsAfter(err error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !errors.Is(err, ErrMayPass) {
		p.heard, p.failingSince = true, time.Time{}
		return false
	}
	if p.heard = p.heard || errors.As(err, new(busyError)); p.failingSince.IsZero() {
		p.failingSince = time.Now()
	}
	return p.heard && time.Since(p.failingSince) < p.patience
}

func patiently[T any](p *patient, call func() (T, error)) (T, error) {
	for pause := leastPause; ; pause = min(2*pause, mostPause) {
		value, err := call()
		if !p.waitsAfter(err) {
			return value, err
		}
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-p.ctx.Done():
			return value, p.ctx.Err()
		}
	}
}

func (p *patient) Get(name string) ([]byte, error) {
	return patiently(p, func() ([]byte, error) { return p.Store.Get(name) })
}

func (p *patient) Probe(name string) error {
	_, err := patiently(p, func() (any, error) { return nil, p.Store.Probe(name) })
	return err
}

func (p *patient) List(prefix, after string, progress func()) ([]string, error) {
	return patiently(p, func() ([]string, error) { return p.Store.List(prefix, after, progress) })
}
