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
	// calls has those under way.
	calls []*call
}

// call says when a call began or last got further, and whether it reads the marker.
type call struct {
	since time.Duration
	looks bool
}

func (s *watchedStore) begin(looks bool) *call {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &call{s.now(), looks}
	s.calls = append(s.calls, c)
	return c
}

func (s *watchedStore) end(c *call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.calls, c)
	s.calls = slices.Delete(s.calls, i, i+1)
}

// longestWaits gives the longest wait of any call, and of any that reads the marker.
func (s *watchedStore) longestWaits() (waited, looked time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.calls {
		waited = max(waited, s.now()-c.since)
		if c.looks {
			looked = max(looked, s.now()-c.since)
		}
	}
	return waited, looked
}

func (s *watchedStore) Put(name string, data []byte) error {
	defer s.end(s.begin(false))
	return s.Store.Put(name, data)
}

func (s *watchedStore) Create(name string, data []byte) error {
	defer s.end(s.begin(false))
	return s.Store.Create(name, data)
}

func (s *watchedStore) Get(name string) ([]byte, error) {
	defer s.end(s.begin(name == markerName))
	return s.Store.Get(name)
}

func (s *watchedStore) Probe(name string) error {
	defer s.end(s.begin(false))
	return s.Store.Probe(name)
}

func (s *watchedStore) List(prefix, after string, progress func()) ([]string, error) {
	c := s.begin(false)
	defer s.end(c)
	return s.Store.List(prefix, after, func() {
		s.mu.Lock()
		c.since = s.now()
		s.mu.Unlock()
		progress()
	})
}

func (s *watchedStore) Delete(name string) error {
	defer s.end(s.begin(false))
	return s.Store.Delete(name)
}
