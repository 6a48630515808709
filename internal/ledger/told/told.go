// Package told carries the leader's verdicts on cold data in a command of batches (R28): the record under each old key, or that
// it has none, and each old entry that a row names. A replica that lacks the files can then apply the command without them.
//
// A verdict is a fact that stays true, since records and entries never change. It changes no answer, and a replica that
// has the files ignores it. So the replicas' digests still show a leader that has gone wrong.
package told

import (
	"encoding/binary"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/keys"
)

// The kinds of verdict.
const (
	unusedKey = iota + 1
	usedKey
	namedEntry
)

// Sources is what the leader looks in.
type Sources struct {
	Home entry.Outpost
	Keys *keys.Store
	// OldEntry gives an entry only if some replica may lack it.
	OldEntry func(entry.ID) (_ entry.Entry, old bool, _ error)
}

// Gather gives the encoded verdicts for a batch. Those of several batches may be joined end to end.
//
// Only keys that rise with time can be cold. The ledger makes no such key of its own, so those that a batch can
// have looked up are the sender's, in the scopes of its rows and of the outpost.
func Gather(b *request.Batch, from Sources) (said []byte, _ error) {
	g := gatherer{Sources: from, old: from.Keys.Old()}
	if b.Atomic {
		g.key(entry.NewAccount(from.Home, 0), b.Key)
	}
	for i := range b.Requests {
		r := &b.Requests[i]
		if g.key(r.Scope(), r.Key); b.Atomic && (i == 0 || r.From != b.Requests[i-1].From) {
			g.key(r.From, b.Key)
		}
		if r.Of != nil {
			g.entry(*r.Of)
		}
	}
	return g.said, g.err
}

// A gatherer goes on after a failure, so that all that the batch lacks is sent for at once.
type gatherer struct {
	Sources
	old  func(*keys.Key) bool
	said []byte
	err  error
}

func (g *gatherer) key(scope entry.Account, text string) {
	if g.old == nil || len(text) > keys.MaxText {
		return
	}
	k := keys.Make(scope, text)
	if !g.old(&k) {
		return
	}
	v, err := g.Keys.Judge(&k)
	if err != nil {
		g.err = err
		return
	}
	kind := byte(unusedKey)
	if v.Found {
		kind = usedKey
	}
	if g.said = keys.AppendText(wire.Uint(append(g.said, kind), scope), text); v.Found {
		g.said = wire.Uint(append(wire.Words(g.said, v.Fields), v.Code), v.Number)
	} else {
		g.said = wire.Uint(g.said, v.Tables)
	}
}

func (g *gatherer) entry(id entry.ID) {
	e, old, err := g.OldEntry(id)
	if err != nil {
		g.err = err
	} else if old {
		g.said = wire.Uint(wire.Uint(wire.Uint(append(g.said, namedEntry), id.Stream), id.Number), id.Incarnation)
		g.said = wire.Bytes(g.said, block.Encode(nil, []entry.Entry{e}, nil))
	}
}

// Verdicts are those of one command. They are decoded only if one is needed. Nil has none.
type Verdicts struct {
	said    []byte
	decode  sync.Once
	keys    map[keys.Key]keys.Verdict
	entries map[entry.ID]entry.Entry
}

// Read keeps said.
func Read(said []byte) *Verdicts { return &Verdicts{said: said} }

// read stops at anything that it doesn't know. The replica then fetches what it would have been told.
func (vs *Verdicts) read() {
	vs.keys, vs.entries = map[keys.Key]keys.Verdict{}, map[entry.ID]entry.Entry{}
	for in := (wire.Reader{Rest: vs.said}); len(in.Rest) > 0 && in.Err() == nil; {
		switch kind := in.Byte(); kind {
		case unusedKey, usedKey:
			vs.readKey(&in, kind == usedKey)
		case namedEntry:
			id := entry.ID{Stream: entry.Outpost(in.Below(entry.MaxOutposts)), Number: entry.Number(in.Uint()), Incarnation: entry.Incarnation(in.Uint())}
			if one, err := block.Decode(nil, in.Bytes(), nil); err == nil && len(one) == 1 && in.Err() == nil {
				vs.entries[id] = one[0]
			}
		default:
			return
		}
	}
}

func (vs *Verdicts) readKey(in *wire.Reader, found bool) {
	var k keys.Key
	scope := entry.Account(in.Below(1 << 32))
	rest, err := k.Read(scope, in.Rest)
	if err != nil {
		in.Fail()
		return
	}
	v := keys.Verdict{Found: found}
	if in.Rest = rest; !found {
		v.Tables = in.Uint()
	} else if fields := in.Fixed(8); fields != nil {
		v.Record = keys.Record{Fields: binary.LittleEndian.Uint64(fields), Code: in.Byte(), Number: in.Uint()}
	}
	if in.Err() == nil {
		vs.keys[k] = v
	}
}

// Key implements keys.Told.
func (vs *Verdicts) Key(k *keys.Key) (v keys.Verdict, told bool) {
	if vs != nil {
		vs.decode.Do(vs.read)
		v, told = vs.keys[*k]
	}
	return v, told
}

// Entry gives the entry that has an id.
func (vs *Verdicts) Entry(id entry.ID) (e entry.Entry, told bool) {
	if vs != nil {
		vs.decode.Do(vs.read)
		e, told = vs.entries[id]
	}
	return e, told
}
