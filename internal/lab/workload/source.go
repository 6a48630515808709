package workload

import (
	"math/rand/v2"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

// Variant is a kind of traffic. Those other than Reference show whether a
// codec adapts to what it wasn't tuned on. Their payments are not funded.
type Variant string

// The variants. Each differs from Reference only as stated.
const (
	Reference Variant = "reference"
	// LongMemos gives every payment a sentence of up to 140 characters.
	LongMemos Variant = "long-memos"
	// HugeUniform draws accounts evenly, and amounts evenly up to the largest allowed.
	HugeUniform Variant = "huge-uniform"
	// MovingHotSet has nine in ten payers and payees among 200 accounts, which
	// are all replaced over 50,000 payments.
	MovingHotSet Variant = "moving-hot-set"
)

// Variants lists them all.
var Variants = []Variant{Reference, LongMemos, HugeUniform, MovingHotSet}

const (
	hotAccounts = 200
	hotShare    = 0.9
	hotStay     = 250 // payments until the next hot account is replaced
)

var sentenceWords = strings.Fields(`for the of and to with from per as agreed payment delivery
	oxygen water filter spare pump seal valve habitat module rover battery panel repair
	lease quarter monthly deposit balance final instalment contract survey ore sample cargo
	greenhouse seed nutrient medical training crew shift overtime bonus thanks urgent
	reçu Gebühr доставка 補給 north south dock airlock inspection licence insurance`)

// Source is an endless stream of one outpost's payments as ledger entries.
type Source struct {
	generator *Generator
	variant   Variant
	rate      float64
	now       entry.Time
	stamper   Stamper
	count     int
}

// Source starts a stream at home. It is stamped as a ledger would stamp Poisson
// arrivals from start on, when the whole network makes rate payments a mission second.
func (p *Population) Source(v Variant, home entry.Outpost, start entry.Time, rate float64) *Source {
	return &Source{generator: p.Generator(home, 0), variant: v, rate: rate * p.Share(home), now: start}
}

// Append appends the next n entries.
func (s *Source) Append(dst []entry.Entry, n int) []entry.Entry {
	for range n {
		s.now = s.now.Add(s.generator.Gap(s.rate))
		dst = append(dst, s.stamper.Entry(s.next(), s.now))
	}
	return dst
}

// Stamper turns one stream's payments into entries, as a ledger with no lead and the longest tick does.
type Stamper struct {
	accepted entry.Time
	stamp    entry.Stamp
}

// Entry stamps a payment that arrives at the time now.
func (s *Stamper) Entry(p Payment, now entry.Time) entry.Entry {
	s.accepted = max(s.accepted, network.OnTick(now, network.LongestTick, 0))
	s.stamp = max(entry.Stamp(s.accepted), s.stamp+1)
	return entry.Entry{Stamp: s.stamp, AcceptedAt: s.accepted, From: p.From, To: p.To, Amount: p.Amount, Memo: p.Memo}
}

func (s *Source) next() Payment {
	g := s.generator
	p := g.Next()
	s.count++
	switch s.variant {
	case LongMemos:
		p.Memo = sentence(g.rng)
	case HugeUniform:
		abroad := g.population.outposts[g.rng.IntN(g.population.Outposts())].accounts
		p.From = g.home.accounts[g.rng.IntN(len(g.home.accounts))]
		p.To = abroad[g.rng.IntN(len(abroad))]
		p.Amount = 1 + entry.Amount(g.rng.Int64N(int64(entry.MaxAmount)))
	case MovingHotSet:
		p.From, p.To = s.hot(p.From), s.hot(p.To)
	}
	return p
}

func (s *Source) hot(otherwise entry.Account) entry.Account {
	g := s.generator
	if g.rng.Float64() >= hotShare {
		return otherwise
	}
	return g.home.accounts[(s.count/hotStay+g.rng.IntN(hotAccounts))%len(g.home.accounts)]
}

func sentence(rng *rand.Rand) string {
	var text []byte
	for limit := 60 + rng.IntN(entry.MaxMemoRunes-60); ; {
		word := sentenceWords[rng.IntN(len(sentenceWords))]
		if rng.IntN(12) == 0 {
			word = "#" + strconv.Itoa(rng.IntN(100_000))
		}
		if len(text)+len(word) > limit {
			return string(text[:len(text)-1])
		}
		text = append(append(text, word...), ' ')
	}
}
