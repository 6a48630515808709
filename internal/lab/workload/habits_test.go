package workload

import (
	"regexp"
	"slices"
	"strconv"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

func habitual(seed uint64, accounts, n int, habits ...Habit) []entry.Entry {
	return NewPopulation(Config{Seed: seed, Accounts: accounts, Habits: habits}).Stream(1, n, 0, PeakRate)
}

func TestHabitsMakeValidPaymentsFromTheirSeed(t *testing.T) {
	for _, accounts := range []int{2, 2000} {
		p := NewPopulation(Config{Seed: 1, Accounts: accounts})
		payments := habitual(1, accounts, 20_000, Habits...)
		for _, e := range payments {
			open := func(a entry.Account) bool { return a.Number() >= 1 && int(a.Number()) <= len(p.Accounts(a.Home())) }
			if e.From.Home() != 1 || !open(e.From) || !open(e.To) || e.From == e.To || e.Amount < 1 || e.Amount > entry.MaxAmount || !entry.ValidText(e.Memo) {
				t.Fatalf("%+v is not a valid payment", e)
			}
		}
		if !slices.Equal(payments, habitual(1, accounts, 20_000, Habits...)) || slices.Equal(payments, habitual(2, accounts, 20_000, Habits...)) {
			t.Error("the seed doesn't decide the payments")
		}
	}
}

// repeated is the share of payments whose feature has been seen before.
func repeated[T comparable](payments []entry.Entry, feature func(previous, e entry.Entry) T) float64 {
	seen := map[T]bool{}
	for i := 1; i < len(payments); i++ {
		seen[feature(payments[i-1], payments[i])] = true
	}
	return 1 - float64(len(seen))/float64(len(payments)-1)
}

func TestHabitsRepeatWhatTheReferenceDoesNot(t *testing.T) {
	prices := func(_, e entry.Entry) [4]int64 { return [4]int64{int64(e.To), int64(e.Amount)} }
	standing := func(_, e entry.Entry) [4]int64 { return [4]int64{int64(e.From), int64(e.To), int64(e.Amount)} }
	order := func(p, e entry.Entry) [4]int64 {
		return [4]int64{int64(p.From), int64(p.To), int64(e.From), int64(e.To)}
	}
	reference := habitual(1, 5000, 50_000)
	for habit, feature := range map[Habit]func(_, _ entry.Entry) [4]int64{Shops: prices, Invoices: standing, Wages: order, Machines: order} {
		if got, usual := repeated(habitual(1, 5000, 50_000, habit), feature), repeated(reference, feature); got < usual+0.2 {
			t.Errorf("%s repeat %.2f of the time, and the reference %.2f", habit, got, usual)
		}
	}
}

func TestASuppliersInvoiceNumbersRise(t *testing.T) {
	digits, last := regexp.MustCompile(`\d+`), map[entry.Account]int{}
	const n = 5000
	fell := 0
	for _, e := range habitual(1, 5000, n, Invoices) {
		number, _ := strconv.Atoi(digits.FindString(e.Memo))
		if number <= last[e.To] {
			fell++
		}
		last[e.To] = number
	}
	// A firm that would have paid itself pays someone else, with a number of its own.
	if fell > n/100 {
		t.Errorf("%d of %d numbers didn't rise", fell, n)
	}
}

func TestOpeningsFundHabitsWithRandomMemos(t *testing.T) {
	const payments = 20_000
	p := NewPopulation(Config{Seed: 1, Accounts: 200, Payments: payments, Habits: Habits, RandomMemos: 0.6})
	left := map[entry.Account]entry.Amount{}
	for _, o := range p.Openings() {
		left[o.Account] = o.Balance
	}
	random, stream := 0, p.Stream(1, int(payments*p.Share(1)), 0, PeakRate)
	for _, e := range stream {
		if left[e.From] -= e.Amount; left[e.From] < 0 || !entry.ValidText(e.Memo) {
			t.Fatalf("%+v would be refused", e)
		}
		if len(e.Memo) == RandomMemoBytes {
			random++
		}
	}
	if share := float64(random) / float64(len(stream)); share < 0.57 || share > 0.63 {
		t.Errorf("%.2f of the memos are random", share)
	}
}
