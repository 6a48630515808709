package payrun

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/sheet"
)

var errLost = errors.New("the connection was lost")

// clerk edits one sheet at random and runs it against real outposts, over a
// connection that loses answers and holds requests back for later.
type clerk struct {
	t        *testing.T
	random   *rand.Rand
	net      *network.Network
	clients  []*client.Client
	dir, run string
	accounts []entry.Account
	rows     []sheet.Payment

	mu   sync.Mutex
	line line
	held []func()
}

// line is how the connection behaves.
type line int

const (
	sound line = iota
	flaky
	stalled
)

type connection struct {
	*client.Client
	clerk *clerk
}

func (c connection) PayBatch(ctx context.Context, r *api.PayBatchRequest) (*api.PayBatchResponse, error) {
	if reserves(r) {
		return c.Client.PayBatch(ctx, r)
	}
	k := c.clerk
	k.mu.Lock()
	defer k.mu.Unlock()
	send := func() { rig.Must(c.Client.PayBatch(k.t.Context(), r))(k.t) }
	switch luck := k.random.IntN(6); {
	case k.line == sound || k.line == flaky && luck > 1:
		return c.Client.PayBatch(ctx, r)
	case k.line == flaky && luck == 0:
		send()
	default:
		k.held = append(k.held, send)
	}
	return nil, errLost
}

func (k *clerk) pay(atomic, retry, dry bool) []*Row {
	payers := rig.Must(OpenPayers(k.dir, k.net.ID, k.run))(k.t)
	defer payers.Close()
	anything := func(entry.Account) bool { return true }
	run := &Run{
		Name: k.run, Network: k.net, Payers: payers, Atomic: atomic, RetryRefused: retry, MayPay: func(entry.Account) error { return nil }, MayRead: anything,
	}
	run.Outposts = map[entry.Outpost]Outpost{0: ownCalls{connection{k.clients[0], k}, run}, 1: ownCalls{connection{k.clients[1], k}, run}}
	payments := slices.Clone(k.rows)
	if home := payments[0].From.Home(); atomic {
		payments = slices.DeleteFunc(payments, func(p sheet.Payment) bool { return p.From.Home() != home })
	}
	rows, work := rig.Must(run.Prepare(payments))(k.t), run.Pay
	if dry {
		work = run.Preview
	}
	err := work(k.t.Context(), rows)
	has := func(s Status) bool { return slices.ContainsFunc(rows, func(r *Row) bool { return r.Status == s }) }
	if err != nil && !errors.Is(err, errLost) || err == nil && has(Unsettled) || atomic && has(New) && has(Refused) {
		k.t.Errorf("atomic %v: %v, with rows that are new %v, refused %v, unsettled %v", atomic, err, has(New), has(Refused), has(Unsettled))
	}
	if slices.ContainsFunc(rows, (*Row).Stops) && has(New) {
		k.t.Errorf("%s paid rows although it was stopped", k.run)
	}
	return rows
}

// putBack makes each row that conflicts with its run what it was paid as.
func (k *clerk) putBack(rows []*Row) {
	for _, row := range rows {
		if row.Conflicts() {
			home := slices.IndexFunc(k.net.Names(), func(name string) bool { return strings.HasPrefix(row.ID, name+"-") })
			e := rig.Must(k.clients[home].GetPayment(k.t.Context(), &api.GetPaymentRequest{Id: row.ID}))(k.t).Entry
			p := &k.rows[slices.IndexFunc(k.rows, func(p sheet.Payment) bool { return p.Identity == row.Identity })]
			from, amount := rig.Must(k.net.ParseAccount(e.From))(k.t), entry.Amount(e.AmountMinor)
			if p.From == from && p.Amount == amount && p.Memo == e.Memo {
				k.t.Errorf("%s: %s is said to conflict with %s, which is the same payment", k.run, row.Identity, row.ID)
			}
			if strings.TrimRight(e.Memo, "!") != strings.TrimRight(p.Memo, "!") {
				k.t.Errorf("%s: %s is said to conflict with %s, which is another row's", k.run, row.Identity, row.ID)
			}
			p.From, p.Amount, p.Memo = from, amount, e.Memo
		}
	}
}

func (k *clerk) freeze(account entry.Account, on bool) {
	call := k.clients[account.Home()].Unfreeze
	if on {
		call = k.clients[account.Home()].Freeze
	}
	rig.Must(call(k.t.Context(), &api.FreezeRequest{Key: client.NewKey(), Account: k.net.FormatAccount(account)}))(k.t)
}

func (k *clerk) step() {
	row, account := &k.rows[k.random.IntN(len(k.rows))], k.accounts[k.random.IntN(len(k.accounts))]
	switch k.random.IntN(7) {
	case 0, 1:
		row.From = account
	case 2:
		row.Amount = []entry.Amount{1, 2, rig.Balance * 100}[k.random.IntN(3)]
	case 3:
		row.Memo += "!"
	case 4:
		k.random.Shuffle(len(k.rows), func(i, j int) { k.rows[i], k.rows[j] = k.rows[j], k.rows[i] })
	case 5:
		k.freeze(account, false)
	case 6:
		k.deliver()
	}
	k.putBack(k.pay(k.random.IntN(2) == 0, k.random.IntN(2) == 0, false))
}

func (k *clerk) deliver() {
	for _, send := range k.held {
		send()
	}
	k.held = nil
}

// paid gives the ids of the run's payments by reference, from the payers' statements.
func (k *clerk) paid() map[string][]string {
	ids := map[string][]string{}
	for _, account := range k.accounts {
		name := k.net.FormatAccount(account)
		for _, e := range rig.Must(k.clients[account.Home()].GetStatement(k.t.Context(), &api.GetStatementRequest{Account: name, Limit: api.MaxPage}))(k.t).Entries {
			if reference, ours := strings.CutPrefix(strings.TrimRight(e.Memo, "!"), k.run+" "); ours && e.From == name {
				ids[reference] = append(ids[reference], e.Id)
			}
		}
	}
	return ids
}

func (k *clerk) wander() {
	for _, account := range k.accounts {
		k.freeze(account, k.random.IntN(3) > 0)
	}
	for range 12 {
		k.step()
	}
}

// finish takes away every cause of refusal, and then expects each reference to be paid once.
func (k *clerk) finish() {
	k.line = sound
	for _, account := range k.accounts {
		k.freeze(account, false)
	}
	for i := range k.rows {
		k.rows[i].Amount = min(k.rows[i].Amount, 2)
	}
	k.putBack(k.pay(false, true, true))
	preview, last := k.pay(false, true, true), k.pay(false, true, false)
	k.deliver()
	again, paid := k.pay(false, false, false), k.paid()
	for i, row := range last {
		if ids := paid[row.Identity]; !slices.Equal(ids, []string{row.ID}) || again[i].ID != row.ID || again[i].Status == New || preview[i].Status != row.Status {
			k.t.Errorf("%s: %s was paid as %v; the preview said %v, the run %v %s, and the rerun %v %s",
				k.run, row.Identity, ids, preview[i].Status, row.Status, row.ID, again[i].Status, again[i].ID)
		}
	}
}

// office starts two outposts, and gives a way to seat clerks. Each desk has accounts of its own.
func office(t *testing.T) func(t *testing.T, desk uint32, seed uint64) *clerk {
	n := rig.Start(t, rig.Options{Outposts: 2, Node: rig.Real})
	config := client.Config{OnAttempt: tellItsRun}
	clients := []*client.Client{n.Client(0, 0, config), n.Client(1, 0, config)}
	return func(t *testing.T, desk uint32, seed uint64) *clerk {
		k := &clerk{
			t: t, random: rand.New(rand.NewPCG(uint64(desk), seed)), net: n.Network, clients: clients, dir: t.TempDir(), run: fmt.Sprint("run-", desk, "-", seed),
			accounts: []entry.Account{entry.NewAccount(0, 2*desk+1), entry.NewAccount(0, 2*desk+2), entry.NewAccount(1, 2*desk+1)},
		}
		for i := range 4 {
			reference := fmt.Sprint("r", i)
			k.rows = append(k.rows, sheet.Payment{Identity: reference, From: k.accounts[i%2], To: k.accounts[0], Amount: 1, Memo: k.run + " " + reference})
		}
		return k
	}
}

func TestEveryReferenceIsPaidExactlyOnce(t *testing.T) {
	longtest.Slow(t)
	seat := office(t)
	for desk := range uint32(rig.Accounts / 2) {
		t.Run(fmt.Sprint(desk), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				k := seat(t, desk, seed)
				k.line = flaky
				k.wander()
				k.finish()
			}
		})
	}
}

func TestTrapsThatPayTwice(t *testing.T) {
	seat := office(t)
	t.Run("the old payer's request arrives after the new payer has paid", func(t *testing.T) {
		k := seat(t, 0, 0)
		k.line = stalled
		k.pay(false, false, false)
		k.rows[0].From, k.rows[1].From = k.accounts[1], k.accounts[2]
		k.finish()
	})
	t.Run("a refused atomic run is retried, and then run row by row", func(t *testing.T) {
		k := seat(t, 1, 0)
		k.freeze(k.accounts[1], true)
		k.pay(true, false, false)
		k.freeze(k.accounts[1], false)
		k.pay(true, true, false)
		k.finish()
	})
}

func TestAPreviewRetriesTheRowsThatTheRunWill(t *testing.T) {
	k := office(t)(t, 0, 0)
	expect := func(want ...Status) {
		t.Helper()
		for _, dry := range []bool{true, false} {
			for i, row := range k.pay(false, false, dry) {
				if row.Status != want[i] {
					t.Errorf("dry %v: row %d is %v, want %v", dry, i, row.Status, want[i])
				}
			}
		}
	}
	k.rows[0].Amount, k.rows[1].PayeeName = rig.Balance*100, "Nobody"
	k.rows[2].To, k.rows[3].Amount = entry.NewAccount(1, 999), rig.Balance*100
	k.pay(false, false, false)
	expect(Refused, Refused, Refused, Refused)
	k.rows[0].Amount, k.rows[1].PayeeName = 1, ""
	expect(New, New, Refused, Refused)

	// Only the last refusal counts, so going back to the first one's fields is an edit.
	k.rows[2].To = entry.NewAccount(1, 998)
	k.pay(false, false, false)
	expect(Replayed, Replayed, Refused, Refused)
	k.rows[2].To = entry.NewAccount(1, 999)
	if got := k.pay(false, false, true)[2].Status; got != New {
		t.Errorf("a row that was put back is %v", got)
	}
}

func TestAPreviewKnowsThatABatchWasRefused(t *testing.T) {
	k := office(t)(t, 0, 0)
	k.freeze(k.accounts[1], true)
	k.pay(true, false, false)
	k.freeze(k.accounts[1], false)
	for _, retry := range []bool{false, true} {
		for _, dry := range []bool{true, false} {
			if rows := k.pay(true, retry, dry); (len(having(New, rows)) == len(rows)) != retry {
				t.Errorf("retry %v, dry %v: the first row is %v", retry, dry, rows[0].Status)
			}
		}
	}
}

// A release that made other keys would pay every old sheet again.
func TestKeysNeverChange(t *testing.T) {
	run := &Run{Name: " Payroll  March", MayPay: func(entry.Account) error { return nil }}
	row := rig.Must(run.Prepare([]sheet.Payment{{Identity: sheet.Identity("EMP-001")}}))(t)[0]
	if got := row.key(0) + " " + row.key(1); got != "cc13f8ff-cc84-7a1c-77c7-9efc31880051 cc13f8ff-cc84-7a1c-77c7-9efc31880050" {
		t.Errorf("got %s", got)
	}
}

func TestPayersAreLockedAndChecked(t *testing.T) {
	dir := t.TempDir()
	p := rig.Must(OpenPayers(dir, "net", "March"))(t)
	if _, err := OpenPayers(dir, "net", "march"); err == nil || !strings.Contains(err.Error(), "is working on the run") {
		t.Errorf("a second opening gave %v", err)
	}
	p.set([]*Row{{chain: chainID{1}, Payment: sheet.Payment{From: 7}}})
	if err := p.save(); err != nil {
		t.Fatal(err)
	}
	p.Close()
	if err := os.Truncate(p.path, 10); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenPayers(dir, "net", "March"); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("a damaged record gave %v", err)
	}
}

func TestARunIsAsOpenAsTheFolderOfRuns(t *testing.T) {
	for _, mode := range []os.FileMode{0o770, 0o700} {
		dir := t.TempDir()
		if err := os.Chmod(dir, mode); err != nil {
			t.Fatal(err)
		}
		p := rig.Must(OpenPayers(dir, "net", "March"))(t)
		p.set([]*Row{{chain: chainID{1}, Payment: sheet.Payment{From: 7}}})
		if err := p.save(); err != nil {
			t.Fatal(err)
		}
		p.Close()
		for name, want := range map[string]os.FileMode{".": mode, "lock": mode & 0o666, "payers": mode & 0o666} {
			if got := rig.Must(os.Stat(filepath.Join(filepath.Dir(p.path), name)))(t).Mode().Perm(); got != want {
				t.Errorf("in a folder of mode %o, %s has %o", mode, name, got)
			}
		}
	}
}
