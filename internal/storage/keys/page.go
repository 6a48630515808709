package keys

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// A page is a sorted list of items, stored as columns. Each column has a fixed
// width in bits, so a page can be searched without being unpacked.
const (
	columnScope = iota
	columnForm
	columnCode
	columnFields
	columnNumber
	columnWords // and one more for each further word of the longest key
	maxColumns  = columnWords + keyWords

	// maxPageItems bounds what a page can make its reader allocate.
	maxPageItems = 1024
)

// A pageEncoder keeps its buffers between pages.
type pageEncoder struct{ columns [maxColumns][]uint64 }

// appendPage appends a sealed page of 1 to maxPageItems items.
func (e *pageEncoder) appendPage(dst []byte, items []item) []byte {
	// Accepted rows store their entry number less the page's lowest. That keeps the column
	// narrow when it also holds the small details of refusals.
	words, firstNumber := 0, ^uint64(0)
	for i := range items {
		words = max(words, wordsOf(items[i].key.form))
		if r := &items[i].record; r.Code == 0 {
			firstNumber = min(firstNumber, r.Number)
		}
	}
	columns := e.columns[:columnWords+words]
	for c := range columns {
		columns[c] = resize(columns[c], len(items))
	}
	for i := range items {
		k, r := &items[i].key, items[i].record
		if r.Code == 0 {
			r.Number -= firstNumber
		}
		e.columns[columnScope][i], e.columns[columnForm][i] = uint64(k.scope), uint64(k.form)
		e.columns[columnCode][i], e.columns[columnFields][i], e.columns[columnNumber][i] = uint64(r.Code), r.Fields, r.Number
		for w, word := range k.words[:words] {
			e.columns[columnWords+w][i] = word
		}
	}
	from := len(dst)
	dst = wire.Uint(dst, len(items))
	dst = wire.Uint(dst, words)
	dst = wire.Uint(dst, firstNumber)
	for _, values := range columns {
		dst = appendColumn(dst, values)
	}
	return disk.Seal(dst, from)
}

// appendColumn stores values as offsets from the lowest, without the low bits that are the
// same in all of them.
func appendColumn(dst []byte, values []uint64) []byte {
	low, high, differing := values[0], values[0], uint64(0)
	for _, v := range values {
		low, high, differing = min(low, v), max(high, v), differing|(v^values[0])
	}
	shift := uint(bits.TrailingZeros64(differing)) & 63
	width := uint(bits.Len64((high - low) >> shift))
	dst = append(wire.Uint(dst, low), byte(shift), byte(width))
	if width == 0 {
		return dst
	}
	size := (len(values)*int(width) + 7) / 8
	dst = slices.Grow(dst, size+8)
	out := dst[len(dst) : len(dst)+size+8]
	var pending uint64
	var used uint
	for _, v := range values {
		v = (v - low) >> shift
		pending |= v << (used & 63)
		if used += width; used >= 64 {
			binary.LittleEndian.PutUint64(out, pending)
			out, used = out[8:], used-64
			pending = v >> (width - used)
		}
	}
	binary.LittleEndian.PutUint64(out, pending)
	return dst[:len(dst)+size]
}

type column struct {
	packed       []byte // runs on to the end of the page, for whole-word loads
	low, mask    uint64
	shift, width uint
}

func (c *column) at(i int) uint64 {
	bit := uint(i) * c.width
	src := c.packed[bit/8:]
	if len(src) < 9 {
		var padded [9]byte
		copy(padded[:], src)
		src = padded[:]
	}
	v := binary.LittleEndian.Uint64(src)>>(bit%8) | uint64(src[8])<<1<<(63-bit%8)
	return c.low + v&c.mask<<(c.shift&63)
}

// A page reads items in place.
type page struct {
	count, words int
	firstNumber  uint64
	columns      [maxColumns]column
}

// parse points the page at data, which has passed its checksum.
func (p *page) parse(data []byte) error {
	r := wire.Reader{Rest: data}
	count, words := r.Uint(), r.Uint()
	p.count, p.words, p.firstNumber = int(count), int(words), r.Uint()
	if count < 1 || count > maxPageItems || words < 2 || words > keyWords {
		return disk.Corruptf("a page of keys has an impossible size")
	}
	for c := range columnWords + p.words {
		low, shift, width := r.Uint(), r.Below(64), r.Below(65)
		p.columns[c] = column{packed: r.Rest, low: low, mask: 1<<width - 1, shift: uint(shift), width: uint(width)}
		r.Fixed(int(count*width+7) / 8)
	}
	if r.Close() != nil {
		return disk.Corruptf("a page of keys has an impossible column")
	}
	return nil
}

func (p *page) key(i int, k *Key) {
	*k = Key{scope: entry.Account(p.columns[columnScope].at(i)), form: uint8(p.columns[columnForm].at(i))}
	for w := range p.words {
		k.words[w] = p.columns[columnWords+w].at(i)
	}
}

func (p *page) record(i int) Record {
	r := Record{Fields: p.columns[columnFields].at(i), Code: uint8(p.columns[columnCode].at(i)), Number: p.columns[columnNumber].at(i)}
	if r.Code == 0 {
		r.Number += p.firstNumber
	}
	return r
}

// items unpacks the whole page, into buf if it fits.
func (p *page) items(buf []item) []item {
	buf = resize(buf, p.count)
	for i := range buf {
		p.key(i, &buf[i].key)
		buf[i].record = p.record(i)
	}
	return buf
}

// floor returns the index of the last item at or below k, or -1, and whether
// that item has k itself.
func (p *page) floor(k *Key) (index int, equal bool) {
	var other Key
	index = sort.Search(p.count, func(i int) bool {
		if word := p.columns[columnWords].at(i); word != k.words[0] {
			return word > k.words[0]
		}
		p.key(i, &other)
		return k.less(&other)
	}) - 1
	if index >= 0 {
		p.key(index, &other)
	}
	return index, index >= 0 && other == *k
}
