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
	// began has the start of each call under way, the oldest first.
	began []time.Duration
}

func (s *watchedStore) watch() (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := s.now()
	s.began = append(s.began, at)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.began, at)
		s.began = slices.Delete(s.began, i, i+1)
	}
}

func (s *watchedStore) longestWait() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.began) == 0 {
		return 0
	}
	return s.now() - s.began[0]
}

func (s *watchedStore) Put(name string, data []byte) error {
	defer s.watch()()
	return s.Store.Put(name, data)
}

func (s *watchedStore) Get(name string) ([]byte, error) {
	defer s.watch()()
	return s.Store.Get(name)
}

func (s *watchedStore) List(prefix, after string) ([]string, error) {
	defer s.watch()()
	return s.Store.List(prefix, after)
}

func (s *watchedStore) Delete(name string) error {
	defer s.watch()()
	return s.Store.Delete(name)
}
