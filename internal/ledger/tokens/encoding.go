package tokens

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/wire"
)

// record is an encoded token: 8 bytes of id, a byte of flags, and then the other fields behind their length.
type record []byte

const (
	tokenHeader     = 9
	tokenRevoked    = 1 << 0
	tokenReadOnly   = 1 << 1
	tokenRotated    = 1 << 2 // a generation follows the label
	tokenByAdmin    = 1 << 3
	tokenHasIssuer  = 1 << 4 // the fields end with the 8 bytes of its id
	tokenEndsIssued = 1 << 5
	tokenHasPerson  = 1 << 6 // a name follows any generation
)

func encodeToken(t *Token) record {
	var flags byte
	if t.Revoked {
		flags |= tokenRevoked
	}
	if t.ReadOnly {
		flags |= tokenReadOnly
	}
	if t.ByAdmin {
		flags |= tokenByAdmin
	}
	if t.EndsIssued {
		flags |= tokenEndsIssued
	}
	fields := make([]byte, 0, 64)
	for _, at := range [...]time.Time{t.Expires, t.Issued} {
		fields = wire.Uint(wire.Int(fields, at.Unix()), at.Nanosecond())
	}
	fields = wire.Uint(wire.Uint(wire.Uint(fields, t.Account), t.Burst), t.PerSecond)
	fields = wire.Bytes(wire.Bytes(fields, t.Role), t.Label)
	if t.Generation != 0 {
		flags, fields = flags|tokenRotated, wire.Uint(fields, t.Generation)
	}
	if t.Person != "" {
		flags, fields = flags|tokenHasPerson, wire.Bytes(fields, t.Person)
	}
	if !t.Accounts.Empty() {
		fields = wire.Bytes(fields, t.Accounts.String())
	}
	if t.Issuer != 0 {
		flags, fields = flags|tokenHasIssuer, binary.LittleEndian.AppendUint64(fields, uint64(t.Issuer))
	}
	return wire.Bytes(append(binary.LittleEndian.AppendUint64(make([]byte, 0, tokenHeader+2+len(fields)), uint64(t.ID)), flags), fields)
}

// cutToken takes the first record off data. It gives nil if there is no whole one.
func cutToken(data []byte) (_ record, rest []byte) {
	if len(data) <= tokenHeader {
		return nil, data
	}
	size, n := binary.Uvarint(data[tokenHeader:])
	if n <= 0 || size > uint64(len(data)-tokenHeader-n) {
		return nil, data
	}
	end := tokenHeader + n + int(size)
	return data[:end], data[end:]
}

func (r record) id() ID { return ID(binary.LittleEndian.Uint64(r)) }

func (r record) revoked() bool { return r[8]&tokenRevoked != 0 }

func (r record) endsIssued() bool { return r[8]&tokenEndsIssued != 0 }

func (r record) issuer() ID {
	if r[8]&tokenHasIssuer == 0 {
		return 0
	}
	return ID(binary.LittleEndian.Uint64(r[len(r)-8:]))
}

func (r record) fields() wire.Reader {
	outer := wire.Reader{Rest: r[tokenHeader:]}
	return wire.Reader{Rest: outer.Bytes()}
}

func readTime(in *wire.Reader) time.Time { return time.Unix(in.Int(), int64(in.Uint())).UTC() }

func (r record) expires() time.Time {
	in := r.fields()
	return readTime(&in)
}

func (r record) decode() Token {
	in := r.fields()
	t := Token{
		ID: r.id(), Revoked: r.revoked(), ReadOnly: r[8]&tokenReadOnly != 0, ByAdmin: r[8]&tokenByAdmin != 0, Expires: readTime(&in), Issued: readTime(&in),
		Account: entry.Account(in.Uint()), Burst: in.Uint(), PerSecond: in.Uint(), Role: string(in.Bytes()), Label: string(in.Bytes()),
		Issuer: r.issuer(), EndsIssued: r.endsIssued(),
	}
	if r[8]&tokenRotated != 0 {
		t.Generation = keyring.Generation(in.Uint())
	}
	if r[8]&tokenHasPerson != 0 {
		t.Person = string(in.Bytes())
	}
	if len(in.Rest) > 0 && t.Issuer == 0 { // no bank's token has an issuer
		_ = t.Accounts.UnmarshalText(in.Bytes()) // encodeToken wrote it
	}
	return t
}

// Read reads the records of a Checkpoint behind their total length, and keeps no reference to them.
func Read(in *wire.Reader) *Table {
	ts := new(Table)
	for data := in.Bytes(); len(data) > 0; {
		first, _ := cutToken(data)
		if first == nil {
			in.Fail()
			break
		}
		size := 0
		for r, rest := cutToken(data); r != nil && bucketOf(r.id()) == bucketOf(first.id()); r, rest = cutToken(rest) {
			size += len(r)
		}
		ts.active().replace(bucketOf(first.id()), slices.Clone(data[:size]))
		data = data[size:]
	}
	return ts
}

// UnmarshalJSON reads the form that a version 1 snapshot has: an object of tokens by id.
func (ts *Table) UnmarshalJSON(text []byte) error {
	var tokens map[ID]*Token
	err := json.Unmarshal(text, &tokens)
	for _, t := range tokens {
		if t != nil {
			ts.Put(t)
		}
	}
	return err
}
