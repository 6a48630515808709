package check

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/closing"
)

// lossRun is a small correct run with one restore, which each test spoils in one way.
// Ann pays three times. Her outpost's backup has the first, a peer has the second, and the third is lost.
type lossRun struct {
	*Checker
	*Restores
	clock int64
	rows  []row
	// before is the life that was lost.
	before *Life
}

const reborn entry.Incarnation = 0xabc

func annPays(key string) Fields { return Fields{From: ann, To: cy, Amount: 10, Memo: key} }

func firstID(n entry.Number) entry.ID { return entry.ID{Number: n} }

func laterID(n entry.Number) entry.ID { return entry.ID{Number: n, Incarnation: reborn} }

func (r *lossRun) tick() int64 {
	r.clock++
	return r.clock
}

func (r *lossRun) ask(key string, answer Reply) {
	answer.Called = r.tick()
	r.Sent(r.Life(0), key, annPays(key), answer.Called)
	answer.Returned = r.tick()
	r.Answered(r.Life(0), key, answer)
}

func (r *lossRun) keep(keys ...string) {
	for _, key := range keys {
		r.rows = append(r.rows, row{0, entry.Entry{Stamp: entry.Stamp(10 + len(r.rows)), From: ann, To: cy, Amount: 10, Memo: key}})
	}
}

// view is a correct read of Ann's account with that many entries final and that many payments made.
func (r *lossRun) view(final, paid int) View {
	read := BalanceRead{Available: entry.Amount(100 - 10*paid), Final: entry.Position(final), Called: r.tick(), Returned: r.tick()}
	return View{BalanceRead: read, Account: ann, Balance: entry.Amount(120 - 10*final), Hash: sha256.Sum256(pack(r.rows[:final]))}
}

// newLossRun gives the run just after its restore, in which the peer holds that many of Ann's outpost's entries.
func newLossRun(peerHolds entry.Number) *lossRun {
	c := New(network.Scaled(2, 3))
	r := &lossRun{Checker: c, Restores: c.NewRestores(), rows: []row{
		{0, entry.Entry{Stamp: 1, Kind: entry.Open, To: ann, Amount: 100}},
		{1, entry.Entry{Stamp: 1, Kind: entry.Open, To: cy}},
	}}
	r.before = r.Life(0)
	r.ask("refused", Reply{Reason: "frozen", Final: 2})
	r.ask("backed up", Reply{ID: firstID(2), Final: 2})
	r.ask("sent", Reply{ID: firstID(3), Final: 2})
	r.keep("backed up", "sent")
	r.before.Showed(r.view(4, 2))
	r.ask("lost", Reply{ID: firstID(4), Final: 4})
	doomed := r.view(4, 3)
	doomed.Final, doomed.Balance, doomed.Hash = 5, 70, entry.Hash{1}
	r.before.Showed(doomed)
	r.Lose(0, r.tick(), []Copy{{r.Life(1), peerHolds}})
	r.Life(0).RestoredFrom(Backup{Of: r.before, Count: 2})
	r.Life(0).Serves(r.tick())
	return r
}

func (r *lossRun) judge(t *testing.T) Outcome {
	t.Helper()
	r.SoleClient(0, 2)
	r.SoleClient(1, 2)
	r.Watch(ann, 100)
	packed := pack(r.rows)
	outcome, err := r.Settle(packed, func(stream entry.Outpost, n entry.Number) entry.ID {
		if stream == 0 && n > 3 {
			return laterID(n)
		}
		return entry.ID{Stream: stream, Number: n}
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := r.Histories(t.Context(), []History{historyOf(0, len(r.rows), packed)}); err != nil {
		t.Fatal(err)
	}
	r.Linearizable(SearchSteps)
	return outcome
}

func TestARestoreMayLoseWhatNobodyHeld(t *testing.T) {
	r := newLossRun(3)
	r.Life(0).Showed(r.view(4, 2))
	r.ask("refused", Reply{Reason: "frozen", Replayed: true, Final: 4})
	r.ask("backed up", Reply{ID: firstID(2), Replayed: true, Final: 4})
	r.ask("sent", Reply{ID: firstID(3), Reason: "possible_duplicate", Invalid: true, Final: 4})
	r.ask("lost", Reply{ID: laterID(4), Final: 4})
	r.keep("lost")
	want := Outcome{Lost: 1, Duplicates: 1, Views: 3, Excused: 1}
	if got := r.judge(t); got != want || len(r.Findings()) > 0 {
		t.Errorf("got %+v and %v, want %+v", got, r.Findings(), want)
	}
}

func TestAnEntryIsNotSafeAtAPeerThatIsLostToo(t *testing.T) {
	r := newLossRun(4)
	r.Life(0).served = never
	r.Lose(1, r.tick(), nil)
	r.Life(0).Serves(r.tick())
	if r.judge(t); len(r.Findings()) > 0 {
		t.Error(r.Findings())
	}
}

// Ann's outpost serves after a restore, and is lost again with all knowledge of it. The peer is lost once, at some point.
func TestARestoreMayBeUndoneOnlyIfAllWhoTookPartAreLost(t *testing.T) {
	const closing = 7
	for name, c := range map[string]struct {
		peerLost, peerServes int64 // Ann's outpost is lost at 20 and serves at 40
		peerKnew             uint64
		survived             bool
	}{
		"the peer was lost after the restore":          {50, 70, 0, false},
		"during it, and came back knowing nothing":     {30, 70, 0, false},
		"during it, and accepted another closing":      {30, 70, closing + 1, false},
		"during it, and its next life accepted it":     {30, 70, closing, true},
		"during it, and served again before it was up": {30, 35, 0, true},
		"before it": {10, 70, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			checker := New(network.Scaled(2, 3))
			r := checker.NewRestores()
			r.Lose(0, 20, nil)
			undone := r.Life(0)
			undone.Opened(nil, closing)
			undone.Serves(40)
			undone.Overruled()
			r.Lose(0, 60, nil)
			r.Lose(1, c.peerLost, nil)
			r.Life(1).Serves(c.peerServes)
			r.Life(1).Knew(c.peerKnew)
			if _, err := r.Settle(nil, nil); err != nil {
				t.Fatal(err)
			}
			if c.survived {
				wantFinding(t, checker, RuleLoss, "earth-2 survived")
			} else if len(checker.Findings()) > 0 {
				t.Error(checker.Findings())
			}
		})
	}
}

// givesWay has the restored life open on another branch than its backup's.
func (r *lossRun) givesWay(had, stands Branch) {
	r.Life(0).backup.Branch = had
	r.Life(0).Opened(stands, 9)
}

func TestARestoreMayCostNothingElse(t *testing.T) {
	for name, c := range map[string]struct {
		peerHolds entry.Number
		spoil     func(*lossRun)
		rule      Rule
		text      string
	}{
		"an entry that a peer held": {4, func(*lossRun) {}, RuleLoss, "first 4 entries were safe"},
		"an entry in the backup":    {3, func(r *lossRun) { r.Life(0).RestoredFrom(Backup{Count: 4}) }, RuleLoss, "first 4 entries were safe"},
		"an entry behind a gap that the backup fills": {0, func(r *lossRun) {
			r.Life(0).RestoredFrom(Backup{Count: 3})
			r.before.HeldBy(r.Life(1), entry.Range{First: 4, Last: 4})
		}, RuleLoss, "first 4 entries were safe"},
		"an entry in the backup of a restore that was started again": {3, func(r *lossRun) {
			r.Life(0).served = never
			r.Life(0).RestoredFrom(Backup{Count: 4})
			r.Lose(0, r.tick(), nil)
			r.Life(0).RestoredFrom(Backup{Count: 4})
			r.Life(0).Serves(r.tick())
		}, RuleLoss, "first 4 entries were safe"},
		"an entry of the new life":          {3, func(r *lossRun) { r.ask("new", Reply{ID: laterID(4), Final: 4}) }, RuleLoss, "never was"},
		"a restore that a survivor knew of": {3, func(r *lossRun) { r.Life(0).Overruled() }, RuleLoss, "survived"},
		"a branch, for another":             {3, func(r *lossRun) { r.givesWay(Branch{2}, Branch{3}) }, RuleLoss, "gave up the restores"},
		"a branch, for none":                {3, func(r *lossRun) { r.givesWay(Branch{2}, nil) }, RuleLoss, "gave up the restores"},
		"a release that a peer held": {3, func(r *lossRun) {
			r.before.Released(entry.ID{Number: 3, Incarnation: 1}, &Fields{Kind: entry.Release}, 0)
		}, RuleLoss, "first 3 entries were safe"},
		"a release of the new life": {3, func(r *lossRun) { r.Life(0).Released(laterID(4), &Fields{Kind: entry.Release}, 0) }, RuleLoss, "never was"},
		"a read before a lost release, by reporting that twice": {3, func(r *lossRun) {
			r.before.views[0].Balance++
			r.before.Released(firstID(5), &Fields{Kind: entry.Release}, r.before.ended-1)
			r.Life(0).Released(firstID(5), &Fields{Kind: entry.Release}, 0)
		}, RuleConservation, ""},
		"an id": {3, func(r *lossRun) {
			r.ask("new", Reply{ID: firstID(4), Final: 4})
			r.keep("new")
		}, RuleUniqueID, "to key lost and to key new"},
		"an id, to a salvaged disk's payment": {3, func(r *lossRun) {
			r.Life(0).backup.Salvaged = true
			r.ask("new", Reply{ID: firstID(4), Final: 4, Replayed: true})
			r.keep("new")
		}, RuleUniqueID, "to key lost and to key new"},
		"the id of an entry that a peer held, by remaking it": {4, func(r *lossRun) {
			r.Life(0).backup.Salvaged = true
			r.ask("lost", Reply{ID: laterID(4), Final: 4, Replayed: true})
			r.keep("lost")
		}, RuleLoss, "first 4 entries were safe"},
		"a second payment": {3, func(r *lossRun) {
			r.ask("sent", Reply{ID: laterID(4), Final: 4})
			r.keep("sent")
		}, RuleRetry, "paid twice"},
		"a refusal of what is paid": {3, func(r *lossRun) { r.ask("sent", Reply{Reason: "frozen", Final: 4}) }, RuleRetry, "is paid as"},
		"a key in the backup": {3, func(r *lossRun) {
			r.ask("refused", Reply{ID: laterID(4), Final: 4})
			r.keep("refused")
		}, RuleRetry, "before its backup"},
		"a cover for no lost credit": {3, func(r *lossRun) {
			r.rows = append(r.rows, row{0, entry.Entry{Stamp: 99, Kind: entry.Cover, To: cy, Amount: 11}})
		}, RuleExactlyOnce, "never acknowledged"},
		"an entry that nobody asked for": {3, func(r *lossRun) { r.keep("stray") }, RuleExactlyOnce, "never acknowledged"},
		"a balance from the past": {3, func(r *lossRun) {
			v := r.view(4, 2)
			v.Available += 10
			r.Life(0).Showed(v)
		}, RuleLinearizable, "no order"},
		"a payment that a read can't find": {3, func(r *lossRun) {
			v := r.view(4, 2)
			v.Asked = firstID(3)
			r.Life(0).Showed(v)
		}, RuleRead, "did not find"},
		"a final position": {3, func(r *lossRun) { r.Life(0).Showed(r.view(3, 2)) }, RuleGrowth, "had shown 4"},
		"the order of what was final": {3, func(r *lossRun) {
			r.rows = slices.Clone(r.rows)
			r.rows[3].Stamp++
		}, RulePrefix, "showed"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newLossRun(c.peerHolds)
			c.spoil(r)
			r.judge(t)
			wantFinding(t, r.Checker, c.rule, c.text)
		})
	}
}

// The lost life showed two closes as final, beside its lost payment.
func TestALostCloseExcusesOneFinalPositionAndNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		closes, madeLater int
		grew              bool
	}{
		"both are lost": {2, 0, true}, "one is lost": {1, 0, false}, "one was made after the read": {1, 1, false},
	} {
		r := newLossRun(3)
		read := &r.before.views[1]
		read.Final += 2
		for i := range c.closes + c.madeLater {
			after := read.Called - 1
			if i >= c.closes {
				after = read.Returned
			}
			r.before.Released(firstID(entry.Number(5+i)), &Fields{Kind: entry.DayClose}, after)
		}
		r.Life(0).Showed(r.view(4, 2))
		if r.judge(t); c.grew == slices.ContainsFunc(r.Findings(), func(f Finding) bool { return f.Rule == RuleGrowth }) {
			t.Errorf("if %s, the findings are %v", name, r.Findings())
		}
	}
}

// The peer holds the first row of a batch of two.
func TestARestoreMayNotKeepPartOfAnAtomicBatch(t *testing.T) {
	for name, spoil := range map[string]func(*lossRun){
		"as it was answered": func(r *lossRun) {
			for _, p := range r.before.replies[2:] {
				p.Batch = entry.Range{First: 3, Last: 4}
			}
		},
		"as the history marks it": func(r *lossRun) {
			r.rows[3].Extras = entry.Extra{More: true}.Pack()
			r.Closings = closing.Closings{{Cuts: []closing.Cut{{Count: 3, Opens: reborn}}}}
		},
	} {
		r := newLossRun(3)
		spoil(r)
		if r.judge(t); !slices.ContainsFunc(r.Findings(), func(f Finding) bool { return f.Rule == RuleAtomic }) {
			t.Errorf("%s, the findings are %v", name, r.Findings())
		}
	}
}

func TestNoBalanceByDateIsNegative(t *testing.T) {
	for opened, want := range map[entry.Time]int{0: 0, 1: 2} {
		r := newLossRun(3)
		r.network.Format, r.rows[0].AcceptedAt = 5, opened // Ann's payments are dated 0
		r.judge(t)
		if got := slices.DeleteFunc(r.Findings(), func(f Finding) bool { return !strings.Contains(f.Detail, "dated up to") }); len(got) != want {
			t.Errorf("with her balance dated %d, the findings are %v", opened, got)
		}
	}
}
