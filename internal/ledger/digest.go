package ledger

import (
	"encoding/binary"
	"encoding/json"
	"math/bits"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/storage/keys"
)

// From Format2 on, each command ends in a digest that replicas compare (R13).
// New code is covered without knowing of it, so long as it changes accounts
// through accounts.At, records keys through Ledger.keys, and keeps the rest in state.
// What a digest covers is part of the format.

// Digest is a hash of the state after the last command, and of every digest
// before. It is 0 until Format2. Only the apply loop may call it.
func (l *Ledger) Digest() uint64 { return l.digest }

// Applying is the index of the latest command that any read can have seen the
// effects of, or 0 if that command has no digest. It takes no lock.
func (l *Ledger) Applying() uint64 { return l.applying.Load() }

// keyStore is the key store, and a transcript of what the current command has recorded and answered.
type keyStore struct {
	*keys.Store
	transcript []byte
}

// Put records a key's first answer.
func (s *keyStore) Put(key keys.Key, record keys.Record) {
	s.transcript = keys.AppendCanonical(s.transcript, &key, record)
	s.Store.Put(key, record)
}

// answered covers replays too, which are what would show a record that has changed since it was made.
func (s *keyStore) answered(answers []Answer) {
	for _, a := range answers {
		var replayed uint64
		if a.Replayed {
			replayed = 1
		}
		s.transcript = appendWords(s.transcript, uint64(a.Account)<<32|replayed<<16|uint64(a.Reason)<<8|uint64(a.Outcome), uint64(a.Number))
	}
}

func appendWords(dst []byte, words ...uint64) []byte {
	for _, w := range words {
		dst = binary.LittleEndian.AppendUint64(dst, w)
	}
	return dst
}

// foldTranscript moves the transcript into the digest, where a snapshot can keep it.
func (l *Ledger) foldTranscript() {
	if l.state.Format >= Format2 {
		l.digest = xxh3.HashSeed(l.keys.transcript, l.digest)
	}
	l.keys.transcript = l.keys.transcript[:0]
}

// updateDigest ends a command. Batches are many, so their digests leave out
// what is slow to hash and follows from their answers.
func (l *Ledger) updateDigest(kind byte) (err error) {
	l.mu.Lock()
	accounts := l.accounts.hash()
	l.mu.Unlock()
	t := &l.keys.transcript
	*t = appendWords(*t, accounts, uint64(l.view.Count(l.home)), uint64(l.state.Watermark), uint64(l.state.Reading))
	if kind != batchesCommand && l.state.Format >= Format2 {
		*t, err = l.appendState(*t)
	}
	l.foldTranscript()
	return err
}

// appendState appends the streams' chains, the history's hash and the small state.
func (l *Ledger) appendState(dst []byte) ([]byte, error) {
	for s := range entry.Outpost(l.outposts) {
		count := l.view.Count(s)
		chain, err := l.view.Chain(s, count)
		if err != nil {
			return nil, err
		}
		dst = append(appendWords(dst, uint64(count)), chain[:]...)
	}
	hash := l.tip.Hash()
	dst = append(appendWords(dst, uint64(l.tip.Position), uint64(l.state.Tokens.count)), hash[:]...)
	for _, gross := range l.tip.Gross {
		dst = appendWords(dst, gross.Hi, gross.Lo)
	}
	small := l.state
	small.Tokens = nil // there may be a million
	if small.Fork != "" {
		small.Fork = "fork" // its words are the release's own
	}
	text, err := json.Marshal(small)
	return append(dst, text...), err
}

// At gives an account that is about to change, and adds it if need be. It is
// the only way to change one. The pointer is good until an account is added.
func (as *accounts) At(id entry.Account) *account {
	i := as.Index(id)
	_, all := as.Slices()
	a := &all[i]
	if !a.changing {
		as.sum -= a.hash(id)
		a.changing, as.changed = true, append(as.changed, int32(i))
	}
	return a
}

// hash is the sum of the accounts' hashes. A sum costs only the accounts that
// have changed, and ignores their order, which differs between replicas. It needs the lock.
func (as *accounts) hash() uint64 {
	ids, all := as.Slices()
	for _, i := range as.changed {
		a := &all[i]
		h := a.hash(ids[i])
		a.changing, a.check = false, uint16(h)
		as.sum += h
	}
	as.changed = as.changed[:0]
	return as.sum
}

// hash is 0 for an account that is as good as absent. It runs four times for
// each payment, so it is the multiply-and-fold step of XXH3 with nothing around it.
func (a *account) hash(id entry.Account) uint64 {
	opened := uint64(a.opened) << 1
	if a.frozen {
		opened |= 1
	}
	if opened|uint64(a.available|a.final)|a.in.Hi|a.in.Lo|a.out.Hi|a.out.Lo == 0 {
		return 0
	}
	mix := func(x, y uint64) uint64 {
		hi, lo := bits.Mul64(x, y)
		return hi ^ lo
	}
	// The constants are the first words of SHA-512's initial state: any that look random would do.
	first := mix(uint64(a.available)^0x6a09e667f3bcc908, uint64(a.final)^0xbb67ae8584caa73b) + mix(a.in.Lo^0x3c6ef372fe94f82b, a.in.Hi^0xa54ff53a5f1d36f1)
	second := mix(a.out.Lo^0x510e527fade682d1, a.out.Hi^0x9b05688c2b3e6c1f) + mix(opened^0x1f83d9abfb41bd6b, uint64(id)^0x5be0cd19137e2179)
	return mix(first, second)
}

// verify finds a change that no command made, such as a flipped bit. The digest
// would show that only once a command used the account.
func (a *account) verify(id entry.Account) error {
	if !a.changing && a.check != uint16(a.hash(id)) {
		return disk.Corruptf("account %d of outpost %d has changed in memory", id.Number(), id.Home())
	}
	return nil
}
