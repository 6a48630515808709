package money

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
)

// seen is all that a caller can tell of an account.
type seen struct {
	available, final entry.Amount
	sums
	ahead Ahead
}

// playInstalls makes the same steps, payments and reads whenever the rows are reached. It calls begun after each Install. Unless the credits
// of format 7 are deferred, they are given at once. It gives the hashes after every command, and what every read saw.
func playInstalls(b *bank, lock sync.Locker, deferred bool, begun func(step int)) (digests []hashes, reads []seen) {
	random := rand.New(rand.NewPCG(3, 4))
	total := func() entry.Total { return entry.Total{Lo: random.Uint64() >> random.IntN(64)} } // some sums pass 64 bits
	account := func(n int) entry.Account { return entry.NewAccount(entry.Outpost(n%2), uint32(1+n*20)) }
	flows := func(accounts int) (some []history.Flow) {
		for n := random.IntN(3); n < accounts; n += 1 + random.IntN(2) {
			f := history.Flow{Account: account(n), RemoteIn: total()}
			f.Out = f.RemoteIn.Plus(total())
			f.In = f.Out.Plus(entry.Total{Lo: random.Uint64N(1000)})
			some = append(some, f)
		}
		return some
	}
	command := func(do func()) {
		lock.Lock()
		defer lock.Unlock()
		do()
		digests = append(digests, hashes{accounts: b.Hash(), credits: b.CreditsHash()})
	}
	var last []history.Flow
	for step := range 6 {
		accounts := 20_000 + 8000*step // so that each step names new ones
		fresh, h := flows(accounts), &advice.Header{Through: entry.Stamp(10 + step), Counts: make([]entry.Number, 2)}
		var arrived, advised []advice.Credit
		for _, f := range fresh {
			if f.Account.Home() == 0 && b.linear && random.IntN(3) == 0 {
				arrived = append(arrived, advice.Credit{Account: f.Account, Total: f.RemoteIn})
			}
			if f.Account.Home() == 0 && b.linear && random.IntN(3) == 0 {
				advised = append(advised, advice.Credit{Account: f.Account, Total: b.FinalCredit(f.Account).Plus(f.RemoteIn)})
			}
		}
		b.Reached = h.Through - 2
		verdict := b.Judge()()
		parts := []Prepared{b.PreparePending(history.MovesOf(fresh...)), b.PrepareFinal(history.MovesOf(last...))}
		last = fresh
		command(func() {
			if b.End(&verdict); deferred {
				plain, special := b.Sifter().Sift(h, advised)
				b.Clear(h, special)
				parts = append(parts, b.PrepareArrived(arrived), b.PrepareAdvised(h, plain))
			} else {
				b.Arrive(arrived)
				b.Clear(h, b.News(advised))
			}
			b.Install(parts...)
			begun(step)
		})
		var ids []entry.Account // as a step reads them: shard by shard, whatever their homes
		for n, shard := 0, history.ShardOf(account(random.IntN(accounts))); n < accounts; n++ {
			if history.ShardOf(account(n))/8 == shard/8 {
				ids = append(ids, account(n))
			}
		}
		slices.SortStableFunc(ids, func(a, b entry.Account) int { return cmp.Compare(history.ShardOf(a), history.ShardOf(b)) })
		finals := make([]entry.Amount, len(ids))
		b.ReadFinal(ids, finals)
		for _, final := range finals {
			reads = append(reads, seen{final: final})
		}
		for range 30 {
			from, to := account(2*random.IntN(accounts/2)), account(random.IntN(2*accounts))
			command(func() {
				e := &entry.Entry{Kind: entry.Payment, From: from, To: to, Amount: 5}
				b.Pend(e)
				if b.Book(e); step >= 3 {
					b.Clear(&advice.Header{Through: 9, Counts: make([]entry.Number, 2)}, []advice.Credit{{Account: from, Total: b.FinalCredit(from).Plus(total())}})
				}
				for _, id := range []entry.Account{from, to, account(random.IntN(accounts))} {
					if a := b.table.Find(id); a != nil {
						reads = append(reads, seen{a.Available, a.Final, b.sumsOf(id), b.Ahead(id)})
					}
				}
			})
		}
	}
	command(b.Complete)
	for id, a := range b.table.All() {
		b.must(b.Verify(id, a))
	}
	return digests, reads
}

func TestNobodyCanTellWhenAStepReachesTheRows(t *testing.T) {
	longtest.Slow(t)
	for _, format := range []formats.Format{formats.V6, formats.V7} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			tryEveryTiming(t, format)
		})
	}
}

func tryEveryTiming(t *testing.T, format formats.Format) {
	var lock sync.Mutex
	var background sync.WaitGroup
	exact, eager := newBankIn(t, format), newBankIn(t, format)
	exactDigests, wantReads := playInstalls(exact, &lock, false, func(int) { exact.Complete() })
	wantDigests, _ := playInstalls(eager, &lock, true, func(int) { eager.Finish() })
	if last := len(wantDigests) - 1; wantDigests[last] != exactDigests[last] {
		t.Errorf("once they are complete the hashes are %x, want %x", wantDigests[last], exactDigests[last])
	}
	for name, begun := range map[string]func(b *bank, step int){
		"only when they are asked for": func(*bank, int) {},
		"in the background":            func(b *bank, _ int) { background.Go(b.Finish) },
		"beside a checkpoint's writer": func(b *bank, step int) {
			defer background.Go(b.Finish)
			if step == 3 {
				want, checkpoint := [2]uint64{b.Hash(), b.CreditsHash()}, b.folder.Checkpoint()
				background.Go(func() {
					manifest, _, err := saveWhole(checkpoint)
					if loaded, _ := b.load(b.fs, manifest); err != nil || [2]uint64{loaded.Hash(), loaded.CreditsHash()} != want {
						t.Errorf("later steps have changed a checkpoint: %v", err)
					}
				})
			}
		},
		"at a replica that restarts after each": func(b *bank, _ int) {
			manifest, _, err := saveWhole(b.folder.Checkpoint())
			b.must(err)
			b.Accounts, b.folder = b.load(b.fs, manifest)
		},
	} {
		b := newBankIn(t, format)
		digests, reads := playInstalls(b, &lock, true, func(step int) { begun(b, step) })
		background.Wait()
		for i := range digests {
			if digests[i] != wantDigests[i] {
				t.Fatalf("if steps reach the rows %s, command %d has other hashes", name, i)
			}
		}
		for i := range wantReads {
			if reads[i] != wantReads[i] {
				t.Fatalf("if steps reach the rows %s, read %d is %+v, want %+v", name, i, reads[i], wantReads[i])
			}
		}
	}
}

func TestAWrongMoveShowsInTheHashAtOnce(t *testing.T) {
	for _, format := range []formats.Format{formats.V6, formats.V7} {
		tryWrongMoves(t, format)
	}
}

func tryWrongMoves(t *testing.T, format formats.Format) {
	right := history.Flow{Account: entry.NewAccount(1, 1), In: entry.Total{Lo: 5}}
	hash := func(pending, final []history.Flow) uint64 {
		as := New(0)
		as.Format.Set(format)
		as.FollowFormat()
		as.Install(as.PreparePending(history.MovesOf(pending...)), as.PrepareFinal(history.MovesOf(final...)))
		return as.Hash()
	}
	want := hash(nil, []history.Flow{right})
	for _, wrong := range []history.Flow{
		{Account: right.Account + 1, In: right.In},
		{Account: right.Account, Out: right.In},
		{Account: right.Account, In: right.In, RemoteIn: right.In},
		{Account: right.Account, In: entry.Total{Hi: 1, Lo: 5}},
	} {
		// In format 7 a high word shows only at the next step, since a replica that sums its moves first has other high words than one that doesn't.
		if (format < formats.V7 || wrong.In.Hi == 0) && hash(nil, []history.Flow{wrong}) == want {
			t.Errorf("%+v passes for %+v", wrong, right)
		}
	}
	if hash([]history.Flow{right}, nil) == want {
		t.Error("a pending flow passes for a final one")
	}
}
