package vault

import "errors"

var errStopping = errors.New("the replica is stopping")

// Interruptible gives a store whose calls fail once stop is closed, even if they hang, as one on a dead share
// does. Without that, a replica could not stop. A Put may go on, so its data must not change afterwards.
func Interruptible(s Store, stop <-chan struct{}) Store { return interruptible{s, stop} }

type interruptible struct {
	Store
	stop <-chan struct{}
}

func unlessStopped[T any](stop <-chan struct{}, call func() (T, error)) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	go func() {
		value, err := call()
		done <- result{value, err}
	}()
	select {
	case r := <-done:
		return r.value, r.err
	case <-stop:
		return value, errStopping
	}
}

func (s interruptible) Put(name string, data []byte) error {
	_, err := unlessStopped(s.stop, func() (any, error) { return nil, s.Store.Put(name, data) })
	return err
}

func (s interruptible) Create(name string, data []byte) error {
	_, err := unlessStopped(s.stop, func() (any, error) { return nil, s.Store.Create(name, data) })
	return err
}

func (s interruptible) Get(name string) ([]byte, error) {
	return unlessStopped(s.stop, func() ([]byte, error) { return s.Store.Get(name) })
}

func (s interruptible) Probe(name string) error {
	_, err := unlessStopped(s.stop, func() (any, error) { return nil, s.Store.Probe(name) })
	return err
}

func (s interruptible) List(prefix, after string, progress func()) ([]string, error) {
	return unlessStopped(s.stop, func() ([]string, error) { return s.Store.List(prefix, after, progress) })
}

func (s interruptible) Delete(name string) error {
	_, err := unlessStopped(s.stop, func() (any, error) { return nil, s.Store.Delete(name) })
	return err
}
