package block

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// rowCoder is a filter in front of version 1. It finds an earlier row like each entry, in a
// dictionary of recent payments or in the block itself, and gives version 1 only the fields that the
// row doesn't predict. Like predictor, it handles only payments, and trusts its input.
type rowCoder struct {
	channel
	model      *Model
	rows       []row // a blank one, the dictionary, then the block so far
	dictionary int
	// The latest row of each pair and payee, by hash. The row itself says whether it is the right one.
	pairs, payees       []uint32
	newPairs, newPayees [4 * Size]uint16
	prices              []priceList
	rest                [3][]entry.Entry // accounts, amounts and memos for version 1
	refs                [Size]uint32     // the row of the same pair, or 0
	words               []string         // of free text, commonest first
	wordRanks           map[string]int
	text                []byte
	e                   encoder
	d                   decoder
}

type row struct {
	from, to entry.Account
	amount   entry.Amount
	memo     string
}

type priceList struct {
	payee  entry.Account
	counts [12]uint8
	prices [12]uint32
}

func rowHash(from, to entry.Account) int {
	h := pairKey(from, to) * 0x9e3779b97f4a7c15
	return int((h ^ h>>32) * 0x9e3779b97f4a7c15 >> 40)
}

func newRowCoder(blocks [][]entry.Entry, m *Model) *rowCoder {
	c := &rowCoder{channel: channel{symbolCoder: new(columnCoder)}, model: m, rows: make([]row, 1, 4+(len(blocks)+1)*Size)}
	c.pairs, c.payees, c.prices = make([]uint32, 1<<19), make([]uint32, 1<<17), make([]priceList, 1<<14)
	c.e.templates = map[string]int{}
	for _, b := range blocks {
		for _, e := range b {
			c.pairs[rowHash(e.From, e.To)&(len(c.pairs)-1)] = uint32(len(c.rows))
			h := rowHash(0, e.To)
			if e.Memo != "" {
				c.payees[h&(len(c.payees)-1)] = uint32(len(c.rows))
			}
			c.rows = append(c.rows, row{e.From, e.To, e.Amount, e.Memo})
			list := &c.prices[h&(len(c.prices)-1)]
			if list.payee != e.To && list.counts[0] <= 1 {
				*list = priceList{payee: e.To}
			}
			if list.payee == e.To {
				promote(list.prices[:], list.counts[:], uint32(e.Amount))
			}
		}
	}
	c.dictionary = len(c.rows)
	c.wordRanks = map[string]int{}
	for i := 1; i < len(c.rows); i += 3 {
		if memo := c.rows[i].memo; c.freeText(memo) {
			for word := range strings.SplitSeq(memo, " ") {
				c.wordRanks[word]++
			}
		}
	}
	c.words = slices.SortedFunc(maps.Keys(c.wordRanks), func(a, b string) int {
		return cmp.Or(c.wordRanks[b]-c.wordRanks[a], cmp.Compare(a, b))
	})
	for rank, word := range c.words {
		c.wordRanks[word] = rank + 1
	}
	return c
}

func (c *rowCoder) encode(entries []entry.Entry) []byte {
	for i := range c.rest {
		c.rest[i] = c.rest[i][:0]
	}
	c.open(nil)
	c.code(entries)
	e := &c.e
	c.model.prepare()
	e.extra.reset()
	e.out.reset()
	e.putTimes(entries)
	var memos memoCoding
	if len(c.rest[0]) > 0 {
		e.putAccounts(c.rest[0], c.model)
	}
	if len(c.rest[1]) > 0 {
		e.putAmounts(c.rest[1])
	}
	if len(c.rest[2]) > 0 {
		memos = *e.putMemos(c.rest[2], c.model)
	}
	e.out.putBool(memos.packed)
	for _, rest := range c.rest {
		e.out.put(uint64(len(rest)), 13)
	}
	for column, n := range c.lengths(len(entries)) {
		if n > 0 {
			e.column.encode(&e.out, e.columns[column][:n])
		}
	}
	e.out.putAll(&e.extra)
	return e.out.appendTo(wire.Bytes(wire.Bytes(nil, c.close()), memos.text))
}

func (c *rowCoder) lengths(n int) [columnCount]int {
	return [...]int{0, n, n, len(c.rest[0]), len(c.rest[0]), len(c.rest[1]), len(c.rest[2])}
}

func (c *rowCoder) decode(entries []entry.Entry, data []byte) {
	r, d := wire.Reader{Rest: data}, &c.d
	c.open(r.Bytes())
	text := r.Bytes()
	if d.reset(r.Rest); d.takeBool() {
		d.text = must(unpack(d.text, text))
		text = d.text
	}
	for i := range c.rest {
		c.rest[i] = slices.Grow(c.rest[i][:0], Size)[:d.take(13)]
	}
	for column, n := range c.lengths(len(entries)) {
		if n > 0 {
			d.column.decode(&d.bitReader, d.columns[column][:n])
		}
	}
	clear(c.rest[2])
	d.takeTimes(entries)
	if len(c.rest[0]) > 0 {
		d.takeAccounts(c.rest[0], c.model)
	}
	if len(c.rest[1]) > 0 {
		d.takeAmounts(c.rest[1])
	}
	if len(c.rest[2]) > 0 {
		d.takeMemos(c.rest[2], c.model, text)
	}
	c.code(entries)
}

// unpredicted passes an entry's field through version 1. at counts those that have passed.
func (c *rowCoder) unpredicted(field int, at *int, e *entry.Entry) *entry.Entry {
	if !c.decoding {
		c.rest[field] = append(c.rest[field], *e)
	}
	*at++
	return &c.rest[field][*at-1]
}

func (c *rowCoder) code(entries []entry.Entry) {
	c.rows = c.rows[:c.dictionary+len(entries)+3]
	clear(c.rows[c.dictionary:])
	clear(c.newPairs[:])
	clear(c.newPayees[:])
	c.codeAccounts(entries)
	c.codeAmounts(entries)
	c.codeMemos(entries)
}

// codeAccounts has the ways: 0 unpredicted, 1 the pair before, 2 to 4 a pair that followed it last time.
func (c *rowCoder) codeAccounts(entries []entry.Entry) {
	rows, cursor, at, last := c.rows, 0, 0, byte(0)
	for i := range entries {
		e, here := &entries[i], c.dictionary+i
		var way byte
		if !c.decoding {
			is := func(j int) bool { return rows[j].from == e.From && rows[j].to == e.To }
			switch {
			case is(here - 1):
				way = 1
			case cursor == 0:
			case is(cursor + 1):
				way = 2
			case is(cursor + 2):
				way = 3
			case is(cursor + 3):
				way = 4
			}
		}
		way = c.symbol(int(min(last, 2)), 0, way)
		last = way
		ref := here - 1
		if way > 1 {
			cursor += int(way) - 1
			ref = cursor
		}
		if way == 0 {
			u := c.unpredicted(0, &at, e)
			rows[here].from, rows[here].to = u.From, u.To
		} else {
			rows[here].from, rows[here].to = rows[ref].from, rows[ref].to
		}
		r := &rows[here]
		h := rowHash(r.from, r.to)
		slot := &c.newPairs[h&(len(c.newPairs)-1)]
		if way == 0 {
			if ref = c.dictionary + int(*slot) - 1; rows[ref].from != r.from || rows[ref].to != r.to {
				ref = int(c.pairs[h&(len(c.pairs)-1)])
			}
			if rows[ref].from == r.from && rows[ref].to == r.to {
				cursor = ref
			} else {
				ref = 0
			}
		}
		*slot, c.refs[i] = uint16(i+1), uint32(ref)
		if c.decoding {
			e.From, e.To = r.from, r.to
		}
	}
}

// refClass says where an entry's row of the same pair is: nowhere, just before it, or further back.
func (c *rowCoder) refClass(i int) int {
	switch int(c.refs[i]) {
	case 0:
		return 0
	case c.dictionary + i - 1:
		return 1
	}
	return 2
}

// codeAmounts has the ways: 0 unpredicted, 1 the pair's last, 2 the entry before's, then the payee's prices.
func (c *rowCoder) codeAmounts(entries []entry.Entry) {
	rows, at, last := c.rows, 0, byte(0)
	for i := range entries {
		e, here := &entries[i], c.dictionary+i
		pair, before := rows[c.refs[i]].amount, rows[here-1].amount
		list := &c.prices[rowHash(0, e.To)&(len(c.prices)-1)]
		var way byte
		switch {
		case c.decoding:
		case e.Amount == pair:
			way = 1
		case e.Amount == before:
			way = 2
		case list.payee == e.To && e.Amount < 1<<32:
			if j := slices.Index(list.prices[:], uint32(e.Amount)); j >= 0 && list.counts[j] > 1 {
				way = byte(3 + j)
			}
		}
		way = c.symbol(3+3*c.refClass(i)+int(min(last, 2)), 0, way)
		switch last = way; way {
		case 0:
			rows[here].amount = c.unpredicted(1, &at, e).Amount
		case 1:
			rows[here].amount = pair
		case 2:
			rows[here].amount = before
		default:
			rows[here].amount = entry.Amount(list.prices[way-3])
		}
		if c.decoding {
			e.Amount = rows[here].amount
		}
	}
}

func digitsValue(digits []byte) (v uint64) {
	for _, c := range digits {
		v = 10*v + uint64(c-'0')
	}
	return v
}

// editCost is about the bits that turn old into memo by changing its numbers, or -1 if none do.
func editCost(old, memo string) (cost int) {
	if len(old) != len(memo) {
		return -1
	}
	var a, b int64
	for i, digits := 0, 0; i <= len(memo); i++ {
		if i < len(memo) && isDigit(memo[i]) && isDigit(old[i]) {
			if digits++; digits > maxDigits {
				return -1
			}
			a, b = 10*a+int64(old[i]-'0'), 10*b+int64(memo[i]-'0')
			continue
		}
		if i < len(memo) && old[i] != memo[i] {
			return -1
		}
		cost += bits.Len64(zigzag(b - a))
		a, b, digits = 0, 0, 0
	}
	return cost
}

// freeText reports whether a memo is better given as words than as one of version 1's templates.
func (c *rowCoder) freeText(memo string) bool {
	c.model.prepare()
	_, template := c.model.templatePlaces[memo]
	return memo != "" && !template && !strings.ContainsAny(memo, "0123456789")
}

func (c *rowCoder) mostlyKnown(memo string) bool {
	known := 0
	for word := range strings.SplitSeq(memo, " ") {
		if c.wordRanks[word] > 0 {
			known += len(word) + 1
		}
	}
	return 2*known > len(memo)
}

// codeWords gives each word by its rank, or spells it.
func (c *rowCoder) codeWords(memo string) string {
	c.text = c.text[:0]
	rest := memo
	for count := c.number(50, 0, uint64(strings.Count(memo, " "))) + 1; count > 0; count-- {
		var word string
		var rank uint64
		if !c.decoding {
			word, rest, _ = strings.Cut(rest, " ")
			rank = uint64(c.wordRanks[word])
		}
		if rank = c.number(51, 0, rank); rank > 0 {
			c.text = append(append(c.text, c.words[rank-1]...), ' ')
			continue
		}
		for i, letter := 0, byte(0); letter != ' '; i++ {
			if letter = ' '; i < len(word) {
				letter = word[i]
			}
			letter = c.symbol(52, 0, letter)
			c.text = append(c.text, letter)
		}
	}
	if c.decoding {
		return string(c.text[:len(c.text)-1])
	}
	return memo
}

// codeMemos has the ways: 0 none, 1 unpredicted, 2 to 4 the memo of the pair, of the entry before or of
// the payee, 5 to 7 the same with other numbers, and 8 as words.
func (c *rowCoder) codeMemos(entries []entry.Entry) {
	rows, at, last := c.rows, 0, byte(0)
	var deltas [4]uint64
	for i := range entries {
		e, here := &entries[i], c.dictionary+i
		h := rowHash(0, e.To)
		slot := &c.newPayees[h&(len(c.newPayees)-1)]
		guess := func(g byte) string {
			ref := [...]int{int(c.refs[i]), here - 1, c.dictionary + int(*slot) - 1}[g]
			if g == 2 && rows[ref].to != e.To {
				ref = int(c.payees[h&(len(c.payees)-1)])
			}
			return rows[ref].memo
		}
		var way byte
		if !c.decoding && e.Memo != "" {
			way = 1
			for g, best := byte(0), 2*len(e.Memo)+8; g < 3; g++ {
				if old := guess(g); old == e.Memo {
					way = 2 + g
					break
				} else if cost := editCost(old, e.Memo); cost >= 0 && cost < best {
					way, best = 5+g, cost-2
				}
			}
		}
		if way == 1 && len(c.words) > 0 && c.freeText(e.Memo) && c.mostlyKnown(e.Memo) {
			way = 8
		}
		context := 4 * c.refClass(i)
		if rows[c.refs[i]].memo != "" || context == 0 {
			context += 1 + min(int(last+1)/3, 2)
		}
		way = c.symbol(12+context, 0, way)
		var memo string
		switch last = way; {
		case way == 0:
		case way == 1:
			memo = c.unpredicted(2, &at, e).Memo
		case way == 8:
			memo = c.codeWords(e.Memo)
		case way < 5:
			memo = guess(way - 2)
		default:
			c.text = append(c.text[:0], guess(way-5)...)
			count := 0
			numbersIn(c.text, func(digits []byte) {
				old, which := digitsValue(digits), min(count, 3)
				var delta uint64
				if offset := cap(c.text) - cap(digits); !c.decoding {
					delta = zigzag(int64(digitsValue([]byte(e.Memo[offset:offset+len(digits)])) - old))
				}
				symbol := 1 + bucketOf(delta)
				if delta == deltas[which] && delta != 0 {
					symbol = 0
				}
				if symbol = c.symbol(32+4*int(way-5)+which, 0, symbol); symbol > 0 {
					deltas[which] = c.lowBits(symbol-1, delta)
				}
				if c.decoding && deltas[which] != 0 {
					for j, v := len(digits)-1, old+uint64(unzigzag(deltas[which])); j >= 0; j, v = j-1, v/10 {
						digits[j] = '0' + byte(v%10)
					}
				}
				count++
			})
			if memo = e.Memo; c.decoding {
				memo = string(c.text)
			}
		}
		if rows[here].memo = memo; memo != "" {
			*slot = uint16(i + 1)
		}
		if c.decoding {
			e.Memo = memo
		}
	}
}

// matched codes each block by itself, with version 1's model and a dictionary of the blocks up to
// the one that trainTo names.
func matched(dictionary int, trainTo func(k int) int) design {
	return func(blocks [][]entry.Entry, t *tally, measure func(int, func() []byte, func([]entry.Entry, []byte))) {
		learned := -1
		var sender, receiver *rowCoder
		for k := max(len(blocks)/2-1, 0); k < len(blocks); k++ {
			if to := trainTo(k); to != learned {
				model, recent := noModel, blocks[max(0, to-dictionary):to]
				if to > 0 {
					model = trainOn(slices.Concat(blocks[max(0, to-maxTraining):to]...))
				}
				timed(&t.training, func() { sender = newRowCoder(recent, model) })
				learned, receiver, t.trained = to, newRowCoder(recent, model), t.trained+float64(len(recent)*Size)
				memory, stored := 32*cap(sender.rows)+4*(len(sender.pairs)+len(sender.payees))+64*len(sender.prices), 0
				for _, b := range recent {
					stored += len(Encode(nil, b, model))
					for _, e := range b {
						memory += len(e.Memo)
					}
				}
				t.memory, t.stored = max(t.memory, memory), max(t.stored, stored)
			}
			measure(k, func() []byte { return sender.encode(blocks[k]) }, func(out []entry.Entry, data []byte) { receiver.decode(out, data) })
			if k%7 == 0 {
				sender.encode(blocks[0]) // the receiver must not need any block that it missed
			}
		}
	}
}
