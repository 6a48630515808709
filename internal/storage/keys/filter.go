package keys

import (
	"encoding/binary"

	"meridian.example/meridian/internal/base/disk"
)

// A section's filter is a split-block Bloom filter. A key picks one line, and sets one bit in
// each of the line's words. The nth words of all lines form a plane, which by itself rejects
// over half of the absent keys. Memory can therefore hold any number of a filter's planes, and
// each plane is about equally useful (journal/keys.md).
const (
	planes      = 8
	keysPerLine = 36
	lineSize    = 8*planes + disk.SumSize
)

func filterLines(keys int) int { return (keys + keysPerLine - 1) / keysPerLine }

func lineOf(hash uint64, lines int) int { return int(hash >> 32 * uint64(lines) >> 32) }

// A probe is the bit that a key sets in each plane.
type probe [planes]uint64

func (p *probe) set(hash uint64) {
	picks := mix(hash, mixB)
	for i := range p {
		p[i] = 1 << (picks & 63)
		picks >>= 6
	}
}

// passes reports whether the first words of a line admit the key.
func (p *probe) passes(line []uint64) bool {
	var missing uint64
	for i, word := range line {
		missing |= p[i%planes] &^ word
	}
	return missing == 0
}

// A filter is the first planes of a section's filter, line by line.
type filter struct {
	words  []uint64
	planes int
}

// buildFilter makes all the planes, in buf if it fits.
func buildFilter(buf, hashes []uint64) filter {
	lines := filterLines(len(hashes))
	f := filter{words: resize(buf, lines*planes), planes: planes}
	clear(f.words)
	var p probe
	for _, hash := range hashes {
		p.set(hash)
		line := (*[planes]uint64)(f.line(lineOf(hash, lines)))
		for i := range line {
			line[i] |= p[i]
		}
	}
	return f
}

func (f *filter) line(i int) []uint64 { return f.words[i*f.planes:][:f.planes] }

// appendTo seals each line by itself, so that one can be read alone.
func (f *filter) appendTo(dst []byte) []byte {
	for i := range len(f.words) / f.planes {
		for _, word := range f.line(i) {
			dst = binary.LittleEndian.AppendUint64(dst, word)
		}
		dst = disk.Seal(dst, len(dst)-8*f.planes)
	}
	return dst
}

// decodeLine fills line with the first words of an unsealed line.
func decodeLine(line []uint64, data []byte) {
	for i := range line {
		line[i] = binary.LittleEndian.Uint64(data[8*i:])
	}
}
