package keys

import (
	"slices"
)

// A builder makes one section at a time, from items given in order.
type builder struct {
	hasher      hasher
	filtering   hasher // that of the table's filters
	pageKeys    int
	sectionKeys int

	encoder   pageEncoder
	page      []item
	directory []item
	hashes    []uint64
	last      Key
	data      []byte
	filter    filter
	sum       uint64 // of the checks of all items that it has encoded
}

func (b *builder) count() int { return len(b.hashes) + len(b.page) }

func (b *builder) full() bool { return b.count() == b.sectionKeys }

// next returns the place for the next item, which the caller fills.
func (b *builder) next() *item {
	if len(b.page) == b.pageKeys {
		b.endPage()
	}
	b.page = slices.Grow(b.page, 1)[:len(b.page)+1]
	return &b.page[len(b.page)-1]
}

func (b *builder) endPage() {
	from := len(b.data)
	b.data = b.encoder.appendPage(b.data, b.page)
	for i := range b.page {
		it := &b.page[i]
		b.hashes, b.sum = append(b.hashes, b.filtering.hash(&it.key)), b.sum+it.record.check(b.hasher.hash(&it.key))
	}
	b.directory = append(b.directory, item{b.page[0].key, Record{Number: uint64(from), Fields: uint64(len(b.data) - from)}})
	b.last, b.page = b.page[len(b.page)-1].key, b.page[:0]
}

// finish appends the section, which must not be empty, to t. Its filter stays
// in b.filter until the next one is finished.
func (b *builder) finish(t *table) (*section, error) {
	b.endPage()
	c := &section{
		table: t, span: span{first: b.directory[0].key, last: b.last}, keys: len(b.hashes), lines: filterLines(len(b.hashes)),
		offset: t.size, pagesSize: len(b.data),
	}
	b.data = b.encoder.appendPage(b.data, b.directory)
	c.directorySize = len(b.data) - c.pagesSize
	b.filter = buildFilter(b.filter.words, b.hashes)
	data := b.filter.appendTo(b.data)
	c.placeSeals(data, b.directory)
	b.data, b.directory, b.hashes = data[:0], b.directory[:0], b.hashes[:0]
	t.add(c)
	return c, t.write(data)
}
