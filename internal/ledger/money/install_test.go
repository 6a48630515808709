package money

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/base/advice"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/ledger/history"
)

// seen is all that a caller can tell of an account.
type seen struct {
	available, final entry.Amount
	sums
}

// playInstalls makes the same steps, payments and reads whenever the rows are reached. It calls begun after each Install.
// It gives the hashes after every command, and what every read saw.
func playInstalls(b *bank, lock sync.Locker, begun func(step int)) (digests []hashes, reads []seen) {
	random := rand.New(rand.NewPCG(3, 4))
	total := func() entry.Total { return entry.Total{Lo: random.Uint64() >> random.IntN(64)} } // some sums pass 64 bits
	account := func(n int) entry.Account { return entry.NewAccount(entry.Outpost(n%2), uint32(1+n*20)) }
	flows := func(accounts int) (some []history.Flow) {
		for n := random.IntN(3); n < accounts; n += 1 + random.IntN(2) {
			f := history.Flow{Account: account(n), Out: total(), RemoteIn: total()}
			f.In = f.RemoteIn.Plus(total())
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
	for step := range 6 {
		accounts := 20_000 + 8000*step // so that each step names new ones
		pending, final := b.PreparePending(flows(accounts)), b.PrepareFinal(flows(accounts))
		command(func() {
			b.Install(pending, final)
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
				if b.PendAndBook(&entry.Entry{Kind: entry.Payment, From: from, To: to, Amount: 5}); step >= 3 {
					b.Clear(&advice.Header{Through: 9, Counts: make([]entry.Number, 2)}, []advice.Credit{{Account: from, Total: b.FinalCredit(from).Plus(total())}})
				}
				for _, id := range []entry.Account{from, to, account(random.IntN(accounts))} {
					if a := b.table.Find(id); a != nil {
						reads = append(reads, seen{a.Available, a.Final, b.sumsOf(id)})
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
	var lock sync.Mutex
	var background sync.WaitGroup
	exact, eager := newBank(t), newBank(t)
	exactDigests, wantReads := playInstalls(exact, &lock, func(int) { exact.Complete() })
	wantDigests, _ := playInstalls(eager, &lock, func(int) { eager.Finish() })
	if last := len(wantDigests) - 1; wantDigests[last] != exactDigests[last] {
		t.Errorf("once they are complete the hashes are %x, want %x", wantDigests[last], exactDigests[last])
	}
	for name, begun := range map[string]func(b *bank, step int){
		"only when they are asked for": func(*bank, int) {},
		"in the background":            func(b *bank, _ int) { background.Go(b.Finish) },
		"beside a checkpoint's writer": func(b *bank, step int) {
			if background.Go(b.Finish); step == 1 {
				want, checkpoint := b.Hash(), b.folder.Checkpoint()
				background.Go(func() {
					manifest, _, err := saveWhole(checkpoint)
					if loaded, _ := b.load(b.fs, manifest); err != nil || loaded.Hash() != want {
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
		b := newBank(t)
		digests, reads := playInstalls(b, &lock, func(step int) { begun(b, step) })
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

func TestAWrongFlowShowsInTheHashAtOnce(t *testing.T) {
	right := history.Flow{Account: entry.NewAccount(1, 1), In: entry.Total{Lo: 5}}
	hash := func(pending, final []history.Flow) uint64 {
		as := New(0)
		as.Install(as.PreparePending(pending), as.PrepareFinal(final))
		return as.Hash()
	}
	want := hash(nil, []history.Flow{right})
	for _, wrong := range []history.Flow{
		{Account: right.Account + 1, In: right.In},
		{Account: right.Account, Out: right.In},
		{Account: right.Account, In: right.In, RemoteIn: right.In},
		{Account: right.Account, In: entry.Total{Hi: 1, Lo: 5}},
	} {
		if hash(nil, []history.Flow{wrong}) == want {
			t.Errorf("%+v passes for %+v", wrong, right)
		}
	}
	if hash([]history.Flow{right}, nil) == want {
		t.Error("a pending flow passes for a final one")
	}
}
