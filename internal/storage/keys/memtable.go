package keys

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/warm"
)

const (
	// A slot's low bits hold a row's number, counted from 1, and its high bits hold part of
	// the row's hash.
	slotRowBits = 20
	slotRowMask = 1<<slotRowBits - 1

	// wordsPerRow is the size of a row in words. Long keys' extra words count as one row for
	// each wordsPerRow of them.
	wordsPerRow = 6
)

// A row is an item in a memtable. Few keys have more than two words, so the others are kept in
// memtable.tails.
type row struct {
	head           [2]uint64
	fields, number uint64
	scope          entry.Account
	tail           uint32 // where the other words begin in tails
	hash           uint32
	form, code     uint8
}

// A memtable is a hash table of recent keys, with no pointers for the garbage
// collector to follow. Once frozen it is only read.
type memtable struct {
	rows  []row
	tails []uint64
	slots []uint32 // linear probing, at most half full
	sum   uint64   // of the rows' checks

	// alignsWith is Align's seed, if this is the last memtable before it.
	alignsWith *uint64
}

// load is the memory in use, in rows.
func (m *memtable) load() int { return len(m.rows) + len(m.tails)/wordsPerRow }

func (m *memtable) reset() {
	clear(m.slots)
	m.rows, m.tails, m.sum, m.alignsWith = m.rows[:0], m.tails[:0], 0, nil
}

func (m *memtable) tailOf(r *row) []uint64 {
	return m.tails[r.tail:][:wordsOf(r.form)-len(r.head)]
}

func (m *memtable) get(k *Key, hash uint64) (Record, bool) {
	if len(m.rows) == 0 {
		return Record{}, false
	}
	mask := uint32(len(m.slots) - 1)
	for i := uint32(hash); ; i++ {
		slot := m.slots[i&mask]
		if slot == 0 {
			return Record{}, false
		}
		if (slot^uint32(hash))>>slotRowBits != 0 {
			continue
		}
		r := &m.rows[slot&slotRowMask-1]
		if r.head == [2]uint64(k.words[:]) && r.scope == k.scope && r.form == k.form &&
			slices.Equal(m.tailOf(r), k.words[2:wordsOf(k.form)]) {
			return Record{Fields: r.fields, Code: r.code, Number: r.number}, true
		}
	}
}

func (m *memtable) put(k *Key, hash uint64, record Record) {
	if 2*len(m.rows) == len(m.slots) {
		m.grow()
	}
	m.rows = m.rows[:len(m.rows)+1]
	r := &m.rows[len(m.rows)-1]
	r.head, r.scope, r.form = [2]uint64(k.words[:]), k.scope, k.form
	r.fields, r.number, r.code = record.Fields, record.Number, record.Code
	r.tail, r.hash = uint32(len(m.tails)), uint32(hash)
	if n := wordsOf(k.form); n > len(r.head) {
		m.tails = append(m.tails, k.words[len(r.head):n]...)
	}
	m.sum += record.check(hash)
	m.place(r.hash, len(m.rows))
}

func (m *memtable) place(hash uint32, number int) {
	mask := uint32(len(m.slots) - 1)
	i := hash
	for m.slots[i&mask] != 0 {
		i++
	}
	m.slots[i&mask] = hash&^slotRowMask | uint32(number)
}

// grow doubles the table. Memtables are reused, so this happens only shortly after the store
// opens.
func (m *memtable) grow() {
	m.slots = make([]uint32, max(2*len(m.slots), 16))
	m.rows = append(make([]row, 0, len(m.slots)/2), m.rows...)
	for i := range m.rows {
		m.place(m.rows[i].hash, i+1)
	}
}

func (m *memtable) item(i uint32, into *item) {
	r := &m.rows[i]
	into.key = Key{scope: r.scope, form: r.form}
	into.key.words[0], into.key.words[1] = r.head[0], r.head[1]
	if wordsOf(r.form) > len(r.head) {
		copy(into.key.words[len(r.head):], m.tailOf(r))
	}
	into.record = Record{Fields: r.fields, Code: r.code, Number: r.number}
}

func (m *memtable) compare(i, j uint32) int {
	var a, b item
	m.item(i, &a)
	m.item(j, &b)
	return a.key.compare(&b.key)
}

// warmSlot starts to fetch the slot at which the search for a hash begins.
func (m *memtable) warmSlot(hash uint64) {
	if len(m.slots) > 0 {
		warm.At(&m.slots[hash&uint64(len(m.slots)-1)])
	}
}

// warmRows starts to fetch the rows of some ranks.
func (m *memtable) warmRows(ranks []uint64) {
	for _, rank := range ranks {
		r := &m.rows[rowOf(rank)]
		warm.At(r)
		warm.At(&r.code) // it may lie across two cache lines
	}
}

// resize returns a slice of length n with any content, in s if it fits.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
