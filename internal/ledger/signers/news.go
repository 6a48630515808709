package signers

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/wire"
)

// News is what an outpost's status says of its list.
type News struct {
	// Sum stands for the whole list.
	Sum uint32
	// Record is one that another outpost may lack, or nil.
	Record *Record
}

// Sum is 0 only for an empty list.
func (l List) Sum() uint32 {
	if len(l) == 0 {
		return 0
	}
	var all []byte
	for _, r := range l {
		all = r.append(all)
	}
	return uint32(xxh3.Hash(all)) | 1
}

// Append encodes the news.
func (n News) Append(dst []byte) []byte {
	if dst = wire.Bool(binary.LittleEndian.AppendUint32(dst, n.Sum), n.Record != nil); n.Record != nil {
		dst = n.Record.append(dst)
	}
	return dst
}

func (r Record) append(dst []byte) []byte {
	dst, _ = binary.Append(wire.Uint(dst, r.Outpost), binary.LittleEndian, keyring.Warranted{Card: r.Card, Warrant: r.Warrant}) // its size is fixed
	dst = wire.Uint(wire.Uint(wire.Int(dst, r.Before.Reading), r.Before.Position), len(r.Before.Entries))
	for _, count := range r.Before.Entries {
		dst = wire.Uint(dst, count)
	}
	return dst
}

// ReadNews is the reverse of Append. The caller checks r for errors.
func ReadNews(r *wire.Reader) (n News) {
	_, _ = binary.Decode(r.Fixed(4), binary.LittleEndian, &n.Sum)
	if !r.Bool() {
		return n
	}
	n.Record = &Record{Outpost: entry.Outpost(r.Below(entry.MaxOutposts))}
	_, _ = binary.Decode(r.Fixed(binary.Size(keyring.Card{})), binary.LittleEndian, &n.Record.Card)
	_, _ = binary.Decode(r.Fixed(binary.Size(keyring.Warrant{})), binary.LittleEndian, &n.Record.Warrant)
	n.Record.Before = Reach{Reading: entry.Time(r.Int()), Position: entry.Position(r.Uint())}
	for range r.Below(entry.MaxOutposts + 1) {
		n.Record.Before.Entries = append(n.Record.Before.Entries, entry.Number(r.Uint()))
	}
	return n
}
