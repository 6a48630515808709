package check

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"meridian.example/meridian/internal/base/entry"
)

// stretchEntries trades the 200 bytes of a mark against the 40 MB that are read again to look at one old entry.
const stretchEntries = 1 << 20

// A mark is a replay's place in a history. Two marks prove the stretch between them, so it can be read again by itself.
type mark struct {
	position entry.Position
	digest   []byte // the state of the history hash
	counts   []entry.Number
}

// resumed is nil for a mark that no replay made.
func (m *mark) resumed() hash.Hash {
	h := sha256.New()
	if h.(encoding.BinaryUnmarshaler).UnmarshalBinary(m.digest) != nil {
		return nil
	}
	return h
}

func (m *mark) hash() entry.Hash { return entry.Hash(m.resumed().Sum(nil)) }

func (m *mark) count(stream entry.Outpost) entry.Number {
	if int(stream) < len(m.counts) {
		return m.counts[stream]
	}
	return 0
}

// mark notes the place after the last entry that was read. It replaces an earlier end that is not at the end of a stretch.
func (r *replay) mark() {
	r.reader.hash()
	m := mark{position: r.reader.position}
	m.digest, _ = r.reader.digest.(encoding.BinaryMarshaler).MarshalBinary() // never fails
	for i := range r.streams {
		m.counts = append(m.counts, r.streams[i].count)
	}
	if n := len(r.marks) - 1; n >= 0 && (r.marks[n].position == m.position || r.marks[n].position%r.stretch() != 0) {
		r.marks = r.marks[:n]
	}
	r.marks = append(r.marks, m)
}

func (c *Checker) stretch() entry.Position { return cmp.Or(c.StretchEntries, stretchEntries) }

// A Stretch is part of a history that has been replayed, in this run or an earlier one.
type Stretch struct {
	replay   *replay
	from, to mark
}

// Numbers gives those that the stretch has of a stream.
func (s *Stretch) Numbers(stream entry.Outpost) entry.Range {
	return entry.Range{First: s.from.count(stream) + 1, Last: s.to.count(stream)}
}

// Open streams it in packed form. If it is read to its end and is not what was replayed, that is a finding.
func (s *Stretch) Open(ctx context.Context) (io.ReadCloser, error) {
	open := s.replay.history.Open
	if part := s.replay.history.Part; part != nil {
		open = func(ctx context.Context) (io.ReadCloser, error) { return part(ctx, s.from.position, s.to.position) }
	}
	source, err := open(ctx)
	return &provedReader{source, s, s.from.resumed()}, err
}

type provedReader struct {
	io.ReadCloser
	stretch *Stretch
	digest  hash.Hash
}

func (p *provedReader) Read(data []byte) (int, error) {
	n, err := p.ReadCloser.Read(data)
	p.digest.Write(data[:n])
	if s, r := p.stretch, p.stretch.replay; errors.Is(err, io.EOF) && entry.Hash(p.digest.Sum(nil)) != s.to.hash() {
		r.Fail(RulePrefix, "history of %s: the entries from position %d to %d are no longer those that were checked", r.network.Name(r.history.Outpost), s.from.position+1, s.to.position)
	}
	return n, err
}

func (r *replay) stretches() (all []Stretch) {
	for i := 1; i < len(r.marks); i++ {
		all = append(all, Stretch{r, r.marks[i-1], r.marks[i]})
	}
	return all
}

// wanted picks the stretches that have some entries.
type wanted struct {
	all    []Stretch
	picked map[int]bool
}

func (r *replay) wanted() wanted { return wanted{r.stretches(), map[int]bool{}} }

func (w wanted) number(stream entry.Outpost, n entry.Number) {
	i, _ := slices.BinarySearchFunc(w.all, n, func(s Stretch, n entry.Number) int { return cmp.Compare(s.to.count(stream), n) })
	w.picked[i] = true
}

func (w wanted) position(p entry.Position) {
	i, _ := slices.BinarySearchFunc(w.all, p, func(s Stretch, p entry.Position) int { return cmp.Compare(s.to.position, p) })
	w.picked[i] = true
}

// read visits the entries of the picked stretches, with their numbers.
func (w wanted) read(ctx context.Context, visit func(at *packedReader, e *record, n entry.Number)) error {
	for i := range w.all {
		if !w.picked[i] {
			continue
		}
		source, err := w.all[i].Open(ctx)
		if err != nil {
			return err
		}
		var counts [256]entry.Number
		copy(counts[:], w.all[i].from.counts)
		var e record
		reader := newPackedReader(source).from(&w.all[i].from)
		for err = reader.next(&e); err == nil; err = reader.next(&e) {
			counts[e.stream]++
			visit(reader, &e, counts[e.stream])
		}
		if source.Close(); !errors.Is(err, io.EOF) && !errors.Is(err, errCutShort) {
			return fmt.Errorf("second pass: %w", err)
		}
	}
	return nil
}

func (p *packedReader) from(m *mark) *packedReader {
	p.position, p.digest = m.position, m.resumed()
	return p
}

// resume takes up earlier progress, and compares the hashes and receipts that lie within it.
func (r *replay) resume(ctx context.Context) error {
	if err := r.load(r.resumed.data); err != nil {
		return err
	}
	r.summary.ResumedAt = r.resumed.Position
	w := r.wanted()
	var hashes []sighting
	for ; len(r.unreached) > 0 && r.unreached[0].position < r.resumed.Position; r.unreached = r.unreached[1:] {
		hashes = append(hashes, r.unreached[0])
		w.position(r.unreached[0].position)
	}
	receipts := make([][]held, 256)
	for i := range r.streams {
		for s := &r.streams[i]; len(s.unreached) > 0 && s.unreached[0].number <= s.count; s.unreached = s.unreached[1:] {
			receipts[i] = append(receipts[i], s.unreached[0])
			w.number(entry.Outpost(i), s.unreached[0].number)
		}
	}
	r.reader = newPackedReader(nil)
	compareHashes := func() {
		for ; len(hashes) > 0 && hashes[0].position <= r.reader.position; hashes = hashes[1:] {
			r.compareSighting(&hashes[0])
		}
	}
	compareHashes()
	return w.read(ctx, func(at *packedReader, e *record, n entry.Number) {
		r.reader = at
		compareHashes()
		receipts[e.stream] = r.compareReceipts(receipts[e.stream], e, n)
	})
}
