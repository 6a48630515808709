package ledger_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/part"
)

// counter is the smallest part: a sum that a restore marks.
type counter struct {
	Sum, Index uint64
	Restored   bool
}

type addToCounter struct{ Add uint64 }

var errZero = errors.New("nothing to add")

func (c *counter) Apply(env part.Env, command *addToCounter) error {
	if command.Add == 0 {
		return errZero
	}
	c.Sum, c.Index = c.Sum+command.Add, env.Index
	return nil
}

func (c *counter) Restore(part.Env) { c.Restored = c.Sum != 0 }

var counterPart = part.Define[counter, addToCounter]("counter")

func init() { ledger.AddPart(counterPart) }

func (o *outpost) counter() (c counter) {
	counterPart.Read(o, func(state *counter) { c = *state })
	return c
}

func TestAPartsStateLastsThroughTheLogAndSnapshots(t *testing.T) {
	o := newOutpost(t, earth)
	add := ledger.Control{Part: counterPart.Command(addToCounter{3}), Call: &ledger.Call{Key: "once"}}
	must(t, o.control(add))
	wanted := counter{Sum: 3, Index: uint64(len(o.log))}
	must(t, o.control(add))
	if err := o.control(ledger.Control{Part: counterPart.Command(addToCounter{})}); !errors.Is(err, errZero) || !errors.Is(err, ledger.ErrControl) {
		t.Errorf("a refusal is %v", err)
	}
	o.crash()
	want(t, "after a replay", o.counter(), wanted)
	o.untilSnapshot()
	o.crash()
	want(t, "after a snapshot", o.counter(), wanted)
	must(t, o.control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	want(t, "the part was told of the restore", o.counter().Restored, true)
}

func TestAPartIsInTheDigest(t *testing.T) {
	a, b := newOutpost(t, earth), newOutpost(t, earth)
	must(t, a.control(ledger.Control{Part: counterPart.Command(addToCounter{1})}))
	must(t, b.control(ledger.Control{Part: counterPart.Command(addToCounter{2})}))
	want(t, "the digests agree", a.Digest() == b.Digest(), false)
}

func TestAnUnknownPartOrCommandNeedsAnUpgradeAndChangesNothing(t *testing.T) {
	o := newOutpost(t, earth)
	o.tick(time.Second)
	for _, c := range []part.Command{{Name: "mint", Body: json.RawMessage(`{}`)}, {Name: "counter", Body: json.RawMessage(`{"Add":1,"Twice":true}`)}} {
		command, err := (&ledger.Control{Part: &c}).Command(o.format, o.clock.Add(time.Hour))
		must(t, err)
		if err := o.Apply(uint64(len(o.log)+1), command, nil); !errors.Is(err, disk.ErrVersion) {
			t.Errorf("%s %s: %v", c.Name, c.Body, err)
		}
	}
	o.tick(time.Second)
	want(t, "the clock", o.Summary().Reading, o.clock)
	o.crash() // the log has neither, and must give the same digest
}

func TestAPartsCommandWaitsForFormat5(t *testing.T) {
	_, err := (&ledger.Control{Part: counterPart.Command(addToCounter{1})}).Command(ledger.Format4, genesis)
	want(t, "the error", err, ledger.ErrOldFormat)
}

func TestANewNetworkIsInFormat5FromItsGenesis(t *testing.T) {
	o := newOutpost(t, earth)
	want(t, "an older network", o.Summary().EveryOutpostReads(ledger.Format5), false)
	o = &outpost{t: t, sim: o.sim, fs: o.fs, clock: o.clock, format: ledger.Format5, founded: ledger.Format5}
	o.open()
	want(t, "the format", o.Format(), ledger.Format5)
	want(t, "before any command", o.Summary().EveryOutpostReads(ledger.Format5), true)
	o.untilSnapshot()
	o.crash()
	want(t, "after a restart, with no peer heard", o.Summary().EveryOutpostReads(ledger.Format5), true)
}
