package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/transfer"
	"meridian.example/meridian/internal/replica/status"
)

// stalledFill is a rate at which a replica fetches next to nothing that no read asks for.
const stalledFill = 1

// coldWorld is an aged world whose far outpost has cold files of both kinds. Replicas that start from now on fetch those at a rate.
func coldWorld(t *testing.T, seed uint64, vaults bool, rate int64, adjust ...func(*replica.Options)) *aged {
	return coldWorldWith(t, seed, rate, func(w *World) {
		if vaults {
			w.AddVaults()
		}
		for _, f := range adjust {
			f(&w.Options)
		}
	})
}

func coldWorldWith(t *testing.T, seed uint64, rate int64, prepare func(*World)) *aged {
	t.Parallel()
	w := &aged{World: NewWorld(t, loop.NewSim(seed), SmallNetwork(3, 3, func() time.Duration { return lightTime })), earlier: map[*Machine]int64{}}
	w.makeFilesCold(rate)
	prepare(w.World)
	w.begin().Watch()
	for _, batches := range []int{15, 10, 8} { // a segment is cold only in a snapshot that finds it final everywhere
		w.batches = append(w.batches, w.age(Far, batches)...)
	}
	w.Converge()
	for _, kind := range []string{"keys/", "streams/"} {
		w.Require(len(w.Leader(Far).coldFiles(kind)) > 1, "only %v are cold", w.Leader(Far).coldFiles(""))
	}
	return w
}

func (m *Machine) coldFiles(kind string) []transfer.File {
	return slices.DeleteFunc(m.snapshotFiles(), func(f transfer.File) bool { return !f.Cold || !strings.HasPrefix(f.Name, kind) })
}

// rebuild wipes a replica, and waits until it votes.
func (w *aged) rebuild(m *Machine) {
	w.t.Helper()
	m.Kill()
	m.Wipe()
	m.Start()
	w.Await(30*time.Second, m.String()+" to vote", m.votes)
}

// finishWhole lets every replica fetch the rest.
func (w *aged) finishWhole() {
	w.t.Helper()
	w.spoilParts(nil)
	w.Heal()
	w.Options.Group.FillRate = 0
	for _, m := range w.Outposts[Far] {
		if m.standing().Lacking > 0 {
			m.Kill()
			m.Start()
		}
		w.Await(time.Minute, m.String()+" to have everything", func() bool { return m.votes() && m.standing().Lacking == 0 })
	}
	w.finish()
}

// oldRow is a row of an early batch whose key is in a cold table.
func (w *aged) oldRow(batch int) ledger.Request {
	rows := w.batches[batch].Requests
	return rows[slices.IndexFunc(rows, func(r ledger.Request) bool { return strings.HasPrefix(r.Key, "0190") })]
}

func one(r ledger.Request) *ledger.Batch { return &ledger.Batch{Requests: []ledger.Request{r}} }

// attempt makes one attempt, which may wait for cold data.
func (w *aged) attempt(b *ledger.Batch) *Call {
	leader, _, _ := w.Roles(Far)
	c, answered := w.newCall(b), false
	w.send(leader, c, func() { answered = true })
	w.Await(2*replica.ColdPatience, "an answer", func() bool { return answered })
	return c
}

func (w *aged) lead(m *Machine) {
	w.Await(20*time.Second, m.String()+" to lead", func() bool {
		if leader := w.Leader(Far); leader != nil && leader != m {
			leader.Replica.Group().YieldTo(m.Slot)
		}
		w.Sim.Run(100 * ms)
		return w.Leader(Far) == m
	})
}

func loseParts(*Machine, []byte) []byte { return nil }

func TestAWipedReplicaVotesBeforeItHasTheColdFiles(t *testing.T) {
	w := coldWorld(t, 1, false, stalledFill)
	leader, wiped, other := w.Roles(Far)
	cold := transfer.Bytes(leader.coldFiles(""))
	w.rebuild(wiped)
	s := wiped.standing()
	w.Require(s.Lacking > cold*3/4, "it lacks only %d of %d cold bytes", s.Lacking, cold)
	w.Require(leader.standing().Holders.Copies() == 2 && leader.standing().Holders.Filling.Has(wiped.Slot), "the leader knows of %+v", leader.standing().Holders)

	// With the third replica down and no part to be had, every answer needs the wiped one to apply the command by its verdicts alone.
	other.Kill()
	w.spoilParts(loseParts)
	old := w.oldRow(0)
	first := w.attempt(one(old))
	w.Require(first.lastErr == nil && first.Answers[0].Replayed, "an old retry got %+v, %v", first.Answers, first.lastErr)
	unused := w.Payment(old.From, old.To, 1)
	unused.Key = old.Key[:len(old.Key)-12] + "000000000000"
	w.Wait(w.Submit(one(unused)))
	w.Require(w.attempt(one(unused)).Answers[0].Replayed, "an old key that has just been used was not found")
	atomic := &ledger.Batch{Atomic: true, Key: old.Key[:len(old.Key)-12] + "000000000001", Requests: []ledger.Request{w.Payment(old.From, old.To, 1), w.Payment(w.PoorAccount(Far), old.To, 1)}}
	w.Wait(w.Submit(atomic))
	for _, b := range w.batches[:3] {
		for i, a := range w.attempt(b).Answers {
			if r := b.Requests[i]; r.To.Home() == Far && r.To != r.From && i%50 == 0 {
				w.Wait(w.Submit(one(ledger.Request{Kind: request.Refund, From: r.To, To: r.From, Amount: 1, Of: new(a.ID(Far)), Key: w.newKey()})))
			}
		}
	}
	w.Require(w.coldStops == 0 && wiped.standing().Lacking == s.Lacking, "it stopped %d times for cold data", w.coldStops)
	w.finishWhole()
}

func TestARequestForWhichNoCopyAnswersIsTurnedAwayAlone(t *testing.T) {
	for name, spoil := range map[string]func(*aged) func(*Machine, []byte) []byte{
		"lost": func(*aged) func(*Machine, []byte) []byte { return loseParts },
		"damaged": func(w *aged) func(*Machine, []byte) []byte {
			return func(_ *Machine, msg []byte) []byte { return w.flipped(msg) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			longtest.Slow(t)
			w := coldWorld(t, 2, false, stalledFill)
			_, wiped, _ := w.Roles(Far)
			old := w.oldRow(0)
			statement := func(m *Machine) (rows int, err error) {
				var page ledger.Page
				for l, first := w.ledgerOf(m), true; err == nil && (first || len(page.Next) > 0); first = false {
					page, err = l.Statement(old.From, ledger.Period{}, page.Next, 1000)
					rows += len(page.Rows)
				}
				return rows, err
			}
			want, err := statement(wiped)
			w.Must(err)
			w.rebuild(wiped)
			w.lead(wiped)
			w.spoilParts(spoil(w))

			_, err = statement(wiped)
			w.Require(errors.Is(err, disk.ErrCold) && errors.Is(wiped.Replica.Check(err), replica.ErrUnavailable), "a statement gave %v", err)
			waiting, began := w.Submit(one(old)), w.Sim.Now()
			w.Wait(w.Pay(w.PoorAccount(Far), w.PoorAccount(Near), 1))
			w.Require(w.Sim.Now()-began < 100*ms, "a new payment waited %v", w.Sim.Now()-began)
			c := w.attempt(one(old))
			w.Require(errors.Is(c.lastErr, replica.ErrUnavailable) && waiting.Answers == nil, "an old retry got %+v, %v", c.Answers, c.lastErr)
			w.Await(20*time.Second, "the alarm", func() bool {
				w.Submit(one(old))
				w.Sim.Run(time.Second)
				return w.Outposts[Far][0].Alarmed(status.AlarmHistory)
			})

			w.spoilParts(nil)
			w.Wait(waiting)
			w.Require(waiting.Answers[0].Replayed, "an old key was paid again")
			w.Await(10*time.Second, "the statement", func() bool {
				got, err := statement(wiped)
				w.Require(err != nil || got == want, "the statement has %d of its %d rows", got, want)
				return err == nil
			})
			w.Require(w.coldStops == 0 && w.Leader(Far) == wiped, "the leader stopped")
			w.finishWhole()
		})
	}
}

func TestReplacementsInARowKeepTheHistory(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 3, false, stalledFill)
	for round, m := range slices.Concat(w.Outposts[Far], w.Outposts[Far]) {
		others := slices.DeleteFunc(slices.Clone(w.Outposts[Far]), func(o *Machine) bool { return o == m || o.standing().Lacking > 0 })
		w.rebuild(m)
		w.Require(m.standing().Lacking > 0 == (len(others) == 2), "in round %d, beside %d others that have everything, it lacks %d bytes", round, len(others), m.standing().Lacking)
		w.Sim.Run(time.Second)
		w.Require(m.standing().Holders.Copies() >= 2, "round %d has left %+v", round, m.standing().Holders)
		w.Settle(Far)
	}
	w.finishWhole()
}

// A vault that has the whole log still can't give a file that is newer than its snapshot.
func TestAVaultIsACopyOnlyOfTheFilesThatItHas(t *testing.T) {
	longtest.Slow(t)
	for name, round := range map[string]time.Duration{"it has them": time.Second, "its snapshot is old": time.Hour} {
		t.Run(name, func(t *testing.T) {
			w := coldWorld(t, 3, true, stalledFill, func(o *replica.Options) { o.Vault.Round, o.Group.RetainBytes = round, 4<<20 })
			for w.AwaitVault(Far); round == time.Second && !w.Leader(Far).standing().Holders.Vault; w.Sim.Run(5 * time.Second) {
				w.Require(len(w.batches) < 60, "the vault never has the cold files")
				w.batches = append(w.batches, w.age(Far, 1)...)
			}
			for i, m := range w.Outposts[Far] {
				w.rebuild(m)
				w.Sim.Run(time.Second)
				if i == 1 {
					w.Require(m.standing().Lacking > 0 == (round == time.Second), "beside one holder and the vault, it lacks %d bytes", m.standing().Lacking)
				}
			}
			w.finishWhole()
		})
	}
}

func TestAHolderIsNotRemovedWhileOthersDependOnIt(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 4, false, stalledFill)
	leader, wiped, holder := w.Roles(Far)
	w.rebuild(wiped)
	z := w.resizer()
	z.remove(holder)
	w.Sim.Run(10 * time.Second)
	w.Require(leader.standing().Voters.Has(holder.Slot) && leader.standing().Changing == 0, "it is being removed")
	w.Options.Group.FillRate = 0
	wiped.Kill()
	wiped.Start()
	z.wait()
	w.finishWhole()
}

func TestACrashInTheFillLosesNothing(t *testing.T) {
	longtest.Slow(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := coldWorld(t, seed, false, 64<<10)
			leader, m, _ := w.Roles(Far)
			places := []string{"lacking"}
			for _, f := range leader.coldFiles("") {
				places = append(places, f.Name)
			}
			m.Kill()
			m.Wipe()
			crashes := 0
			for ; crashes < 400; crashes++ {
				m.crashAt(w.rand.IntN(4+crashes*crashes), pick(w.Sim, m.Kill, m.CutPower), places...)
				m.Start()
				if w.Sim.RunUntil(30*time.Second, func() bool { return m.process == nil || m.votes() && m.standing().Lacking == 0 }); m.process != nil {
					break
				}
			}
			m.onWrite = nil
			w.Require(crashes > 10 && m.standing().Lacking == 0, "after %d crashes it lacks %d bytes", crashes, m.standing().Lacking)
			m.CutPower() // it has said that it has everything
			for _, f := range leader.coldFiles("") {
				w.Require(m.has(dataDir+"/state-1/"+f.Name, leader.contents(dataDir + "/state-0/" + f.Name)[:f.Size]), "%s is not whole", f.Name)
			}
			t.Logf("%d crashes", crashes)
			w.finishWhole()
		})
	}
}

func TestAReplicaThatRejoinsKeepsItsColdFiles(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 5, false, 0)
	leader, m, _ := w.Roles(Far)
	id := m.raftID()
	m.Kill()
	m.flipBit(dataDir+"/snapshot", 9)
	w.spoilParts(loseParts)
	m.Start()
	w.Await(30*time.Second, "the rejoin", func() bool { return m.votes() && m.raftID() != id && m.standing().Lacking == 0 })
	w.Require(len(m.coldFiles("")) == len(leader.coldFiles("")), "it has %v", m.coldFiles(""))
	w.finishWhole()
}

// Keys from long ago make the tables overlap, so the others merge and delete them.
func TestAReplicaThatLacksADeletedFileInstallsALaterSnapshot(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 6, false, stalledFill)
	leader, m, _ := w.Roles(Far)
	w.rebuild(m)
	id, lacked := m.raftID(), leader.coldFiles("keys/")[0].Name
	for i := 0; slices.ContainsFunc(leader.snapshotFiles(), func(f transfer.File) bool { return f.Name == lacked }); i++ {
		w.Require(i < 200, "%s is never merged", lacked)
		b := w.Bulk(Far, 600)
		b.Requests[0].Key = fmt.Sprintf("01900000-0000-7000-8000-%012x", i)
		w.batches = append(w.batches, b)
		w.Wait(w.Submit(b))
	}
	w.Sim.Run(time.Second)
	w.finishWhole()
	w.Require(m.raftID() == id && w.coldStops == 0, "it rejoined, or stopped %d times", w.coldStops)
}

// The replica that fell behind has merged tables which the leader still lacks. So the leader's snapshot would cost it the last copy of those keys.
func TestTheLastHolderKeepsItsFilesWhenItFallsBehind(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 6, false, stalledFill)
	other, filling, behind := w.Roles(Far)
	w.rebuild(filling)
	w.spoilParts(loseParts) // as if the fill had yet to reach the tables
	lacked := other.coldFiles("keys/")[0].Name
	has := func(m *Machine) bool {
		return slices.ContainsFunc(m.snapshotFiles(), func(f transfer.File) bool { return f.Name == lacked })
	}
	for i := 0; has(other) || has(behind); i++ {
		w.Require(i < 200, "%s is never merged", lacked)
		b := w.Bulk(Far, 600)
		b.Requests[0].Key = fmt.Sprintf("01900000-0000-7000-8000-%012x", i)
		w.Wait(w.Submit(b))
	}
	behind.Kill()
	w.age(Far, 10)
	_, err := filling.disk.Stat(dataDir + "/state-1/" + lacked)
	w.Require(err == nil && filling.standing().Lacking > 0, "it no longer lacks %s", lacked)
	other.Kill()
	behind.Start()
	w.spoilParts(nil)
	w.Sim.Run(20 * time.Second)
	w.Require(behind.standing().Lacking == 0, "it has given up the last copy of the keys in %s", lacked)
	other.Start()
	w.finishWhole()
}

// With no merge in the way, it gets the rest from the leader, and the two serve.
func TestTheLastHolderCatchesUpFromAReplicaThatIsFilling(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 6, false, stalledFill)
	other, filling, behind := w.Roles(Far)
	w.rebuild(filling)
	behind.Kill()
	w.batches = append(w.batches, w.age(Far, 10)...)
	other.Kill()
	behind.Start()
	w.Wait(w.Submit(one(w.oldRow(0))))
	w.Require(behind.standing().Lacking == 0, "it lacks %d bytes", behind.standing().Lacking)
	other.Start()
	w.finishWhole()
}

// restoredFromVault has lost every disk of the far outpost, which serves again.
func restoredFromVault(t *testing.T, seed uint64) *aged {
	w := coldWorld(t, seed, true, stalledFill)
	w.AwaitVault(Far)
	w.destroy(Far)
	w.restoreFromVault(Far)
	w.awaitServing(Far)
	w.Settle(Far)
	for _, m := range w.Outposts[Far] {
		w.Await(10*time.Second, m.String()+" to vote", m.votes)
		w.Require(m.standing().Lacking > 0, "%v has waited for the cold files", m)
	}
	return w
}

func TestARestoredOutpostServesWhileItsReplicasReadTheVault(t *testing.T) {
	longtest.Slow(t)
	w := restoredFromVault(t, 7)
	stops, before := w.coldStops, w.Vaults[Far].Objects("files")
	t.Logf("the closing stopped replicas %d times", stops)
	w.Await(10*time.Second, "a snapshot of the new lineage", func() bool { s := w.farShipping(); return s.Whole() })
	w.AwaitVault(Far)
	uploaded := w.Vaults[Far].Objects("snapshots")
	c := w.attempt(one(w.oldRow(0)))
	w.Require(c.lastErr == nil && c.Answers[0].Replayed, "an old retry got %+v, %v", c.Answers, c.lastErr)

	w.SpoilVault(Far, VaultUnreachable)
	c = w.attempt(one(w.oldRow(9)))
	w.Require(errors.Is(c.lastErr, replica.ErrUnavailable), "with no vault, an old retry got %+v, %v", c.Answers, c.lastErr)
	w.batches = append(w.batches, w.age(Far, 10)...)
	w.SpoilVault(Far, VaultWell)

	// Later snapshots are sent while two replicas still read the first.
	w.Options.Group.FillRate = 0
	leader, _, _ := w.Roles(Far)
	leader.Kill()
	leader.Start()
	w.Await(time.Minute, "one replica to have everything", func() bool { return leader.votes() && leader.standing().Lacking == 0 })
	for len(w.farShipping().Snapshots) < 2 || w.farShipping().Upload.Number < 6 {
		w.batches = append(w.batches, w.age(Far, 4)...)
		w.Require(len(w.batches) < 200, "no snapshot is sent: %+v", w.farShipping())
	}
	for _, name := range slices.Concat(before, uploaded) {
		w.Require(w.Vaults[Far].has(name), "%s was deleted", name)
	}
	w.Require(w.coldStops == stops, "replicas stopped %d times for cold data", w.coldStops-stops)
	w.finishWhole()
	w.age(Far, 12)
	w.Await(20*time.Second, "the vault to be pruned", func() bool {
		return slices.ContainsFunc(uploaded, func(name string) bool { return !w.Vaults[Far].has(name) })
	})
}

// The last disk has the newest payments, and the vault has the cold files that the disk lacks.
func TestADiskThatWasStillFillingCanBeRestored(t *testing.T) {
	longtest.Slow(t)
	w := restoredFromVault(t, 8)
	w.SpoilVault(Far, VaultFull)
	w.batches = append(w.batches, w.age(Far, 1)...)
	last := w.Leader(Far)
	last.CutPower()
	kept := last.copyDisk()
	w.Must(kept.Rename(dataDir, backupDir))
	w.destroy(Far)

	err := raftgroup.Restore(kept, "/new", raftgroup.Restoration{From: backupDir, Replicas: 3, Lineage: 9})
	w.Require(errors.Is(err, disk.ErrCold), "without the vault, the restore gave %v", err)
	choice, err := last.restoreFrom(seen{backups: []*vfs.MemFS{kept}, vault: true}, ledger.Restore{})
	w.Require(err == nil && choice.Name == "0", "it chose %+v: %v", choice.Copy, err)
	w.Revive(Far)
	w.awaitServing(Far)
	w.Require(last.standing().Lacking == 0, "the restored replica lacks %d bytes", last.standing().Lacking)
	w.finishWhole()
}

// A command of the last format has no verdicts, and neither has one that reads what no leader foresees.
func TestACommandThatNeedsColdDataWaitsForIt(t *testing.T) {
	longtest.Slow(t)
	w := coldWorld(t, 9, false, stalledFill)
	leader, m, _ := w.Roles(Far)
	w.rebuild(m)
	id := m.raftID()
	w.spoilParts(loseParts)
	p, err := ledger.Prepare(one(w.oldRow(0)), Far)
	w.Must(err)
	leader.Replica.Group().Propose(ledger.Proposals{p}.Command(ledger.NewestFormat, entry.Time(0)), nil, func(err error) { w.Must(err) })
	w.Await(5*time.Second, "the replica to stop", func() bool { return strings.Contains(m.standing().Why, "needs old data") })
	w.Settle(Far)
	w.Sim.Run(5 * time.Second)
	w.spoilParts(nil)
	w.Converge()
	w.Require(m.raftID() == id && w.coldStops == 1, "it rejoined, or stopped %d times", w.coldStops)
	w.finishWhole()
}

func TestACaptureForAnAccountFromBeforeARestoreNeedsNoColdData(t *testing.T) {
	longtest.Slow(t)
	w := restoredFromVault(t, 7)
	stops := w.stopsToCapture(w.RichAccount(Far))
	w.Require(stops == 0, "the replica closed %d times", stops)
}

func TestACaptureForAnAccountOpenedAfterARestoreReadsNoColdFile(t *testing.T) {
	longtest.Slow(t)
	w := restoredFromVault(t, 7)
	w.Converge()
	payee := entry.NewAccount(Far, 900_000)
	w.Wait(w.Submit(one(ledger.Request{Kind: entry.Open, To: payee, Memo: "Later", Key: w.newKey()})))
	for _, batches := range []int{15, 10, 8} {
		w.age(Far, batches)
	}
	stops := w.stopsToCapture(payee)
	w.Require(stops == 0, "the replica closed %d times", stops)
}

// stopsToCapture counts how often a replica that lacks the history closes for a capture.
func (w *aged) stopsToCapture(payee entry.Account) int {
	_, wiped, _ := w.Roles(Near)
	w.rebuild(wiped)
	w.Require(wiped.standing().Lacking > 0, "it has everything")
	hold := ledger.Request{Kind: entry.Hold, From: w.RichAccount(Near), To: payee, Amount: 5, Release: ledger.ReleaseAfter(time.Hour), Key: w.newKey()}
	placed := w.Submit(one(hold))
	w.Wait(placed)
	stops := w.coldStops
	w.Wait(w.Submit(one(ledger.Request{Kind: request.Capture, From: hold.From, To: hold.To, Amount: 5, Of: new(placed.Answers[0].ID(Near)), Key: w.newKey()})))
	w.Await(10*time.Second, "it to apply the capture", func() bool {
		return wiped.votes() && wiped.standing().Applied >= w.Leader(Near).standing().Applied
	})
	return w.coldStops - stops
}

// TestRandomColdFiles adds wipes of replicas that have a long history, requests that need it, and parts of it that are lost, damaged or late.
func TestRandomColdFiles(t *testing.T) {
	longtest.Slow(t)
	eachPeerSeed(t, runColdStorm)
}

func runColdStorm(t *testing.T, v Variant) {
	v.Cold, v.NoVaults, v.Shops = true, v.Seed%3 == 0, v.Seed%2 == 0
	RunStorm(t, v, func(s *Storm, m *Machine) []Fault {
		if s.beforeFinish = func() { s.spoilParts(nil) }; !v.NoVaults && s.rand.IntN(4) == 0 {
			return s.VaultFaults(m)
		}
		return s.ColdFaults(m)
	})
}

// Five replicas once lost their history to wipes, of which no three overlapped.
func TestFiveReplicasKeepTheHistoryThroughWipes(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	runColdStorm(t, Variant{Seed: 1<<32 + 11, Speed: network.DefaultSpeed})
}

// TestRandomRestoresWithColdFiles destroys outposts whose replicas may still be reading from the vault that they were last restored from.
func TestRandomRestoresWithColdFiles(t *testing.T) { restoreWithColdFiles(t, false) }

// TestRandomRestoresWithColdFilesAndGaps has replicas keep so little log that their vaults' logs have gaps. A restore may name one, and nothing else.
func TestRandomRestoresWithColdFilesAndGaps(t *testing.T) { restoreWithColdFiles(t, true) }

func restoreWithColdFiles(t *testing.T, gaps bool) {
	longtest.Only(t)
	t.Parallel()
	eachTenthSeed(t, func(t *testing.T, v Variant) {
		if v.Seed-*firstSeed >= max(*seeds/100, 1) || v.Speed == 1 { // each takes half a minute
			return
		}
		v.Shops = v.Seed%2 == 0
		addVaults := (*World).addHealthyVaults
		if gaps {
			addVaults = (*World).AddVaults
		}
		s, stop := beginLosses(t, v, addVaults, func(w *World) { w.makeFilesCold(pick[int64](w.Sim, 16<<10, 128<<10)) })
		s.vaultsAlone, s.logsHaveGaps = true, gaps
		for range 20 {
			s.Submit(s.Bulk(s.anyOutpost(), 1000))
			s.Sim.Run(200 * ms)
		}
		t.Logf("%+v, and %d stops for cold data", s.run(stop, nil), s.coldStops)
	})
}
