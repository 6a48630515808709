package sim

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
)

// A fixture is a whole replica's data in the formats of one version: a snapshot, a log tail,
// segments, keys and the history's archive. Every later release must open it.
func fixtureDir(f ledger.Format) string   { return fmt.Sprintf("testdata/v%d/data", f) }
func fixtureFacts(f ledger.Format) string { return fmt.Sprintf("testdata/v%d/facts.json", f) }

// storedFormats lists the formats that have a fixture. The newest gets one when it is about to be released.
func storedFormats() (all []ledger.Format) {
	for f := ledger.Format1; f <= ledger.NewestFormat; f++ {
		if _, err := os.Stat(fixtureFacts(f)); err == nil || f < ledger.NewestFormat {
			all = append(all, f)
		}
	}
	return all
}

var writeFixture = flag.Bool("write-fixture", false, "replace the newest format's stored replica; never after that has been released")

// facts is what the stored replica must show.
type facts struct {
	Held          []entry.Number
	FinalPosition entry.Position
	FinalHash     string
	Balances      map[entry.Account]ledger.Balance
	Revoked       bool
	// Replays holds the answers to fixtureBatch.
	Replays []ledger.Answer

	// The rest is stored from format 2 on.
	AtomicReplays []ledger.Answer
	// KeylessRetry is the outcome of retrying a payment whose key a restore lost.
	KeylessRetry ledger.Outcome
	Closings     int
	Contacts     []byte

	// These are stored from format 4 on. Digest is that of the log's last command.
	Digest uint64
	Added  *format4Facts

	// Format5Replays is stored from format 5 on.
	Format5Replays []ledger.Answer
	// Format6 is stored from format 6 on.
	Format6 *format6Facts
	// Format7 is stored from format 7 on.
	Format7 *format7Facts
}

const fixtureToken ledger.TokenID = 7

func fixtureWorld(t *testing.T, format ledger.Format) *World {
	outposts := 2
	if format >= ledger.Format4 {
		outposts = 3 // a cover takes two that are lost, and one that is not
	}
	w := NewWorld(t, loop.NewSim(1), SmallNetwork(outposts, 1, func() time.Duration { return lightTime }))
	if format < ledger.Format5 {
		w.Net.Format = 0
	}
	return w
}

// fixtureBatch is requests that are sent early, so that their keys are on disk, or late, so that they are in the log.
func fixtureBatch(when ...string) *ledger.Batch {
	b := &ledger.Batch{}
	for _, name := range when {
		from, to := entry.NewAccount(Near, 5), entry.NewAccount(Far, 1)
		b.Requests = append(b.Requests,
			ledger.Request{From: from, To: to, Amount: 12_50, Key: name, Memo: "Rechnung № 1"},
			ledger.Request{From: from, To: to, Amount: 100 * rich, Key: fmt.Sprintf("01900000-0000-7000-8000-%012d", len(name))})
	}
	return b
}

// fixtureAtomic has two payers.
func fixtureAtomic(key string) *ledger.Batch {
	return &ledger.Batch{Atomic: true, Key: key, Requests: []ledger.Request{
		{From: entry.NewAccount(Near, 6), To: entry.NewAccount(Far, 2), Amount: 310_00, Memo: "wages"},
		{From: entry.NewAccount(Near, 7), To: entry.NewAccount(Near, 8), Amount: 1_50, Memo: "fee"},
	}}
}

func fixtureKeyless() *ledger.Batch {
	return &ledger.Batch{Requests: []ledger.Request{{From: entry.NewAccount(Near, 9), To: entry.NewAccount(Far, 3), Amount: 77_77, Key: "after the backup"}}}
}

func (w *World) answersTo(b *ledger.Batch) []ledger.Answer {
	receipt, err := w.offer(Near, b)
	w.Must(err)
	for i, a := range receipt.Answers { // the stored facts have only numbers, so the incarnations are checked here
		w.Require(a.ID(Near) == receipt.Closings.Name(Near, a.Number), "row %d has the id %v", i, a.ID(Near))
		receipt.Answers[i].Incarnation = 0
	}
	return receipt.Answers
}

func (w *World) facts(format ledger.Format) facts {
	m := w.Outposts[Near][0]
	w.ledgerOf(m)
	w.Sim.Run(500 * ms)
	l, own := w.ledgerOf(m), m.Own()
	hash, _, err := l.HashAt(own.FinalPosition)
	w.Must(err)
	f := facts{
		Held: own.Held, FinalPosition: own.FinalPosition, FinalHash: hash.String(), Balances: map[entry.Account]ledger.Balance{},
		Revoked: l.Revoked(fixtureToken), Replays: w.answersTo(fixtureBatch("early", "late")),
	}
	if format >= ledger.Format2 {
		f.AtomicReplays = append(w.answersTo(fixtureAtomic("early wages")), w.answersTo(fixtureAtomic("late wages"))...)
		f.KeylessRetry = w.answersTo(fixtureKeyless())[0].Outcome
		f.Closings, f.Contacts = len(l.Summary().Closings), l.Summary().Contacts.Encoded()
	}
	if format >= ledger.Format4 {
		f.Added = w.format4Facts(l)
	}
	if format >= ledger.Format5 {
		f.Format5Replays = append(w.sendFormat5(inSnapshot), w.sendFormat5(inLog)...)
	}
	if format >= ledger.Format6 {
		f.Format6 = w.format6Facts(l)
	}
	if format >= ledger.Format7 {
		f.Format7 = w.format7Facts(l)
	}
	for _, o := range w.openings {
		f.Balances[o.Account], err = l.Balance(o.Account)
		w.Must(err)
	}
	return f
}

// makeFixture stores a replica whose snapshot has a restore of its own outpost, and whose log has one of the other.
func makeFixture(t *testing.T, format ledger.Format) {
	w := fixtureWorld(t, format)
	w.Options.Ledger.SnapshotWork = 15_000
	w.Heal()
	w.Sim.Run(time.Second)
	w.storeACoverAndALeap()
	w.answersTo(fixtureBatch("early"))
	w.answersTo(fixtureAtomic("early wages"))
	w.Must(w.command(Near, ledger.Control{RevokeToken: fixtureToken}))
	backup := w.backUp(Near)
	w.answersTo(fixtureKeyless())
	w.Converge()
	w.destroy(Near)
	w.restore(Near, backup, ledger.Restore{Rank: 2})
	w.recovered(Near)
	w.storeFormat4(inSnapshot)
	w.sendFormat5(inSnapshot)
	w.storeFormat6(inSnapshot)
	w.storeFormat7(inSnapshot)
	w.Must(w.command(Near, ledger.Control{Credit: entry.OnArrival}))
	w.Wait(w.Submit(w.Bulk(Far, 4200)))
	w.Converge()
	for range 5 {
		w.Wait(w.Submit(w.Bulk(Near, 900)))
	}
	w.Converge()

	m := w.Outposts[Near][0]
	m.Kill()
	w.Options.Ledger.SnapshotWork = 1 << 30
	m.Start()
	backup = w.backUp(Far)
	w.destroy(Far)
	w.restore(Far, backup, ledger.Restore{Rank: 3})
	w.recovered(Far)
	w.Converge()
	w.Outposts[Far][0].Kill()
	w.Outposts[Third][0].Kill()
	w.Sim.Run(time.Second)
	w.answersTo(fixtureBatch("late"))
	w.answersTo(fixtureAtomic("late wages"))
	w.storeFormat4(inLog)
	w.sendFormat5(inLog)
	w.storeFormat6(inLog)
	w.storeFormat7(inLog)
	shown := w.facts(format)
	m.CutPower()
	shown.Digest = w.replayedDigest(m)
	text, err := json.MarshalIndent(shown, "", "\t")
	w.Must(err)
	w.Must(os.RemoveAll(fixtureDir(format)))
	_, err = vfs.Clone(m.disk, vfs.Default, dataDir, fixtureDir(format), vfs.CloneSkip(func(path string) bool { return strings.HasSuffix(path, ".spare") }))
	w.Must(err)
	w.Must(os.WriteFile(fixtureFacts(format), append(text, '\n'), 0o644))
}

func TestStoredReplicasOpen(t *testing.T) {
	if *writeFixture {
		makeFixture(t, ledger.NewestFormat)
	}
	for _, format := range storedFormats() {
		t.Run(fmt.Sprint("version ", format), func(t *testing.T) { openFixture(t, format) })
	}
}

func openFixture(t *testing.T, format ledger.Format) {
	w := fixtureWorld(t, format)
	m := w.Outposts[Near][0]
	m.Wipe()
	_, err := vfs.Clone(vfs.Default, m.disk, fixtureDir(format), dataDir, vfs.CloneSync)
	w.Must(err)
	stored := strings.Join(m.files(dataDir), " ")
	for _, part := range []string{"/snapshot", "/log/", "/streams/stream-", "/keys/", "/history/"} {
		w.Require(strings.Contains(stored, part), "the fixture has no %s among %s", part, stored)
	}
	var want facts
	text, err := os.ReadFile(fixtureFacts(format))
	w.Must(err)
	w.Must(json.Unmarshal(text, &want))

	var digest uint64
	if format >= ledger.Format4 {
		digest = w.replayedDigest(m)
	}
	m.Start()
	got := w.facts(format)
	got.Digest = digest
	shown, err := json.Marshal(got)
	w.Must(err)
	w.Require(reflect.DeepEqual(got, want), "the stored replica shows what %s doesn't:\n%s", fixtureFacts(format), shown)
	reader, err := w.ledgerOf(m).History(ledger.Period{})
	w.Must(err)
	page, err := reader.Packed(1 << 30)
	w.Must(err)
	w.Require(entry.Hash(sha256.Sum256(page.Packed)).String() == want.FinalHash, "its entries don't give its hash")
}
