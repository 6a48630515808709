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

// The fixture is a whole replica's data in the formats of version 1: a
// snapshot, a log tail, segments, keys and the history's archive. Every later
// release must open it. A new format gets a new fixture beside this one.
const (
	fixtureDir   = "testdata/v1/data"
	fixtureFacts = "testdata/v1/facts.json"
)

var writeFixture = flag.Bool("write-fixture", false, "replace the stored replica; never after its formats have been released")

// facts is what the stored replica must show.
type facts struct {
	Held          []entry.Number
	FinalPosition entry.Position
	FinalHash     string
	Balances      map[entry.Account]ledger.Balance
	Revoked       bool
	// Replays holds the answers to fixtureBatch.
	Replays []ledger.Answer
}

const fixtureToken ledger.TokenID = 7

func fixtureWorld(t *testing.T) *world {
	w := newWorld(t, loop.NewSim(1), smallNetwork(2, 1, func() time.Duration { return lightTime }))
	return w
}

// fixtureBatch is requests that are sent early, so that their keys are on disk, or late, so that they are in the log.
func fixtureBatch(when ...string) *ledger.Batch {
	b := &ledger.Batch{}
	for _, name := range when {
		from, to := entry.NewAccount(near, 5), entry.NewAccount(far, 1)
		b.Requests = append(b.Requests,
			ledger.Request{From: from, To: to, Amount: 12_50, Key: name, Memo: "Rechnung № 1"},
			ledger.Request{From: from, To: to, Amount: 100 * rich, Key: fmt.Sprintf("01900000-0000-7000-8000-%012d", len(name))})
	}
	return b
}

func (w *world) facts() facts {
	m := w.outposts[near][0]
	w.ledgerOf(m)
	w.sim.Run(500 * ms)
	l, own := w.ledgerOf(m), m.own()
	hash, _, err := l.HashAt(own.FinalPosition)
	w.must(err)
	receipt, err := w.offer(near, fixtureBatch("early", "late"))
	w.must(err)
	f := facts{own.Held, own.FinalPosition, hash.String(), map[entry.Account]ledger.Balance{}, l.Revoked(fixtureToken), receipt.Answers}
	for _, o := range w.openings {
		f.Balances[o.Account], err = l.Balance(o.Account)
		w.must(err)
	}
	return f
}

func makeFixture(t *testing.T) {
	w := fixtureWorld(t)
	w.options.Ledger.SnapshotWork = 15_000
	w.heal()
	w.wait(w.submit(fixtureBatch("early")))
	w.leader(near).replica.ControlAsync(ledger.Control{RevokeToken: fixtureToken}, w.must)
	w.wait(w.submit(w.bulk(far, 4200)))
	w.converge()
	for range 5 {
		w.wait(w.submit(w.bulk(near, 900)))
	}
	w.converge()
	w.outposts[far][0].kill()
	w.sim.Run(time.Second)
	w.wait(w.submit(fixtureBatch("late")))
	text, err := json.MarshalIndent(w.facts(), "", "\t")
	w.must(err)
	m := w.outposts[near][0]
	m.cutPower()
	w.must(os.RemoveAll(fixtureDir))
	_, err = vfs.Clone(m.disk, vfs.Default, dataDir, fixtureDir, vfs.CloneSkip(func(path string) bool { return strings.HasSuffix(path, ".spare") }))
	w.must(err)
	w.must(os.WriteFile(fixtureFacts, append(text, '\n'), 0o644))
}

func TestVersion1ReplicaOpens(t *testing.T) {
	if *writeFixture {
		makeFixture(t)
	}
	w := fixtureWorld(t)
	m := w.outposts[near][0]
	m.wipe()
	_, err := vfs.Clone(vfs.Default, m.disk, fixtureDir, dataDir, vfs.CloneSync)
	w.must(err)
	stored := strings.Join(m.files(dataDir), " ")
	for _, part := range []string{"/snapshot", "/log/", "/streams/stream-", "/keys/", "/history/"} {
		w.require(strings.Contains(stored, part), "the fixture has no %s among %s", part, stored)
	}
	var want facts
	text, err := os.ReadFile(fixtureFacts)
	w.must(err)
	w.must(json.Unmarshal(text, &want))

	m.start()
	got := w.facts()
	w.require(reflect.DeepEqual(got, want), "the stored replica shows\n%+v\nand showed\n%+v", got, want)
	reader, err := w.ledgerOf(m).History(ledger.Period{})
	w.must(err)
	page, err := reader.Packed(1 << 30)
	w.must(err)
	w.require(entry.Hash(sha256.Sum256(page.Packed)).String() == want.FinalHash, "its entries don't give its hash")
}
