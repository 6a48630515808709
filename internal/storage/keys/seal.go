package keys

import (
	"encoding/binary"

	"meridian.example/meridian/internal/base/disk"
)

// A checksum says that a page or a line of a filter is whole, and not that it is the right one. One in
// another's place would hide keys, and leave its file's checksum as it was. So in a table of
// placedVersion, each checksum is mixed with the table's id and the record's offset. In an earlier table a page
// is checked against its listing, and the filter, which nothing but the keys could check, is never read.
const placedVersion = 2

// PlaceSeals makes new tables of placedVersion, and has Maintain rewrite the others. Call it only once nothing will read the files that can't read those.
func (s *Store) PlaceSeals() { s.placed.Store(true) }

// planRewrite starts to rewrite an earlier table, if no merge is under way. So the merges that look-ups need always find a place.
func (s *Store) planRewrite() error {
	if len(s.merges) > 0 || !s.placed.Load() || s.aligned {
		return nil
	}
	for _, t := range s.tables {
		if inputs := []*table{t}; !t.placed && s.roomFor(inputs) {
			if t == s.open[t.family] {
				s.open[t.family] = nil
			}
			return s.startMerge(s.takeID(), inputs)
		}
	}
	return nil
}

// saltOf ties a table that is alike to its filters' seed. Two restores from one earlier copy write tables that have the same
// names, sizes and keys, and the filters of one would hide keys from the other.
func (s *Store) saltOf(e extent) uint64 {
	if e.alike() {
		return s.sharedSeed
	}
	return 0
}

// flipSeal turns the plain checksum of a record at an offset into the one that t stores, and back.
func (t *table) flipSeal(record []byte, offset int64) {
	if t.placed && len(record) >= disk.SumSize {
		sum, place := record[len(record)-disk.SumSize:], (t.salt^t.id<<40^uint64(offset))*0x9e3779b97f4a7c15
		binary.LittleEndian.PutUint32(sum, binary.LittleEndian.Uint32(sum)^uint32(place>>32))
	}
}

// unseal checks a record that was read from an offset, and gives it without its checksum.
func (t *table) unseal(record []byte, offset int64) ([]byte, error) {
	t.flipSeal(record, offset)
	return disk.Unseal(t.path, record)
}

// placeSeals readies the data of a section for its table, given the directory of its pages.
func (c *section) placeSeals(data []byte, directory []item) {
	flip := func(from, size int) { c.table.flipSeal(data[from:][:size], c.offset+int64(from)) }
	for i := range directory {
		flip(int(directory[i].record.Number), int(directory[i].record.Fields))
	}
	flip(c.pagesSize, c.directorySize)
	for line := range c.lines {
		flip(c.pagesSize+c.directorySize+line*lineSize, lineSize)
	}
}
