package banking

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/storage/keys"
	"meridian.example/meridian/internal/storage/pagelog"
)

// KeysPart is the KeyLog's part of the ledger. It has no commands.
var KeysPart = part.Define[KeyLog, struct{}]("bank_keys")

// KeyLog has the keys of the entries that banks' accounts have made, in the entries' order, since the key store
// finds only an entry by its key. Like that store it names entries by serial, so no restore needs to change it.
//
// A page has pairs: a place less the one before it in the page, and the key's compact text behind its length.
// A copy of a KeyLog can be read beside later changes.
type KeyLog struct {
	files keyFiles
	// sum is the hash of their pages, and tail is the next one so far.
	sum  uint64
	tail []byte
	last uint64
}

// Open opens or creates the log's files in dir. filePages may be 0, except in tests.
func (k *KeyLog) Open(fs vfs.FS, dir string, filePages int64) error {
	return k.files.open(fs, dir, filePages)
}

// Close closes the files, if they are open.
func (k *KeyLog) Close() error { return k.files.close() }

// Sync makes the log's pages durable, and lists their files.
func (k *KeyLog) Sync() ([]disk.File, error) { return k.files.sync() }

// placeOf tells the key with which a payee has ended a hold from a payer's, since the two may be of different banks.
func placeOf(serial uint64, byPayee bool) uint64 {
	if byPayee {
		return 2*serial + 1
	}
	return 2 * serial
}

// Add records the key of the stream's newest entry, as keys.AppendText wrote it.
func (k *KeyLog) Add(serial uint64, key []byte, byPayee bool, format formats.Format) error {
	place := placeOf(serial, byPayee)
	if place <= k.last { // the log can only be searched while it is in order
		return nil
	}
	const longestLead = 10 + 1
	if len(k.tail)+longestLead+len(key) > pagelog.Capacity {
		if err := k.files.put(k.tail, format >= formats.V7); err != nil {
			return err
		}
		k.sum, k.tail = k.Hash(), make([]byte, 0, pagelog.Capacity)
	}
	if len(k.tail) == 0 {
		k.last = 0
	}
	k.tail, k.last = wire.Bytes(wire.Uint(k.tail, place-k.last), key), place
	return nil
}

// Apply implements part.State.
func (k *KeyLog) Apply(part.Env, *struct{}) error { return errors.New("this part has no commands") }

// Restore implements part.State.
func (k *KeyLog) Restore(part.Env) {}

// Hash implements part.Large.
func (k *KeyLog) Hash() uint64 {
	if k.last == 0 {
		return 0
	}
	return cmp.Or(xxh3.HashSeed(k.tail, k.sum), 1)
}

// Freeze implements part.Large.
func (k *KeyLog) Freeze() func() []byte {
	data := wire.Bytes(wire.Uint(wire.Uint(wire.Uint(nil, uint64(k.files.inEarlier)), k.sum), k.last), k.tail)
	if k.files.inLater > 0 {
		data = wire.Uint(data, uint64(k.files.inLater))
	}
	return func() []byte { return data }
}

// Load implements part.Large.
func (k *KeyLog) Load(data []byte) error {
	r := wire.Reader{Rest: data}
	k.files.inEarlier, k.sum, k.last, k.tail = int64(r.Below(1<<50)), r.Uint(), r.Uint(), append([]byte(nil), r.Bytes()...)
	if len(r.Rest) > 0 {
		k.files.inLater = int64(r.Below(1 << 50))
	}
	return r.Close()
}

// KeyFinder reads a KeyLog in the order of its entries. It must be closed.
type KeyFinder struct {
	Log  KeyLog
	file pagelog.Reader
	// next is the page after the one that rest is of. place and key are the pair that was read last, and asked is the last place looked for.
	next         int64
	rest         wire.Reader
	place, asked uint64
	key          []byte
}

// Close closes the file that it read last.
func (f *KeyFinder) Close() { f.file.Close() }

// AppendKey appends the key of the entry that has a serial, if the log has it from that party. It is quickest with serials that rise.
func (f *KeyFinder) AppendKey(dst []byte, serial uint64, byPayee bool) (_ []byte, err error) {
	place := placeOf(serial, byPayee)
	if place < f.asked {
		*f = KeyFinder{Log: f.Log, file: f.file}
	}
	f.asked = place
	for searched := false; f.place < place; {
		if len(f.rest.Rest) > 0 {
			f.place, f.key = f.place+f.rest.Uint(), f.rest.Bytes()
			continue
		}
		// Reading on costs less than a search, unless there may be more than a few pages to pass.
		const near = 1024
		if !searched && f.next <= f.Log.files.pages() && (f.next == 0 || place-f.place > near) {
			after, err := f.Log.files.search(&f.file, func(page []byte) bool { return (&wire.Reader{Rest: page}).Uint() > place })
			if f.next, searched = max(f.next, after-1), true; err != nil {
				return dst, err
			}
		}
		switch {
		case f.next > f.Log.files.pages():
			return dst, nil
		case f.next == f.Log.files.pages():
			f.rest.Rest = f.Log.tail
		default:
			if f.rest.Rest, err = f.Log.files.get(&f.file, f.next); err != nil {
				return dst, err
			}
		}
		f.next, f.place = f.next+1, 0
	}
	if f.place != place {
		return dst, nil
	}
	return keys.Expand(dst, f.key), nil
}
