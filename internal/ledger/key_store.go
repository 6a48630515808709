package ledger

import (
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/keys"
)

// keyStore is the key store, and a transcript of what the current command has recorded and answered.
type keyStore struct {
	*keys.Store
	transcript []byte
}

// Put records a key's first answer.
func (s *keyStore) Put(key *keys.Key, record keys.Record) {
	s.transcript = keys.AppendCanonical(s.transcript, key, record)
	s.Store.Put(key, record)
}

// answered covers replays too, which are what would show a record that has changed since it was made.
func (s *keyStore) answered(answers []Answer) {
	for _, a := range answers {
		var replayed uint64
		if a.Replayed {
			replayed = 1
		}
		s.transcript = wire.Words(s.transcript, uint64(a.Account)<<32|uint64(a.FirstRefusal)<<24|replayed<<16|uint64(a.Reason)<<8|uint64(a.Outcome), uint64(a.Number))
	}
}

// lastLoad is the call that loaded a contact plan here last, and that plan's sum.
type lastLoad struct{ Fields, Sum uint64 }
