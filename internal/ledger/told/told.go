// Package told carries the leader's verdicts on cold data in a command of batches (R28): the record under each old key, or that
// it has none, each old entry that a row or a key names, a captured hold's details, and whether an account may have lost a key.
// A replica that lacks the files can then apply the command without them.
//
// A verdict is a fact that stays true, since records and entries never change. It changes no answer, and a replica that
// has the files ignores it. So the replicas' digests still show a leader that has gone wrong.
package told

import (
	"cmp"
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
	// These are from format 8 on.
	holdDetails
	lostKeys
)

// Sources is what the leader looks in.
type Sources struct {
	Home entry.Outpost
	Keys *keys.Store
	// OldEntry gives an entry only if some replica may lack it.
	OldEntry func(entry.ID) (_ entry.Entry, old bool, _ error)

	// The rest are nil if no command can ask for what they give.

	// Opening gives the entry that an atomic batch's key names in the outpost's scope, or the zero ID.
	Opening func(key string) (entry.ID, error)
	// Details gives those of an own hold that has the flag for them, or nil if they are lost.
	Details func(hold entry.ID) (_ *entry.Details, flagged bool, _ error)
	// MayHaveLostKey judges an account by the entries that had no keys in Generation.
	MayHaveLostKey func(entry.Account) (bool, error)
	Generation     uint64
}

// Gather gives the encoded verdicts for a batch. Those of several batches may be joined end to end.
//
// Only keys that rise with time can be cold. The ledger makes no such key of its own, so those that a batch can
// have looked up are the sender's, in the scopes of its rows and of the outpost.
func Gather(b *request.Batch, from Sources) (said []byte, _ error) {
	g := gatherer{Sources: from, old: from.Keys.Old()}
	if b.Atomic {
		g.key(entry.NewAccount(from.Home, 0), b.Key)
		g.opening(b.Key)
	}
	for i := range b.Requests {
		r := &b.Requests[i]
		if g.key(r.Scope(), r.Key); b.Atomic && (i == 0 || r.From != b.Requests[i-1].From) {
			g.key(r.From, b.Key)
			g.cancelled(r.From, b.Key)
		}
		if r.Of != nil {
			g.entry(*r.Of)
		}
		if r.Kind == request.Capture && r.Of != nil && r.Details.None() {
			g.details(*r.Of)
		} else if r.Kind == request.Cancel {
			g.lostKeys(r.Scope())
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
		g.said = wire.Bytes(appendID(append(g.said, namedEntry), id), block.Encode(nil, []entry.Entry{e}, nil))
	}
}

func (g *gatherer) opening(key string) {
	if g.Opening == nil || len(key) > keys.MaxText {
		return
	}
	if id, err := g.Opening(key); err != nil {
		g.err = err
	} else if id.Number != 0 {
		g.entry(id)
	}
}

func (g *gatherer) details(hold entry.ID) {
	if g.Details == nil {
		return
	}
	d, flagged, err := g.Details(hold)
	if err != nil {
		g.err = err
	} else if flagged {
		d = cmp.Or(d, new(entry.Details))
		g.said = append(appendID(append(g.said, holdDetails), hold), d.UETR[:]...)
		g.said = wire.Bytes(wire.Bytes(g.said, d.EndToEndID), d.Remittance)
	}
}

// cancelled follows one of an atomic batch's payers, whose cancellation of its key stands only if the payer has lost no key.
func (g *gatherer) cancelled(payer entry.Account, key string) {
	if g.MayHaveLostKey == nil || len(key) > keys.MaxText {
		return
	}
	if record, found, err := g.Keys.Lookup(new(keys.Make(payer, key))); err != nil {
		g.err = err
	} else if found && request.Reason(record.Code) == request.Cancelled {
		g.lostKeys(payer)
	}
}

func (g *gatherer) lostKeys(scope entry.Account) {
	if g.MayHaveLostKey == nil {
		return
	}
	if may, err := g.MayHaveLostKey(scope); err != nil {
		g.err = err
	} else {
		g.said = wire.Bool(wire.Uint(wire.Uint(append(g.said, lostKeys), scope), g.Generation), may)
	}
}

func appendID(dst []byte, id entry.ID) []byte {
	return wire.Uint(wire.Uint(wire.Uint(dst, id.Stream), id.Number), id.Incarnation)
}

func readID(in *wire.Reader) entry.ID {
	return entry.ID{Stream: entry.Outpost(in.Below(entry.MaxOutposts)), Number: entry.Number(in.Uint()), Incarnation: entry.Incarnation(in.Uint())}
}

// Verdicts are those of one command. They are decoded only if one is needed. Nil has none.
type Verdicts struct {
	said    []byte
	decode  sync.Once
	keys    map[keys.Key]keys.Verdict
	entries map[entry.ID]entry.Entry
	details map[entry.ID]entry.Details
	lost    map[keyless]bool
}

type keyless struct {
	scope      entry.Account
	generation uint64
}

// Read keeps said.
func Read(said []byte) *Verdicts { return &Verdicts{said: said} }

// read stops at anything that it doesn't know. The replica then fetches what it would have been told.
func (vs *Verdicts) read() {
	vs.keys, vs.entries = map[keys.Key]keys.Verdict{}, map[entry.ID]entry.Entry{}
	vs.details, vs.lost = map[entry.ID]entry.Details{}, map[keyless]bool{}
	for in := (wire.Reader{Rest: vs.said}); len(in.Rest) > 0 && in.Err() == nil; {
		switch kind := in.Byte(); kind {
		case unusedKey, usedKey:
			vs.readKey(&in, kind == usedKey)
		case namedEntry:
			id := readID(&in)
			if one, err := block.Decode(nil, in.Bytes(), nil); err == nil && len(one) == 1 && in.Err() == nil {
				vs.entries[id] = one[0]
			}
		case holdDetails:
			id, d := readID(&in), entry.Details{}
			copy(d.UETR[:], in.Fixed(len(d.UETR)))
			if d.EndToEndID, d.Remittance = string(in.Bytes()), string(in.Bytes()); in.Err() == nil {
				vs.details[id] = d
			}
		case lostKeys:
			if of, may := (keyless{entry.Account(in.Below(1 << 32)), in.Uint()}), in.Bool(); in.Err() == nil {
				vs.lost[of] = may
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

// Details gives those of a hold, or nil if they are lost.
func (vs *Verdicts) Details(hold entry.ID) (_ *entry.Details, told bool) {
	if vs == nil {
		return nil, false
	}
	vs.decode.Do(vs.read)
	d, told := vs.details[hold]
	return d.OrNil(), told
}

// MayHaveLostKey judges an account by the entries that had no keys in a generation.
func (vs *Verdicts) MayHaveLostKey(scope entry.Account, generation uint64) (may, told bool) {
	if vs != nil {
		vs.decode.Do(vs.read)
		may, told = vs.lost[keyless{scope, generation}]
	}
	return may, told
}
