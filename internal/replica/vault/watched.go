package vault

import (
	"slices"
	"sync"
	"time"
)

// watchedStore knows how long its calls have been waiting, since one that hangs gives no error.
type watchedStore struct {
	Store
	now func() time.Duration

	mu sync.Mutex
	// calls has those under way, the oldest first.
	calls []call
}

// call says when a call began, and whether it reads the marker.
type call struct {
	began time.Duration
	looks bool
}

func (s *watchedStore) watch(looks bool) (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := call{s.now(), looks}
	s.calls = append(s.calls, c)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.calls, c)
		s.calls = slices.Delete(s.calls, i, i+1)
	}
}

// longestWaits gives the longest wait of any call, and of any that reads the marker.
func (s *watchedStore) longestWaits() (waited, looked time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.calls {
		waited = max(waited, s.now()-c.began)
		if c.looks {
			looked = max(looked, s.now()-c.began)
		}
	}
	return waited, looked
}

func (s *watchedStore) Put(name string, data []byte) error {
	defer s.watch(false)()
	return s.Store.Put(name, data)
}

func (s *watchedStore) Get(name string) ([]byte, error) {
	defer s.watch(name == markerName)()
	return s.Store.Get(name)
}

func (s *watchedStore) Probe(name string) error {
	defer s.watch(false)()
	return s.Store.Probe(name)
}

func (s *watchedStore) List(prefix, after string) ([]string, error) {
	defer s.watch(false)()
	return s.Store.List(prefix, after)
}

func (s *watchedStore) Delete(name string) error {
	defer s.watch(false)()
	return s.Store.Delete(name)
}
