package ledger

import (
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/storage/keys"
)

// loggedRequest is a request as read from the log.
type loggedRequest struct {
	Request
	fields  uint64
	key     keys.Key
	verdict verdict
}

// loggedBatch is a batch as read from the log.
type loggedBatch struct {
	token           TokenID
	atomic, rowKeys bool
	judged          bool // some row has a verdict
	rows            []loggedRequest
	// key and fields are an atomic batch's own. The key is read in its scope before Format3, from the start of keyText.
	key     keys.Key
	keyText []byte
	fields  uint64
}

// keyOf is an atomic batch's key in some scope.
func (b *loggedBatch) keyOf(scope entry.Account) keys.Key {
	return readKey(&wire.Reader{Rest: b.keyText}, scope)
}

// read takes the space for the rows from the end of all.
func (b *loggedBatch) read(r *wire.Reader, all *[]loggedRequest, format Format, home entry.Outpost) error {
	b.token = TokenID(r.Uint())
	flags := r.Byte()
	if flags&^(atomicFlag|rowKeysFlag|allowedFlag) != 0 || flags&allowedFlag != 0 && format < Format2 {
		return unknown("a batch with the flags %#x", flags)
	}
	b.atomic, b.rowKeys = flags&atomicFlag != 0, flags&rowKeysFlag != 0
	count := r.Below(MaxBatch + 1)
	start, first := r.Rest, len(*all)
	for i := uint64(0); i < count && r.Err() == nil; i++ {
		*all = append(*all, loggedRequest{})
		o := &(*all)[len(*all)-1]
		if o.read(r, home, b.rowKeys); o.Kind > format.lastKind() {
			return unknown("a request of kind %d", o.Kind)
		}
	}
	if b.rows = (*all)[first:]; len(b.rows) == 0 {
		r.Fail()
	} else if b.atomic {
		scope := b.rows[0].From
		for i := range b.rows {
			if b.rows[i].From != scope {
				scope = entry.NewAccount(home, 0)
			}
		}
		// The seed keeps a batch of one from passing for the same single payment.
		b.fields = xxh3.HashSeed(start[:len(start)-len(r.Rest)], 1)
		b.keyText = r.Rest
		b.key = readKey(r, scope)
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

func (o *loggedRequest) read(r *wire.Reader, home entry.Outpost, hasKey bool) {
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
	if hasKey {
		o.key = readKey(r, o.scope())
	}
}

func readKey(r *wire.Reader, scope entry.Account) keys.Key {
	key, rest, err := keys.Read(scope, r.Rest)
	if r.Rest = rest; err != nil {
		r.Fail()
	}
	return key
}
