package keying

import (
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/keys"
)

// keyStore is the key store, and a transcript of what the current command has recorded and answered.
type keyStore struct {
	*keys.Store
	Transcript []byte
}

// Put records a key's first answer.
func (s *keyStore) Put(key *keys.Key, record keys.Record) {
	s.Transcript = keys.AppendCanonical(s.Transcript, key, record)
	s.Store.Put(key, record)
}

// Answered takes in replays too, which are what would show a record that has changed since it was made.
func (s *keyStore) Answered(answers []request.Answer) {
	for _, a := range answers {
		var replayed uint64
		if a.Replayed {
			replayed = 1
		}
		s.Transcript = wire.Words(s.Transcript, uint64(a.Account)<<32|uint64(a.FirstRefusal)<<24|replayed<<16|uint64(a.Reason)<<8|uint64(a.Outcome), uint64(a.Number))
	}
}

// LastLoad is the call that loaded a contact plan here last, and that plan's sum.
type LastLoad struct{ Fields, Sum uint64 }
