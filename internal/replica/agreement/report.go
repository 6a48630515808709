package agreement

import (
	"encoding/binary"

	"meridian.example/meridian/internal/base/wire"
)

// Report is what one replica tells another of its state.
type Report struct {
	// Latest is its last digest, and Confirmed one that it knows a majority to share. Either may be zero.
	Latest, Confirmed Point
	// Ready is the index of the last step whose background work has ended there.
	Ready uint64
	// Asks requests a report in return, once the receiver has confirmed Latest's index.
	Asks bool
}

// Append appends the report's encoding.
func (r Report) Append(dst []byte) []byte {
	for _, p := range [...]Point{r.Latest, r.Confirmed} {
		dst = binary.LittleEndian.AppendUint64(wire.Uint(dst, p.Index), p.Digest)
	}
	return wire.Bool(wire.Uint(dst, r.Ready), r.Asks)
}

// ReadReport reads what Append wrote.
func ReadReport(data []byte) (Report, error) {
	in := wire.Reader{Rest: data}
	point := func() (p Point) {
		p.Index = in.Uint()
		if digest := in.Fixed(8); digest != nil {
			p.Digest = binary.LittleEndian.Uint64(digest)
		}
		return p
	}
	r := Report{Latest: point(), Confirmed: point(), Ready: in.Uint(), Asks: in.Bool()}
	return r, in.Close()
}
