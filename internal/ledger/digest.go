package ledger

import (
	"encoding/json"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/recovery"
)

// From Format2 on, each command ends in a digest that replicas compare (R13).
// New state is hashed if it is in an account, in the key store, in smallState or in a part.
// What goes into a digest is part of the format.

// Digest is a hash of the state after the last command, and of every digest
// before. It is 0 until Format2. Only the apply loop may call it.
func (l *Ledger) Digest() uint64 { return l.digest }

// Applying is the index of the latest command that any read can have seen the
// effects of, or 0 if that command has no digest. It takes no lock.
func (l *Ledger) Applying() uint64 { return l.applying.Load() }

// foldTranscript moves the transcript into the digest, where a snapshot can keep it.
func (l *Ledger) foldTranscript() {
	if l.format.Get() >= Format2 {
		l.digest = xxh3.HashSeed(l.keys.Transcript, l.digest)
	}
	l.keys.Transcript = l.keys.Transcript[:0]
}

// updateDigest ends a command. Batches and deliveries are many, so their digests leave out
// what is slow to hash and follows from their answers, or shows at the next step.
func (l *Ledger) updateDigest(kind byte) (err error) {
	l.mu.Lock()
	accounts := l.accounts.Hash()
	l.mu.Unlock()
	t := &l.keys.Transcript
	*t = wire.Words(*t, accounts, uint64(l.streams.OwnCount()), uint64(l.order.Watermark), uint64(l.order.Reading))
	if kind != formats.BatchesCommand && kind != formats.DeliveryCommand && l.format.Get() >= Format2 {
		*t, err = l.appendState(*t)
	}
	l.foldTranscript()
	return err
}

// appendState appends the streams' chains, the history's hash and the small state.
func (l *Ledger) appendState(dst []byte) ([]byte, error) {
	for s := range entry.Outpost(l.Outposts) {
		count := l.streams.View.Count(s)
		chain, err := l.streams.View.Chain(s, count)
		if err != nil {
			return nil, err
		}
		dst = append(wire.Words(dst, uint64(count)), chain[:]...)
	}
	hash := l.streams.Tip.Hash()
	dst = append(wire.Words(dst, uint64(l.streams.Tip.Position), l.tokens.Digest()), hash[:]...)
	for _, gross := range l.streams.Tip.Gross {
		dst = wire.Words(dst, gross.Hi, gross.Lo)
	}
	if l.format.Get() >= Format3 {
		dst = wire.Words(dst, l.accounts.CreditsHash())
	}
	dst = l.parts.AppendHashes(dst)
	small := l.smallState()
	if small.Fork != "" {
		small.Fork = "fork" // releases may word the reason differently
	}
	if l.format.Get() >= Format6 && len(small.Reopened.All()) > 0 {
		dst, small.Reopened = wire.Words(dst, small.Reopened.Hash()), recovery.ReopenedAccounts{}
	}
	text, err := json.Marshal(small)
	return append(dst, text...), err
}
