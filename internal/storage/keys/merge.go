package keys

import (
	"errors"
	"slices"
)

// maxMerges is how many merges may be under way at once. Having several lets small ones
// overtake a long one.
const maxMerges = 8

// A merge rewrites some tables as one, a section at a time. Look-ups use the
// inputs until it is complete.
type merge struct {
	inputs  []*table
	output  *table
	left    int        // keys not yet written
	waiting []*section // not yet reached, by first key; a cover stands for a chapter until that is reached
	heap    []head     // the sections being read, lowest key first
}

// A head is a cursor with a copy of its key's first word, which nearly always
// decides the order.
type head struct {
	word   uint64
	cursor *cursor
}

func (h head) item() *item { return &h.cursor.items[h.cursor.at] }

func (h head) less(o head) bool {
	if h.word != o.word {
		return h.word < o.word
	}
	return h.item().key.compare(&o.item().key) < 0
}

func (s *Store) startMerge(id uint64, inputs []*table) error {
	output, err := s.newTable(id, inputs[0].family)
	if err != nil {
		return err
	}
	m := &merge{inputs: inputs, output: output}
	for _, t := range inputs {
		t.merging = true
		m.left += t.keys
		for _, ch := range t.chapters {
			m.waiting = append(m.waiting, &ch.cover)
		}
	}
	slices.SortFunc(m.waiting, byFirstKey)
	s.merges = append(s.merges, m)
	return nil
}

// nextMerge gives the merge that is nearest its end, of those that may run, or nil.
func (s *Store) nextMerge() (next *merge) {
	for _, m := range s.merges {
		if (next == nil || m.left < next.left) && s.mayRun(m) {
			next = m
		}
	}
	return next
}

// stepMerge writes one section of the next merge.
func (s *Store) stepMerge() error {
	m := s.nextMerge()
	s.builder.filtering = s.hasherOf(m.output)
	for !s.builder.full() && !m.done() {
		if err := m.pop(&s.workReader, s.builder.next()); err != nil {
			return err
		}
	}
	c, err := s.builder.finish(m.output)
	if err != nil {
		return err
	}
	m.left -= c.keys
	s.mergeBudget -= c.keys
	if m.done() {
		return s.finishMerge(m)
	}
	return m.output.shelve()
}

func (m *merge) done() bool { return len(m.heap) == 0 && len(m.waiting) == 0 }

// pop moves the lowest remaining item into out.
func (m *merge) pop(r *reader, out *item) error {
	for len(m.waiting) > 0 && (len(m.heap) == 0 || m.waiting[0].first.less(&m.heap[0].item().key)) {
		if err := m.openNext(r); err != nil {
			return err
		}
	}
	top := m.heap[0]
	*out = *top.item()
	c := top.cursor
	if c.at++; c.at == len(c.items) {
		if len(c.pages) == 0 {
			last := len(m.heap) - 1
			if top, m.heap = m.heap[last], m.heap[:last]; last == 0 {
				return nil
			}
		} else if err := r.nextPage(c); err != nil {
			return err
		}
	}
	top.word = top.item().key.words[0]
	m.replaceTop(top)
	return nil
}

// openNext begins to read the first waiting section.
func (m *merge) openNext(r *reader) error {
	if err := m.waiting[0].verify(); err != nil {
		return err
	}
	if ch := m.waiting[0].chapter; ch != nil {
		sections, err := r.readChapter(ch)
		m.waiting = append(sections, m.waiting[1:]...)
		slices.SortFunc(m.waiting, byFirstKey)
		return err
	}
	c, err := r.openCursor(m.waiting[0])
	if err != nil {
		return err
	}
	if err := r.nextPage(c); err != nil {
		return err
	}
	m.waiting = m.waiting[1:]
	m.heap = append(m.heap, head{c.items[0].key.words[0], c})
	for i := len(m.heap) - 1; i > 0 && m.heap[i].less(m.heap[(i-1)/2]); i = (i - 1) / 2 {
		m.heap[i], m.heap[(i-1)/2] = m.heap[(i-1)/2], m.heap[i]
	}
	return nil
}

// replaceTop does what container/heap's Fix does. It avoids that package's calls through an
// interface, because it runs for every merged key.
func (m *merge) replaceTop(h head) {
	heap, i := m.heap, 0
	for child := 1; child < len(heap); child = 2*i + 1 {
		if child+1 < len(heap) && heap[child+1].less(heap[child]) {
			child++
		}
		if !heap[child].less(h) {
			break
		}
		heap[i], i = heap[child], child
	}
	heap[i] = h
}

// finishMerge puts the output in place of the inputs.
func (s *Store) finishMerge(m *merge) error {
	if err := m.output.writeContents(); err != nil {
		return err
	}
	m.inheritHeat()
	s.merges = slices.DeleteFunc(s.merges, func(o *merge) bool { return o == m })
	s.tables = append(slices.DeleteFunc(s.tables, func(t *table) bool { return slices.Contains(m.inputs, t) }), m.output)
	s.publish(m.output.family)
	var err error
	for _, t := range m.inputs {
		err = errors.Join(err, t.file.Close())
		if t.chapters = nil; t.listed == 0 {
			err = errors.Join(err, s.fs.Remove(t.path))
		} else {
			s.retired = append(s.retired, t)
		}
	}
	return errors.Join(err, s.planMemory(), s.planMerges())
}

// inheritHeat estimates how often the output's sections will be probed. A look-up that used to
// probe every overlapping section of the inputs will now probe only one.
func (m *merge) inheritHeat() {
	var heat float32
	var layers int
	for _, t := range m.inputs {
		layers += t.depth
		for _, ch := range t.chapters {
			heat += ch.heat()
		}
	}
	for _, ch := range m.output.chapters {
		ch.cover.heat, ch.sections = heat*float32(ch.count)/float32(layers*m.output.count), nil
	}
}
