package workload

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"meridian.example/meridian/internal/base/entry"
)

// purchase makes one customer's payment to a shop.
func (h *habits) purchase() []Payment {
	p := Payment{From: h.person()}
	p.To = h.payee(p.From, firm)
	basket := h.rng
	if usual := h.traits(standingAmount, pair(p.From, uint32(p.To))); usual.Float64() < h.standing/2 {
		basket = usual
	}
	for range 1 + skewed(basket, 3) {
		p.Amount += h.price(basket, p.To)
	}
	switch style := h.traits(memoStyle, uint64(p.To)); style.IntN(6) {
	case 0:
		p.Memo = fmt.Sprintf("Order %d", style.IntN(90_000)+h.advance(Shops, p.To, 1))
	case 1:
		p.Memo = fmt.Sprintf("%s till %d", strings.ToUpper(h.word(style.IntN(h.vocabulary))), 1+h.rng.IntN(4))
	case 2:
		p.Memo = fmt.Sprintf("POS %06X", h.rng.IntN(1<<24))
	}
	return []Payment{p}
}

// price draws from a payee's price list.
func (h *habits) price(rng *rand.Rand, payee entry.Account) entry.Amount {
	list := h.traits(priceList, uint64(payee))
	item := h.traits(price, pair(payee, uint32(skewed(rng, 1+list.IntN(h.catalogue)))))
	amount := logNormal(item, float64(logNormal(list, 800, 0.8)), 0.7)
	step := []entry.Amount{5, 10, 50, 100}[list.IntN(4)]
	return (amount/step+1)*step - entry.Amount(list.IntN(2))
}

// paymentRun makes a firm's payments of some suppliers' invoices.
func (h *habits) paymentRun() (run []Payment) {
	payer := firm(h.rng, h.home)
	for range 1 + skewed(h.rng, 12) {
		supplier := h.payee(payer, someone)
		for range 1 + skewed(h.rng, 4) {
			p := Payment{From: payer, To: supplier}
			switch terms := h.traits(standingAmount, pair(payer, uint32(supplier))); {
			case terms.Float64() < h.standing:
				p.Amount = logNormal(terms, 40_000, 1.2)
			case terms.IntN(2) == 0:
				p.Amount = h.price(h.rng, supplier) * entry.Amount(1+skewed(h.rng, 50))
			default:
				p.Amount = logNormal(h.rng, float64(logNormal(terms, 30_000, 1.2)), 0.6)
			}
			p.Memo = h.invoiceNumber(supplier)
			run = append(run, p)
		}
	}
	return run
}

// invoiceNumber is a supplier's next. It skips those that went to customers elsewhere.
func (h *habits) invoiceNumber(supplier entry.Account) string {
	style := h.traits(memoStyle, uint64(supplier))
	number := style.IntN(200_000) + h.advance(Invoices, supplier, 1+skewed(h.rng, 1+skewed(style, 300)))
	initials := strings.ToUpper(h.word(style.IntN(h.vocabulary))[:2])
	switch style.IntN(5) {
	case 0:
		return fmt.Sprint(number)
	case 1:
		return fmt.Sprintf("INV-%07d", number)
	case 2:
		return fmt.Sprintf("%s/%d/60", initials, number)
	case 3:
		return fmt.Sprintf("Invoice %d, account %s%04d", number, initials, style.IntN(10_000))
	}
	return fmt.Sprintf("%s%06d", initials, number)
}

// payroll makes an employer's wages for one month.
func (h *habits) payroll() (run []Payment) {
	const tenure, raiseEvery = 60, 12 // months
	employer := firm(h.rng, h.home)
	month := h.advance(Wages, employer, 1)
	staff := h.traits(staffList, uint64(employer))
	style := staff.IntN(3)
	for post := range 2 + staff.IntN(h.staff) {
		hire := (month + staff.IntN(tenure)) / tenure
		if h.rng.Float64() < h.absence {
			continue
		}
		worker := h.traits(staffList, pair(employer, uint32(hire*h.staff*2+post)))
		p := Payment{From: employer, To: someone(worker, h.population.drawCommunity(employer, worker))}
		hourly := logNormal(worker, 1800, 0.35) + entry.Amount(month/raiseEvery%20*25)
		if p.Amount = hourly * 160; worker.Float64() >= h.standing {
			p.Amount = hourly * entry.Amount(120+h.rng.IntN(60))
		}
		switch style {
		case 0:
			p.Memo = fmt.Sprintf("Salary %d-%02d", 2060+month/12, 1+month%12)
		case 1:
			p.Memo = fmt.Sprintf("Pay period %d staff no %05d", month, worker.IntN(100_000))
		}
		run = append(run, p)
	}
	return run
}

// meterRound makes the payments of one operator's meters, in the order in which it reads them.
func (h *habits) meterRound() (run []Payment) {
	operator := firm(h.rng, h.home)
	meters := h.traits(staffList, pair(operator, 1<<31))
	tariff, style := logNormal(meters, 20, 1), meters.IntN(3)
	for range 2 + meters.IntN(h.staff) {
		p := Payment{From: someone(meters, h.home), To: operator}
		serial, units := meters.IntN(1_000_000), 1+skewed(meters, 200)
		if meters.Float64() >= h.standing {
			units += h.rng.IntN(1 + units/2)
		}
		if h.rng.Float64() < h.absence {
			continue
		}
		p.Amount = tariff * entry.Amount(units)
		switch style {
		case 0:
			p.Memo = fmt.Sprintf("meter %06d reading %d", serial, h.advance(Machines, p.From, units))
		case 1:
			p.Memo = fmt.Sprintf("dev=%05x;units=%d", serial, units)
		}
		run = append(run, p)
	}
	return run
}

// gift makes one person's payment to another.
func (h *habits) gift() []Payment {
	p := Payment{From: h.person()}
	p.To, p.Amount = h.payee(p.From, someone), logNormal(h.rng, 2000, 1)
	if step := []entry.Amount{1, 100, 500, 1000}[h.rng.IntN(4)]; step > 1 {
		p.Amount = (p.Amount/step + 1) * step
	}
	words := make([]string, skewed(h.rng, 9))
	for i := range words {
		words[i] = h.word(skewed(h.rng, h.vocabulary))
	}
	p.Memo = strings.Join(words, " ")
	return []Payment{p}
}

// word spells a word of the seed's own language, in one to four syllables.
func (h *habits) word(rank int) string {
	const consonants, vowels = "tnsrldhmcpbgfkwv", "eaoiu"
	rng := h.traits(spelling, uint64(rank))
	var word []byte
	for range 1 + rng.IntN(4) {
		word = append(word, consonants[skewed(rng, len(consonants))], vowels[skewed(rng, len(vowels))])
	}
	return string(word)
}
