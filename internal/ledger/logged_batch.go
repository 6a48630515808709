package ledger

import (
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/keys"
)

// loggedRequest is a request as read from the log.
type loggedRequest struct {
	Request
	fields  uint64
	verdict verdict
}

// loggedBatch is a batch as read from the log.
type loggedBatch struct {
	token           TokenID
	atomic, rowKeys bool
	anyPayer        bool
	judged          bool // some row has a verdict
	rows            []loggedRequest
	keys            []keys.Key // one for each row, if rowKeys is set
	// key and fields are an atomic batch's own. The key is read in its scope before Format3, from the start of keyText.
	key     keys.Key
	keyText []byte
	fields  uint64
}

// batchSeed seeds an atomic batch's fingerprint, which keeps a batch of one from passing for the same single payment.
const batchSeed = 1

// keyOf is an atomic batch's key in some scope.
func (b *loggedBatch) keyOf(scope entry.Account) (key keys.Key) {
	readKey(&key, &wire.Reader{Rest: b.keyText}, scope)
	return key
}

// batchSpace holds the batches of one command, and is used again for a later one.
type batchSpace struct {
	batches []loggedBatch
	rows    []loggedRequest
	keys    []keys.Key
}

// read gives the batches of a command, which are valid until the next call.
func (s *batchSpace) read(r *wire.Reader, format Format, home entry.Outpost) ([]loggedBatch, error) {
	s.batches, s.rows, s.keys = s.batches[:0], s.rows[:0], s.keys[:0]
	for len(r.Rest) > 0 {
		s.batches = append(s.batches, loggedBatch{})
		if err := s.batches[len(s.batches)-1].read(r, s, format, home); err != nil {
			return nil, err
		}
	}
	return s.batches, nil
}

// extend lengthens a slice by n items of any content, and gives them.
func extend[T any](s *[]T, n int) []T {
	first := len(*s)
	*s = slices.Grow(*s, n)[:first+n]
	return (*s)[first:]
}

func (b *loggedBatch) read(r *wire.Reader, space *batchSpace, format Format, home entry.Outpost) error {
	b.token = TokenID(r.Uint())
	flags := r.Byte()
	if flags&^batchFlags(format) != 0 {
		return unknown("a batch with the flags %#x", flags)
	}
	b.atomic, b.rowKeys, b.anyPayer = flags&atomicFlag != 0, flags&rowKeysFlag != 0, flags&anyPayerFlag != 0
	count := int(r.Below(MaxBatch + 1))
	if b.rows = extend(&space.rows, count); b.rowKeys {
		b.keys = extend(&space.keys, count)
	}
	start := r.Rest
	for i := range b.rows {
		o := &b.rows[i]
		if o.read(r, home); o.Kind > format.lastKind() {
			return unknown("a request of kind %d", o.Kind)
		}
		if b.rowKeys {
			readKey(&b.keys[i], r, o.scope())
		}
	}
	if len(b.rows) == 0 {
		r.Fail()
	} else if b.atomic {
		scope := b.rows[0].From
		for i := range b.rows {
			if b.rows[i].From != scope {
				scope = entry.NewAccount(home, 0)
			}
		}
		b.fields = xxh3.HashSeed(start[:len(start)-len(r.Rest)], batchSeed)
		b.keyText = r.Rest
		readKey(&b.key, r, scope)
	}
	if format >= Format2 {
		b.readVerdicts(r)
	}
	if flags&allowedFlag != 0 && r.Err() == nil {
		for range r.Count() {
			b.rows[r.Below(uint64(len(b.rows)))].AllowDuplicate = true
		}
	}
	return r.Err()
}

func (o *loggedRequest) read(r *wire.Reader, home entry.Outpost) {
	*o = loggedRequest{}
	start := r.Rest
	tag := r.Byte()
	o.Kind = entry.Kind(tag &^ (memoFlag | nameFlag))
	if from := uint32(r.Below(entry.MaxAccountNumber + 1)); from != 0 {
		o.From = entry.NewAccount(home, from)
	}
	to := uint32(r.Below(1 << 32))
	o.To = entry.NewAccount(entry.Outpost(to%entry.MaxOutposts), to/entry.MaxOutposts)
	o.Amount = entry.Amount(r.Below(1 << 63))
	if tag&memoFlag != 0 {
		o.Memo = string(r.Bytes())
	}
	if tag&nameFlag != 0 {
		o.PayeeName = string(r.Bytes())
	}
	o.fields = xxh3.Hash(start[:len(start)-len(r.Rest)])
}

func readKey(key *keys.Key, r *wire.Reader, scope entry.Account) {
	rest, err := key.Read(scope, r.Rest)
	if r.Rest = rest; err != nil {
		r.Fail()
	}
}

// requestWork is what a request costs to replay, in units of one entry taken in or made final.
const requestWork = 4
