package cli_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/lab/workload"
)

var (
	bookedAccounts = flag.Int("accounts", 60_000, "the network's accounts in BenchmarkBooks, of which earth-1's bank has 35%")
	bookedPayments = flag.Int("payments", 2_000_000, "the network's payments in BenchmarkBooks")
)

// bookedNetwork is the reference network on real processes, after many payments. One bank has all of earth-1's accounts.
type bookedNetwork struct {
	*lab.Lab
	people    *workload.Population
	bank      *client.Client
	tokenFile string
	final     uint64
}

func startBookedNetwork(b *testing.B) *bookedNetwork {
	people := workload.NewPopulation(workload.Config{Seed: rand.Uint64(), Accounts: *bookedAccounts, Outposts: 5})
	return &bookedNetwork{people: people, Lab: labtest.Start(b, lab.Options{Openings: network.Listed(people.Openings()), Speed: 240})}
}

// bookNetwork calls each of first before the payments.
func bookNetwork(b *testing.B, first ...func(*bookedNetwork)) *bookedNetwork {
	n, ctx := startBookedNetwork(b), b.Context()
	config := rig.Must(n.ClientConfig(0))(b)
	operator := rig.Must(client.New(config))(b)
	defer operator.Close()
	config.Token = rig.Must(operator.IssueToken(ctx, &api.IssueTokenRequest{Role: api.RoleBank, Accounts: "1-20000000", DepositLimitMinor: new(int64(0))}))(b).Secret
	n.bank, n.tokenFile = rig.Must(client.New(config))(b), filepath.Join(b.TempDir(), "bank.token")
	b.Cleanup(n.bank.Close)
	rig.Must(0, os.WriteFile(n.tokenFile, []byte(config.Token), 0o600))(b)
	n.final = uint64(*bookedAccounts) + 1 // with the entry that gives the bank its accounts
	for _, do := range first {
		do(n)
	}
	n.payInBatches(b)
	labtest.Await(b, "all to be final", func() bool {
		return rig.Must(operator.GetHash(ctx, &api.GetHashRequest{}))(b).FinalPosition >= n.final
	})
	return n
}

func (n *bookedNetwork) payInBatches(b *testing.B) {
	var senders errgroup.Group
	began := time.Now()
	for home := range entry.Outpost(5) {
		const rows = 2000
		c, g, batches := rig.Must(n.Client(home))(b), n.people.Generator(home, 0), int(n.people.Share(home)*float64(*bookedPayments)/rows)
		n.final += uint64(batches * rows)
		senders.Go(func() (err error) {
			defer c.Close()
			for left := batches * rows; left > 0 && err == nil; {
				request := new(api.PayBatchRequest)
				for range min(left, rows) {
					p := g.Next()
					request.Payments = append(request.Payments, &api.Payment{
						Key: client.NewKey(), From: n.Network.FormatAccount(p.From), To: n.Network.FormatAccount(p.To), AmountMinor: int64(p.Amount), Memo: p.Memo,
					})
				}
				var response *api.PayBatchResponse
				response, err = c.PayBatch(b.Context(), request)
				left -= len(slices.DeleteFunc(response.GetAnswers(), func(a *api.Answer) bool { return a.Outcome != api.OutcomeAccepted }))
			}
			return err
		})
	}
	if err := senders.Wait(); err != nil {
		b.Fatal(err)
	}
	fmt.Printf("paid at %.0f payments/s\n", float64(*bookedPayments)/time.Since(began).Seconds())
}

// runWatched runs a command, and gives its peak memory in MiB on Linux. The kernel's own figure for a child would include its parent's memory.
func runWatched(cmd *exec.Cmd) (most float64, _ error) {
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case err := <-ended:
			return most / 1024, err
		case <-time.After(10 * time.Millisecond):
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid))
			_, peak, _ := strings.Cut(string(status), "VmHWM:")
			_, _ = fmt.Sscan(peak, &most) // it may just have ended
		}
	}
}

// timeCommand reports a command's wall time. Its output goes nowhere.
func (n *bookedNetwork) timeCommand(b *testing.B, name, args string) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			var stderr strings.Builder
			cmd := exec.Command(labtest.Binary(b), append(strings.Fields(args), "--dir", n.Dir(), "--token-file", n.tokenFile)...)
			cmd.Stderr = &stderr
			most, err := runWatched(cmd)
			if err != nil {
				b.Fatal(err, stderr.String())
			}
			b.ReportMetric(most, "peak-MiB")
		}
	})
}

// BenchmarkBooks times what a bank reads. The statements by account and the feed are checked against the closing balances.
func BenchmarkBooks(b *testing.B) {
	n := bookNetwork(b)
	payments := n.final - uint64(*bookedAccounts)
	since, until := n.final-payments*19/20, n.final-payments/20
	n.timeCommand(b, "trial-balance", fmt.Sprint("account list --format csv --as-of ", until))
	n.timeCommand(b, "month-end", fmt.Sprint("statement --all-accounts --json --since ", since, " --until ", until))
	n.timeCommand(b, "month-end-by-account", fmt.Sprint("statement --all-accounts --format csv --by-account --since ", since, " --until ", until))
	b.Run("feed", n.timeFeed)
	for _, rank := range []int{1, 100, 10_000} {
		b.Run(fmt.Sprint("past-balance-of-rank-", rank), func(b *testing.B) { n.timePastBalance(b, rank) })
	}
}

func (n *bookedNetwork) timeFeed(b *testing.B) {
	var total, entries int64
	for page, err := range n.bank.Books(b.Context(), &api.GetBooksRequest{}) {
		entries += int64(len(rig.Must(page, err)(b).Entries))
		for _, a := range page.Accounts {
			total += a.ClosingMinor
		}
	}
	for b.Loop() {
		sum, left := int64(0), entries
		for page, err := range n.bank.FollowAccount(b.Context(), &api.AccountFeedRequest{AllAccounts: true, Since: api.AtPosition(1), Limit: api.MaxPage}) {
			for _, e := range rig.Must(page, err)(b).Entries {
				if strings.HasPrefix(e.To, "earth-1:") {
					sum += e.AmountMinor
				}
				if strings.HasPrefix(e.From, "earth-1:") && e.Key != "" {
					sum -= e.AmountMinor
				}
			}
			if left -= int64(len(page.Entries)); left <= 0 {
				break
			}
		}
		if sum != total || left != 0 {
			b.Fatalf("the feed adds up to %d and the books to %d, with %d entries left", sum, total, left)
		}
	}
	b.ReportMetric(float64(entries), "entries")
	b.ReportMetric(float64(entries)*float64(b.N)/b.Elapsed().Seconds(), "entries/s")
}

// timePastBalance asks about the account that is so far down the list of the busiest.
func (n *bookedNetwork) timePastBalance(b *testing.B, rank int) {
	counts := map[string]int{}
	for page, err := range n.bank.Books(b.Context(), &api.GetBooksRequest{Since: api.AtPosition(n.final - min(500_000, uint64(*bookedPayments/2)))}) {
		for _, e := range rig.Must(page, err)(b).Entries {
			counts[e.From]++
			counts[e.To]++
		}
	}
	maps.DeleteFunc(counts, func(account string, _ int) bool { return !strings.HasPrefix(account, "earth-1:") })
	account := slices.SortedFunc(maps.Keys(counts), func(x, y string) int { return counts[y] - counts[x] })[min(rank, len(counts))-1]
	var took []float64
	for b.Loop() {
		for range 100 {
			start := time.Now()
			rig.Must(n.bank.GetBalance(b.Context(), &api.GetBalanceRequest{Account: account, AsOf: api.AtPosition(n.final - rand.Uint64N(n.final-uint64(*bookedAccounts)))}))(b)
			took = append(took, 1000*time.Since(start).Seconds())
		}
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2], "median-ms")
	b.ReportMetric(took[len(took)*95/100], "p95-ms")
}

// BenchmarkScheme times a bank's position and its day's statements, beside those of the same entries as a period. Every outpost has two more banks.
func BenchmarkScheme(b *testing.B) {
	var operator *client.Client
	var since, until uint64
	n := bookNetwork(b, func(n *bookedNetwork) {
		operator = rig.Must(n.Client(0))(b)
		b.Cleanup(operator.Close)
		for home := range entry.Outpost(4) {
			c := rig.Must(n.Client(home + 1))(b)
			for name, accounts := range map[string]string{"ares": "1-2000,50001-200000", "boreal": "2001-50000"} {
				rig.Must(c.IssueToken(b.Context(), &api.IssueTokenRequest{Role: api.RoleBank, Bank: name, Accounts: accounts, DepositLimitMinor: new(int64(0))}))(b)
			}
			c.Close()
		}
		since = n.closeDay(b, operator, 1) + 1
	})
	until = n.closeDay(b, operator, 2)
	period := fmt.Sprint(" --since ", since, " --until ", until)
	n.timeCommand(b, "position", "settlement --banks")
	n.timeCommand(b, "position-of-a-period", fmt.Sprint("settlement --banks --since ", since+(until-since)/7, " --until ", until-(until-since)/9))
	caches := rig.Must(filepath.Glob(filepath.Join(n.Dir(), "earth-1-*", "data", "*", "positions")))(b)
	for _, cache := range caches {
		rig.Must(0, os.RemoveAll(cache))(b)
	}
	if len(caches) == 0 {
		b.Fatal("no cache was found")
	}
	n.timeCommand(b, "position-with-no-cache", "settlement --banks")
	n.timeCommand(b, "books-of-a-period", "statement --all-accounts --json"+period)
	n.timeCommand(b, "books-of-a-day", "statement --all-accounts --json --day 2")
	n.timeCommand(b, "account-in-a-period", "statement earth-1:77 --format camt053 --since 2020-01-01")
	n.timeCommand(b, "account-on-a-day", "statement earth-1:77 --format camt053 --day 2")
	s := rig.Must(n.bank.GetBankSettlement(b.Context(), &api.GetSettlementRequest{Until: api.AtPosition(until)}))(b)
	var total, accounts int64
	for page, err := range n.bank.Books(b.Context(), &api.GetBooksRequest{Day: 2}) {
		if len(rig.Must(page, err)(b).Entries) > 0 {
			break
		}
		for _, a := range page.Accounts {
			total, accounts = total+a.ClosingMinor, accounts+1
		}
	}
	if fmt.Println("the bank has", accounts, "accounts"); total != s.Banks[0].ClosingMinor {
		b.Fatalf("its position is %d, and its accounts close with %d", s.Banks[0].ClosingMinor, total)
	}
}

// closeDay closes a day at earth-1 once all entries are final there, and gives their number.
func (n *bookedNetwork) closeDay(b *testing.B, operator *client.Client, day uint64) (final uint64) {
	labtest.Await(b, "all to be final", func() bool {
		last := final
		time.Sleep(10 * time.Second) // a light time to the farthest outpost, and some more
		final = rig.Must(operator.GetHash(b.Context(), &api.GetHashRequest{}))(b).FinalPosition
		return final == last && final >= n.final
	})
	rig.Must(operator.CloseDay(b.Context(), &api.CloseDayRequest{Day: day}))(b)
	return final
}

// BenchmarkPaymentsBesideBanks pays in batches at every outpost, and then one at a time at earth-1. With banks, every account is
// a named bank's, and earth-1 closes a day and gives the positions every two seconds.
func BenchmarkPaymentsBesideBanks(b *testing.B) {
	for name, banks := range map[string]bool{"none": false, "banks": true} {
		b.Run(name, func(b *testing.B) {
			n := startBookedNetwork(b)
			c, g := rig.Must(n.Client(0))(b), n.people.Generator(0, 1)
			defer c.Close()
			if banks {
				defer n.keepBooks(b, c)()
			}
			n.payInBatches(b)
			var took []float64
			for began := time.Now(); time.Since(began) < 15*time.Second; {
				p, start := g.Next(), time.Now()
				request := &api.Payment{Key: client.NewKey(), From: n.Network.FormatAccount(p.From), To: n.Network.FormatAccount(p.To), AmountMinor: int64(p.Amount)}
				if answer, _ := c.Pay(b.Context(), request); answer.GetOutcome() == api.OutcomeAccepted {
					took = append(took, 1000*time.Since(start).Seconds())
				}
			}
			slices.Sort(took)
			fmt.Printf("%d single payments: median %.3f ms, p99 %.3f ms\n", len(took), took[len(took)/2], took[len(took)*99/100])
		})
	}
}

func (n *bookedNetwork) keepBooks(b *testing.B, operator *client.Client) (stop func()) {
	for home := range entry.Outpost(5) {
		c := rig.Must(n.Client(home))(b)
		for name, accounts := range map[string]string{"ares": "1-2000", "boreal": "2001-20000000"} {
			rig.Must(c.IssueToken(b.Context(), &api.IssueTokenRequest{Role: api.RoleBank, Bank: name, Accounts: accounts, DepositLimitMinor: new(int64(0))}))(b)
		}
		c.Close()
	}
	var clerk errgroup.Group
	var stopped atomic.Bool
	clerk.Go(func() (err error) {
		for day := uint64(1); err == nil && !stopped.Load(); day++ {
			if _, err = operator.CloseDay(b.Context(), &api.CloseDayRequest{Day: day}); err == nil {
				_, err = operator.GetBankSettlement(b.Context(), &api.GetSettlementRequest{})
			}
			time.Sleep(2 * time.Second)
		}
		return err
	})
	return func() {
		stopped.Store(true)
		rig.Must(0, clerk.Wait())(b)
	}
}
