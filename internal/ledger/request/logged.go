package request

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/storage/keys"
)

// Logged is a request as read from the log.
type Logged struct {
	Request
	Fields uint64
	// Claim is the masked fingerprint of a row whose sender is not believed, or 0.
	Claim   uint64
	verdict verdict
	// keyAt is where the row's key begins in its batch's text.
	keyAt int
}

// LoggedBatch is a batch as read from the log.
type LoggedBatch struct {
	Token           tokens.ID
	Atomic, RowKeys bool
	AnyPayer        bool
	Bank            entry.Bank
	Act             *oversight.Act
	NeedsV5         bool // some row has a release time, or is not Plain
	Detailed        bool // some row has details, or NeedsV7
	judged          bool // some row has a verdict
	Rows            []Logged
	Keys            []keys.Key  // one for each row, if RowKeys is set
	Stems           []keys.Stem // one for each row, if the batch has RunKeys
	// Key and Fields are an atomic batch's own. The key is read in its scope before Format3, from the start of keyText.
	Key     keys.Key
	keyText []byte
	// text is the command from the first row on.
	text   []byte
	Fields uint64
}

// BatchSeed seeds an atomic batch's fingerprint, which keeps a batch of one from passing for the same single payment.
const BatchSeed = 1

// KeyOf is an atomic batch's key in some scope.
func (b *LoggedBatch) KeyOf(scope entry.Account) (key keys.Key) {
	readKey(&key, &wire.Reader{Rest: b.keyText}, scope)
	return key
}

// KeyText is the key that a row was sent with, or else its atomic batch's, as keys.AppendText wrote it.
func (b *LoggedBatch) KeyText(row int) []byte {
	if b.RowKeys {
		return keys.FirstText(b.text[b.Rows[row].keyAt:])
	}
	return keys.FirstText(b.keyText)
}

// BatchSpace holds the batches of one command, and is used again for a later one.
type BatchSpace struct {
	batches []LoggedBatch
	rows    []Logged
	keys    []keys.Key
	details []entry.Details
	acts    []oversight.Act
	// text is the command from its first details on, or empty.
	text string
	// Searched has what is known of the rows' keys before the command is applied, if anything.
	Searched keys.Ahead
}

// SearchAhead looks the rows' keys up, unless their references will be looked up with them.
func (s *BatchSpace) SearchAhead(store *keys.Store) {
	if !slices.ContainsFunc(s.batches, func(b LoggedBatch) bool { return b.Stems != nil }) {
		store.SearchAhead(&s.Searched, s.keys)
	}
}

// Read gives the batches of a command, which are valid until the next call.
func (s *BatchSpace) Read(r *wire.Reader, format formats.Format, home entry.Outpost) ([]LoggedBatch, error) {
	s.batches, s.rows, s.keys = s.batches[:0], s.rows[:0], s.keys[:0]
	s.details, s.acts, s.text = s.details[:0], s.acts[:0], ""
	for len(r.Rest) > 0 {
		s.batches = append(s.batches, LoggedBatch{})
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

func (b *LoggedBatch) read(r *wire.Reader, space *BatchSpace, format formats.Format, home entry.Outpost) error {
	b.Token = tokens.ID(r.Uint())
	flags := r.Byte()
	if flags&^batchFlags(format) != 0 {
		return formats.Unknown("a batch with the flags %#x", flags)
	}
	b.Atomic, b.RowKeys, b.AnyPayer = flags&atomicFlag != 0, flags&rowKeysFlag != 0, flags&anyPayerFlag != 0
	if flags&bankFlag != 0 {
		b.Bank = readBank(r)
	}
	count := int(r.Below(MaxBatch + 1))
	if b.Rows = extend(&space.rows, count); b.RowKeys {
		b.Keys = extend(&space.keys, count)
	}
	start := r.Rest
	b.text = start
	for i := range b.Rows {
		o := &b.Rows[i]
		if o.read(r, space, format, home); !o.KnownIn(format) {
			return formats.Unknown("a request of kind %d", o.Kind)
		}
		b.Detailed = b.Detailed || o.Details != nil || o.NeedsV7()
		if b.NeedsV5 = b.NeedsV5 || o.Release != 0 || !o.Plain(); b.NeedsV5 && format < formats.V5 {
			return formats.Unknown("a dated payment")
		}
		if o.keyAt = len(start) - len(r.Rest); b.RowKeys && o.Kind == entry.Open && b.Bank.ID != 0 {
			readKey(&b.Keys[i], r, b.Bank.Scope(home))
			b.Keys[i] = BankAnnex(b.Keys[i], b.Bank, bankOpeningsAnnex)
		} else if b.RowKeys {
			readKey(&b.Keys[i], r, o.Scope())
		}
	}
	if flags&runKeysFlag != 0 && b.RowKeys {
		b.Stems = make([]keys.Stem, count)
		for i, key := range b.Keys {
			b.Stems[i], _ = key.Stem() // Prepare lets only UUIDs through
		}
	}
	if len(b.Rows) == 0 {
		r.Fail()
	} else if b.Atomic {
		scope := b.Rows[0].From
		for i := range b.Rows {
			if b.Rows[i].From != scope {
				scope = entry.NewAccount(home, 0)
			}
		}
		b.Fields = xxh3.HashSeed(start[:len(start)-len(r.Rest)], BatchSeed)
		b.keyText = r.Rest
		readKey(&b.Key, r, scope)
	}
	if format >= formats.V2 {
		b.readVerdicts(r)
	}
	for i := 0; flags&masksFlag != 0 && i < count; i++ {
		switch o, mask := &b.Rows[i], r.Fixed(MaskSize); {
		case mask == nil:
		case format < formats.V7 || masksAreBelieved(flags):
			o.Fields ^= binary.BigEndian.Uint64(mask)
		default:
			o.Claim = o.Fields ^ binary.BigEndian.Uint64(mask)
		}
	}
	if flags&allowedFlag != 0 && r.Err() == nil {
		for range r.Count() {
			b.Rows[r.Below(uint64(len(b.Rows)))].AllowDuplicate = true
		}
	}
	if flags&actFlag != 0 {
		b.Act = &extend(&space.acts, 1)[0]
		b.Act.Read(r)
	}
	return r.Err()
}

func (o *Logged) read(r *wire.Reader, space *BatchSpace, format formats.Format, home entry.Outpost) {
	*o = Logged{}
	start := r.Rest
	if beginsWithDetails(start) && format >= formats.V7 {
		o.Details = space.readDetails(r)
	}
	afterDetails := r.Rest
	tag := r.Byte()
	if o.Kind = entry.Kind(tag &^ (memoFlag | nameFlag | releaseFlag)); o.BorrowsDetails() {
		start = afterDetails
	}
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
	if tag&releaseFlag != 0 {
		o.Release = ReleaseTime(r.Int())
	}
	if !o.Plain() && o.namesAnother() {
		o.readOf(r)
	}
	o.Fields = xxh3.Hash(start[:len(start)-len(r.Rest)])
}

func readKey(key *keys.Key, r *wire.Reader, scope entry.Account) {
	rest, err := key.Read(scope, r.Rest)
	if r.Rest = rest; err != nil {
		r.Fail()
	}
}

// Work is what a request costs to replay, in units of one entry taken in or made final.
const Work = 4
