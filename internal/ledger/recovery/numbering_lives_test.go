package recovery_test

import (
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/closing"
	. "meridian.example/meridian/internal/ledger/ledgertest"
)

// restored gives Mars from a copy with some chosen accounts, after the closings that opened these lives. It is the last, and the others' openings are lost.
func restored(t *testing.T, chosen []uint32, lives ...entry.Incarnation) *Outpost {
	o := NewOutpost(t, Mars)
	for _, number := range chosen {
		openAccount(o, number)
	}
	return restore(t, o, lives...)
}

func restore(t *testing.T, o *Outpost, lives ...entry.Incarnation) *Outpost {
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: lives[len(lives)-1]}}))
	for i, life := range lives {
		cut := closing.Cut{Stream: Mars, Count: o.Count(Mars), Opens: life, Floor: o.Summary().Watermark.Time}
		c := &closing.Closing{ID: uint64(2*i + 2), Cuts: []closing.Cut{cut}, Needs: make([]closing.Prefix, 3)}
		Must(t, o.Control(ledger.Control{Move: &closing.Move{LastClosing: uint64(2 * i), Learn: c}}))
	}
	for _, peer := range []entry.Outpost{Earth, Ceres} {
		o.Step(ledger.Step{Watermarks: []ledger.StreamWatermark{{Stream: peer, Watermark: entry.Watermark{Time: 1}}}})
	}
	o.Tick(0)
	return o
}

func firstNumber(o *Outpost) uint32 {
	a := openAccount(o, 0)
	Want(o.T, "an opening that names no account", a.Outcome, ledger.Accepted)
	return a.Account.Number()
}

// The first life would begin at a chosen account, and so begins elsewhere.
func TestNoLifeNumbersWhereAnEarlierOneMayHave(t *testing.T) {
	const first, others = 7, 60
	chosen := []uint32{firstNumber(restored(t, nil, first))}
	lost := firstNumber(restored(t, chosen, first))
	for life := range entry.Incarnation(others) {
		if next := firstNumber(restored(t, chosen, first, first+1+life)); next >= lost && next < lost+1_000_000 {
			t.Errorf("life %d begins at %d, and the lost one began at %d", first+1+life, next, lost)
		}
	}
}

func TestNoNumberIsGivenNearAnAccountThatWasKept(t *testing.T) {
	place := firstNumber(restored(t, nil, 7))
	if next := firstNumber(restored(t, []uint32{place - 1, entry.MaxAccountNumber}, 7)); next == place {
		t.Errorf("%d was given, which follows an account whose number was chosen", next)
	}
}

func TestNoNumberIsGivenWhereAllMayHaveBeenUsed(t *testing.T) {
	var everywhere []uint32
	for number := uint32(1_000_000); number <= entry.MaxAccountNumber; number += 1_000_000 {
		everywhere = append(everywhere, number)
	}
	o := restored(t, everywhere, 7)
	o.UntilSnapshot()
	o.Crash()
	Want(t, "an opening that names no account", openAccount(o, 0).Reason, ledger.NoAccountNumbers)
	Want(t, "one that does", openAccount(o, 20_000_001).Outcome, ledger.Accepted)
}

// Any life whose numbering stood in a bank's range went on at that range's end.
func TestNumberingKeepsClearOfBanksAndOfWhatFollowsThem(t *testing.T) {
	for life := entry.Incarnation(1); life <= 20; life++ {
		o := NewOutpost(t, Mars)
		o.Charter("10000000-49999999")
		o.Charter("50000000-50999999")
		if life%2 == 0 {
			openAccount(o, 50_000_000)
		}
		if next := firstNumber(restore(t, o, 100+life, life)); next < 52_000_000 {
			t.Errorf("life %d begins at %d", life, next)
		}
	}
}

// The lost life may have had the same bank, and gone on at the end of its range.
func TestNumberingJumpsOverNoBankAfterARestore(t *testing.T) {
	t.Run("in format 5", func(t *testing.T) { jumpsOverNoBank(t, ledger.Format5) })
	t.Run("in the newest format", func(t *testing.T) { jumpsOverNoBank(t, ledger.NewestFormat) })
}

func jumpsOverNoBank(t *testing.T, restoredIn ledger.Format) {
	const bank, after = "100-49999999", 50_000_000
	covered := 0
	for life := entry.Incarnation(1); life <= 10; life++ {
		o := NewOutpost(t, Mars)
		o.Writes = restoredIn
		stood := firstNumber(restore(t, o, life))
		o.Writes = ledger.NewestFormat
		if o.Charter(bank); stood >= after {
			Want(t, "the next number beyond the bank", firstNumber(o), stood+1)
			continue
		}
		covered++
		Want(t, "an opening that names no account", openAccount(o, 0).Reason, ledger.NoAccountNumbers)
		Want(t, "one that does", openAccount(o, 60_000_000).Outcome, ledger.Accepted)
	}
	Want(t, "whether any life stood in the range", covered > 0, true)
}

func TestNumbersLastForTwentyRestores(t *testing.T) {
	for first := entry.Incarnation(1); first < 200; first += 20 {
		var lives []entry.Incarnation
		for i := range entry.Incarnation(20) {
			lives = append(lives, first+i)
		}
		firstNumber(restored(t, nil, lives...))
	}
}

func TestLimitANumberThatNoCopyHintsAtCanBeGivenAgain(t *testing.T) {
	given := firstNumber(restored(t, nil, 7))
	lost := openAccount(NewOutpost(t, Mars), given)
	knowntest.Limit(t, lost.Outcome == ledger.Accepted, "the life before could not open %d by name", given)
}

func TestATailsOpeningIsKeptWhereBanksHaveEveryPlace(t *testing.T) {
	for _, bank := range []string{"10000000-67108863", "100-66200000"} {
		numbers := map[entry.Account]bool{}
		for life := entry.Incarnation(1); life <= 10; life++ {
			o := NewOutpost(t, Mars)
			o.Charter(bank)
			o.Commit(ledger.TailMark(), nil)
			opening := ledger.Request{Kind: entry.Open, To: Account(Mars, 0), Memo: "Bob", Key: "bob"}
			payment := ledger.Request{From: Account(Mars, 1), To: o.Request(opening).Account, Amount: 5, Key: "gift"}
			Want(t, "the payment", o.Request(payment).Outcome, ledger.Accepted)
			restore(t, o, life)
			again := o.Request(opening)
			if !again.Replayed || !o.Request(payment).Replayed || numbers[again.Account] {
				t.Errorf("beside the bank %s, life %d lost the tail or gave another life's number: %+v", bank, life, again)
				break
			}
			numbers[again.Account] = true
			Want(t, "a new opening that names no account", openAccount(o, 0).Reason, ledger.NoAccountNumbers)
		}
	}
}

func TestNumberingThatFormat5TookPastABankMovesOnInFormat6(t *testing.T) {
	const bank, after = "100-49999999", 50_000_000
	jumped := 0
	for life := entry.Incarnation(1); life <= 10; life++ {
		o := NewOutpost(t, Mars)
		o.Writes = ledger.Format5
		o.Charter(bank)
		stood := firstNumber(restore(t, o, life))
		o.Writes = ledger.NewestFormat
		if next := firstNumber(o); stood != after {
			Want(t, "whether numbering goes on where it stood, or else clear of the bank", next == stood+1 || stood < after+1_000_000, true)
		} else if jumped++; next < after+1_000_000 {
			t.Errorf("life %d gives %d, where the lost life had gone on too", life, next)
		}
	}
	Want(t, "whether any life jumped the bank", jumped > 0, true)
}
