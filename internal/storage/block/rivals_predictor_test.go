package block

import (
	"bytes"
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/entry"
)

// The first column of each group. A group has one column for each of its contexts.
const (
	colGap       = 0
	colPayer     = 1  // 7
	colPayee     = 8  // 24
	colAmount    = 32 // 16
	colUnit      = 48 // 2
	colMagnitude = 50 // 8
	colMemo      = 58 // 16
	colDigits    = 74 // 27
	colDelta     = 101
	colRank      = 110 // payers, payees, amounts, templates, words
	colHome      = 115 // 2
	colAccount   = 117 // 2
	colWords     = 119
	colLetter    = 120 // 2
)

// parsedMemo is a memo with up to three runs of digits taken out. Each leaves a byte that no text
// has, which says how long it was.
type parsedMemo struct {
	template string
	numbers  [3]uint32
}

const digitMark = 0xf5

type payerState struct {
	payees            [16]uint32
	counts            [16]uint8
	memo              parsedMemo
	last, next        entry.Account // its last payee, and the payer that came after it
	payeeWay, memoWay byte
}

type payeeState struct {
	prices                        [24]uint32
	counts                        [24]uint8
	memo                          parsedMemo
	unit                          uint32
	amountWay, memoWay, magnitude byte
	digitWays                     [3]byte
}

type pairState struct {
	memo                          parsedMemo
	amounts                       [3]uint32
	unit                          uint32
	nextPayer, nextPayee          entry.Account
	amountWay, memoWay, magnitude byte
	digitWays                     [3]byte
}

// predictor guesses each field of a payment from what the payer, the payee and the pair did before,
// and codes which guess was right. It handles only payments whose stamps follow from their times,
// and trusts its input.
type predictor struct {
	channel
	payers     table[payerState]
	payees     table[payeeState]
	pairs      table[pairState]
	nextAmount table[uint32]
	accounts   [2]*ranking[entry.Account]
	amounts    *ranking[entry.Amount]
	texts      [2]*ranking[string] // templates and words

	previous                               entry.Entry
	previousMemo                           parsedMemo
	previousPayer                          *payerState
	previousPair                           *pairState
	payerWay, payeeWay, amountWay, memoWay byte
	text                                   []byte
}

func newPredictor(coder symbolCoder, log int) *predictor {
	return &predictor{
		channel: channel{symbolCoder: coder},
		payers:  newTable[payerState](log - 2), payees: newTable[payeeState](log - 2),
		pairs: newTable[pairState](log), nextAmount: newTable[uint32](log),
		accounts: [2]*ranking[entry.Account]{newRanking[entry.Account](), newRanking[entry.Account]()},
		amounts:  newRanking[entry.Amount](), texts: [2]*ranking[string]{newRanking[string](), newRanking[string]()},
	}
}

// frozen is a copy that forgets each block when it ends, so that blocks decode in any order.
func (p *predictor) frozen(coder symbolCoder) *predictor {
	return &predictor{
		channel: channel{symbolCoder: coder},
		payers:  p.payers.frozen(), payees: p.payees.frozen(), pairs: p.pairs.frozen(), nextAmount: p.nextAmount.frozen(),
		accounts: [2]*ranking[entry.Account]{p.accounts[0].frozen(), p.accounts[1].frozen()},
		amounts:  p.amounts.frozen(), texts: [2]*ranking[string]{p.texts[0].frozen(), p.texts[1].frozen()},
	}
}

func (p *predictor) size() (all, used int) {
	for _, part := range []interface{ size() (int, int) }{&p.payers, &p.payees, &p.pairs, &p.nextAmount, p.accounts[0], p.accounts[1], p.amounts, p.texts[0], p.texts[1]} {
		a, u := part.size()
		all, used = all+a, used+u
	}
	return all, used
}

func (p *predictor) encode(entries []entry.Entry) []byte {
	p.open(nil)
	p.code(entries)
	return p.close()
}

func (p *predictor) decode(entries []entry.Entry, data []byte) {
	clear(entries)
	p.open(data)
	p.code(entries)
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (p *predictor) code(entries []entry.Entry) {
	p.payers.block++
	p.payees.block++
	p.pairs.block++
	p.nextAmount.block++
	for _, r := range []interface{ beginBlock() }{p.accounts[0], p.accounts[1], p.amounts, p.texts[0], p.texts[1]} {
		r.beginBlock()
	}
	tick := uint64(1e9)
	for i := 0; !p.decoding && i < len(entries) && tick > millisecond; i++ {
		tick = gcd(uint64(entries[i].AcceptedAt), tick)
	}
	tick = p.raw(tick, 30)
	p.previous = entry.Entry{AcceptedAt: entry.Time(p.raw(uint64(entries[0].AcceptedAt), 63))}
	p.previous.Stamp = entry.Stamp(p.previous.AcceptedAt) - 1 + entry.Stamp(p.raw(uint64(entries[0].Stamp)-uint64(entries[0].AcceptedAt), 16))
	p.previousPayer, p.previousPair, p.previousMemo = new(payerState), new(pairState), parsedMemo{}
	p.payerWay, p.payeeWay, p.amountWay, p.memoWay = 0, 0, 0, 0
	for i := range entries {
		e := entries[i]
		e.AcceptedAt = p.previous.AcceptedAt + entry.Time(tick*p.number(colGap, 0, uint64(e.AcceptedAt-p.previous.AcceptedAt)/tick))
		e.Stamp = max(entry.Stamp(e.AcceptedAt), p.previous.Stamp+1)
		e.From = p.codePayer(e.From)
		payer := p.payers.get(uint64(e.From))
		e.To = p.codePayee(payer, e.From, e.To)
		payee, pair := p.payees.get(uint64(e.To)), p.pairs.get(pairKey(e.From, e.To))
		e.Amount = p.codeAmount(payee, pair, &e)
		e.Memo = p.codeMemo(payer, payee, pair, e.Memo)
		p.previous, p.previousPayer, p.previousPair = e, payer, pair
		if p.decoding {
			entries[i] = e
		}
	}
}

func pairKey(from, to entry.Account) uint64 { return uint64(from)<<32 | uint64(to) }

func (p *predictor) codeAccount(side int, detail byte, a entry.Account) entry.Account {
	r := p.accounts[side]
	var symbol byte
	var n uint64
	if !p.decoding {
		symbol, n, _ = r.find(a, uint64(a))
	}
	got, listed := r.name(&p.channel, colRank+side, detail, symbol, n)
	if !listed {
		home := p.symbol(colHome+side, 0, byte(a.Home()))
		got = entry.NewAccount(entry.Outpost(home), uint32(p.number(colAccount+side, home, uint64(a.Number()))))
	}
	r.use(got, uint64(got))
	return got
}

// A way is which guess was right, from 1, or 0 if none was.
func (p *predictor) codePayer(from entry.Account) entry.Account {
	guesses := [3]entry.Account{p.previous.From, p.previousPair.nextPayer, p.previousPayer.next}
	way := byte(slices.Index(guesses[:], from) + 1)
	// A batch may skip one of its usual payers.
	skip := func() entry.Account { return p.pairs.get(pairKey(guesses[1], p.previous.To)).nextPayer }
	if !p.decoding && way == 0 && p.payerWay > 1 && skip() == from {
		way = 4
	}
	context := p.payerWay
	if context == 1 && guesses[1] != 0 {
		context = 5
	} else if context > 1 && guesses[1] == 0 {
		context = 6
	}
	way = p.symbol(colPayer+int(context), min(p.payeeWay, 7), way)
	if p.decoding && p.payerWay > 1 && (way == 0 || way == 4) {
		skip() // a look-up changes the table, so both ends must make it
	}
	switch way {
	case 0:
		from = p.codeAccount(0, p.payerWay, from)
	case 4:
		from = skip()
	default:
		from = guesses[way-1]
	}
	if way != 1 && (way != 4 || p.previousPair.nextPayer == 0) {
		p.previousPair.nextPayer, p.previousPayer.next = from, from
	}
	p.payerWay = way
	return from
}

func payeeClass(way byte) byte { return [...]byte{0, 1, 2, 3, 3, 4, 5}[min(way, 6)] }

func (p *predictor) codePayee(payer *payerState, from, to entry.Account) entry.Account {
	lastPair := p.previousPair
	if p.payerWay != 1 {
		lastPair = p.pairs.get(pairKey(from, payer.last))
	}
	// Only a payer that has lately kept to an order is guessed to do so again.
	ordered := p.payerWay == 1 || payer.payeeWay == 3 || payer.payeeWay == 4
	var guesses [4]entry.Account
	if p.payerWay != 0 || payer.payeeWay == 1 {
		guesses[0] = p.previous.To
	}
	if ordered {
		guesses[1], guesses[2] = payer.last, lastPair.nextPayee
		if guesses[2] != 0 {
			guesses[3] = p.pairs.get(pairKey(from, guesses[2])).nextPayee
		}
	}
	way := byte(slices.Index(guesses[:], to) + 1)
	if i := slices.Index(payer.payees[:], uint32(to)); way == 0 && i >= 0 {
		way = byte(5 + i)
	}
	context := int(payeeClass(payer.payeeWay))
	switch {
	case p.payerWay == 1 && guesses[2] == 0:
		context += 6
	case p.payerWay == 1:
		context += 12
	case p.payerWay > 1:
		context = 18
	default: // by how much is known of the payer
		context = min(bits.Len8(payer.counts[0]), 4) + 19*min(int(payer.counts[5]/2), 1)
		if payer.payeeWay == 1 {
			context = 5
		}
	}
	switch way = p.symbol(colPayee+context, payeeClass(p.payeeWay), way); {
	case way == 0:
		to = p.codeAccount(1, p.payerWay, to)
	case way < 5:
		to = guesses[way-1]
	default:
		to = entry.Account(payer.payees[way-5])
	}
	if to != payer.last && way != 4 {
		lastPair.nextPayee = to
	}
	if to != payer.last || p.payerWay != 1 {
		promote(payer.payees[:], payer.counts[:], uint32(to))
	}
	payer.last, payer.payeeWay, p.payeeWay = to, way, way
	return to
}

// The ways to give an amount, after 0 for a number and 1 to 5 for the guesses.
const (
	amountRanked = 6
	amountPrice  = 7
)

func amountClass(way byte) byte { return [...]byte{1, 2, 3, 3, 4, 5, 6, 7}[min(way, 7)] }

func (p *predictor) codeAmount(payee *payeeState, pair *pairState, e *entry.Entry) entry.Amount {
	amount, known := e.Amount, pair.amounts[0] != 0
	guesses := [5]uint32{pair.amounts[0], pair.amounts[1], pair.amounts[2], uint32(p.previous.Amount)}
	next := new(uint32)
	if e.From == p.previous.From || e.To == p.previous.To {
		next = p.nextAmount.get(uint64(e.To)<<32 ^ uint64(p.previous.Amount))
	}
	guesses[4] = *next
	unit, magnitude, context := uint64(pair.unit), pair.magnitude, int(pair.amountWay)
	if !known {
		unit, magnitude, context = uint64(payee.unit), payee.magnitude, 8+int(payee.amountWay)
	}
	units := [...]uint64{1, 10, 100, 500, max(unit, 1)}
	var way, symbol, u byte
	var n uint64
	if !p.decoding {
		for i := range units {
			if uint64(amount)%units[i] == 0 && units[i] > units[u] && (i != 1 || unit%5 == 0) {
				u = byte(i)
			}
		}
		cost := bits.Len64(uint64(amount) / units[u])
		if amount < 1<<32 {
			way = byte(slices.Index(guesses[:], uint32(amount)) + 1)
			if i := slices.Index(payee.prices[:], uint32(amount)); way == 0 && i >= 0 {
				way = byte(amountPrice + i)
			}
		}
		if way == 0 {
			var rankCost int
			if symbol, n, rankCost = p.amounts.find(amount, uint64(amount)); rankCost+2 < cost {
				way = amountRanked
			}
		}
	}
	switch way = p.symbol(colAmount+context, p.amountWay+8*min(p.payerWay, 2), way); {
	case way == 0:
		u = p.symbol(colUnit+int(min(unit/4, 1)), byte(bits.Len64(unit)), u)
		v := uint64(amount) / units[u]
		// A size is given relative to the last one, once sizes have proved steady.
		column, expected := colMagnitude+int(u), byte(0)
		if magnitude&128 != 0 {
			column, expected = colMagnitude+5+int(u/4), magnitude&127-byte(log2(units[u])>>7)-64
		}
		amount = entry.Amount(units[u] * p.lowBits(p.symbol(column, u, bucketOf(v)-expected)+expected, v))
	case way < amountRanked:
		amount = entry.Amount(guesses[way-1])
	case way == amountRanked:
		amount, _ = p.amounts.name(&p.channel, colRank+2, 0, symbol, n)
	default:
		amount = entry.Amount(payee.prices[way-amountPrice])
	}
	if way == 0 || way == amountRanked {
		p.amounts.use(amount, uint64(amount))
	}
	short, size := uint32(amount), bucketOf(uint64(amount))
	if way != 1 {
		if known {
			pair.unit = uint32(gcd(uint64(short), uint64(pair.amounts[0])))
		} else {
			pair.unit = payee.unit
		}
		if way != 2 {
			pair.amounts[2] = pair.amounts[1]
		}
		pair.amounts[0], pair.amounts[1] = short, pair.amounts[0]
		payee.unit = uint32(gcd(uint64(short), uint64(payee.prices[0])))
		promote(payee.prices[:], payee.counts[:], short)
	}
	steady := func(last byte) byte {
		if last&127-size+1 <= 2 || last&128 != 0 && last&127-size+3 <= 6 {
			return size | 128
		}
		return size
	}
	pair.magnitude, payee.magnitude = steady(magnitude), steady(payee.magnitude)
	if way != 4 {
		*next = short
	}
	p.amountWay = amountClass(way)
	if pair.amountWay = p.amountWay; !known {
		payee.amountWay = p.amountWay
	}
	return amount
}

func (p *predictor) parse(memo string) (m parsedMemo, template []byte) {
	p.text = p.text[:0]
	for i, count := 0, 0; i < len(memo); {
		end, v := i, uint32(0)
		for ; end < len(memo) && end < i+9 && isDigit(memo[end]); end++ {
			v = 10*v + uint32(memo[end]-'0')
		}
		letter := func(i int) bool { return i >= 0 && i < len(memo) && memo[i]|32-'a' < 26 }
		if end > i && count < len(m.numbers) && (end-i > 4 || !letter(i-1) && !letter(end)) {
			p.text, m.numbers[count] = append(p.text, digitMark+byte(end-i)), v
			count++
		} else {
			end = max(end, i+1)
			p.text = append(p.text, memo[i:end]...)
		}
		i = end
	}
	return m, p.text
}

// The ways to give a memo: 0 for none, 1 to 3 for a guess, 4 to 6 for a guess's template, or this.
const memoOther = 7

func (p *predictor) codeMemo(payer *payerState, payee *payeeState, pair *pairState, memo string) string {
	guesses := [3]*parsedMemo{&pair.memo, &payee.memo, &payer.memo}
	var m parsedMemo
	var way byte
	if memo != "" {
		var template []byte
		m, template = p.parse(memo)
		way = memoOther
		for i := 2; i >= 0; i-- {
			if g := guesses[i]; g.template == string(template) {
				if m.template = g.template; g.numbers == m.numbers {
					way = byte(1 + i)
				} else if way > 3 {
					way = byte(4 + i)
				}
			}
		}
		if way == memoOther {
			m.template = string(template)
		}
	}
	context, detail := int(pair.memoWay)-1, p.memoWay+8*min(p.payerWay, 1)+16*min(p.amountWay/2, 1)
	if context < 0 {
		if context = 7 + int(payee.memoWay); p.payerWay == 1 && p.memoWay%3 == 0 || payee.memoWay == 0 {
			context = 8 + int(p.memoWay)
		}
	}
	switch way = p.symbol(colMemo+context, detail, way); {
	case way == memoOther:
		m.template = p.codeText(0, m.template)
	case way > 3:
		m.template = guesses[way-4].template
	case way > 0:
		m = *guesses[way-1]
	}
	p.text = p.text[:0]
	for i, count := 0, 0; i < len(m.template); i++ {
		digits := int(m.template[i]) - digitMark
		if digits <= 0 {
			p.text = append(p.text, m.template[i])
			continue
		}
		if way > 3 {
			m.numbers[count] = p.codeDigits(guesses, payee, pair, &m, count, digits)
		}
		if p.decoding {
			p.text = append(p.text, "000000000"[:digits]...)
			for j, v := len(p.text)-1, m.numbers[count]; v > 0; j, v = j-1, v/10 {
				p.text[j] += byte(v % 10)
			}
		}
		count++
	}
	if p.memoWay, pair.memoWay, payee.memoWay = way, way+1, way+1; way != 0 {
		pair.memo, payee.memo, payer.memo = m, m, m
	}
	if p.decoding {
		return string(p.text)
	}
	return memo
}

// codeDigits codes a memo's number: 0 in full, 1 to 3 as a guess's, 4 to 6 a little above it, and
// 7 to 9 a little below.
func (p *predictor) codeDigits(guesses [3]*parsedMemo, payee *payeeState, pair *pairState, m *parsedMemo, i, digits int) uint32 {
	v, way, best := m.numbers[i], byte(0), int(digitBits(digits))-3
	var delta uint32
	for g := 0; g < 3 && !p.decoding; g++ {
		if guesses[g].template != m.template {
			continue
		}
		last := guesses[g].numbers[i]
		d, w, cost := v-last, byte(4+g), 0
		if v < last {
			d, w, cost = last-v, byte(7+g), 2
		} else if v == last {
			w, cost = byte(1+g), -4
		}
		if cost += bits.Len32(d); cost < best {
			way, best, delta = w, cost, d
		}
	}
	context := pair.digitWays[i]
	if context == 0 {
		context = payee.digitWays[i]
	}
	switch way = p.symbol(colDigits+9*i+int(min(context, 8)), byte(digits), way); {
	case way == 0:
		if p.decoding {
			v = uint32(p.r.takeBelow(powersOfTen[digits]))
		} else {
			p.w.putBelow(uint64(v), powersOfTen[digits])
		}
	case way < 4:
		v = guesses[way-1].numbers[i]
	case way < 7:
		v = guesses[way-4].numbers[i] + 1 + uint32(p.number(colDelta+int(way-4)+3*min(i, 1), byte(digits), uint64(delta-1)))
	default:
		v = guesses[way-7].numbers[i] - 1 - uint32(p.number(colDelta+6, way, uint64(delta-1)))
	}
	pair.digitWays[i], payee.digitWays[i] = way+1, way+1
	return v
}

// codeText codes a template (level 0) by rank or as words, and a word (level 1) by rank or as letters.
func (p *predictor) codeText(level int, text string) string {
	r := p.texts[level]
	var symbol byte
	var n uint64
	if !p.decoding {
		symbol, n, _ = r.find(text, xxh3.HashString(text))
	}
	got, listed := r.name(&p.channel, colRank+3+level, 0, symbol, n)
	switch {
	case listed:
	case level == 0:
		var room [16]string
		words := room[:0]
		for count := p.number(colWords, 0, uint64(strings.Count(text, " "))) + 1; count > 0; count-- {
			var word string
			word, text, _ = strings.Cut(text, " ")
			words = append(words, p.codeText(1, word))
		}
		got = strings.Join(words, " ")
	default:
		var room [64]byte
		letters := room[:0]
		for c := byte(' '); ; letters = append(letters, c) {
			next := byte(' ')
			if len(letters) < len(text) {
				next = text[len(letters)]
			}
			if c = p.symbol(colLetter+bytes.IndexByte([]byte("aeiou"), c)>>8&1, c, next-' ') + ' '; c == ' ' {
				break
			}
		}
		got = string(letters)
	}
	r.use(got, xxh3.HashString(got))
	return got
}
