package ledger_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/part"
)

// counterOf is the smallest part: a sum that a restore marks.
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

func counterOf(o *Outpost) (c counter) {
	counterPart.Read(o, func(state *counter) { c = *state })
	return c
}

func TestAPartsStateLastsThroughTheLogAndSnapshots(t *testing.T) {
	o := NewOutpost(t, Earth)
	add := ledger.Control{Part: counterPart.Command(addToCounter{3}), Call: &ledger.Call{Key: "once"}}
	Must(t, o.Control(add))
	wanted := counter{Sum: 3, Index: uint64(len(o.Log))}
	Must(t, o.Control(add))
	if err := o.Control(ledger.Control{Part: counterPart.Command(addToCounter{})}); !errors.Is(err, errZero) || !errors.Is(err, ledger.ErrControl) {
		t.Errorf("a refusal is %v", err)
	}
	o.Crash()
	Want(t, "after a replay", counterOf(o), wanted)
	o.UntilSnapshot()
	o.Crash()
	Want(t, "after a snapshot", counterOf(o), wanted)
	Must(t, o.Control(ledger.Control{Restore: &ledger.Restore{Life: 7}}))
	Want(t, "the part was told of the restore", counterOf(o).Restored, true)
}

func TestAPartIsInTheDigest(t *testing.T) {
	a, b := NewOutpost(t, Earth), NewOutpost(t, Earth)
	Must(t, a.Control(ledger.Control{Part: counterPart.Command(addToCounter{1})}))
	Must(t, b.Control(ledger.Control{Part: counterPart.Command(addToCounter{2})}))
	Want(t, "the digests agree", a.Digest() == b.Digest(), false)
}

func TestAnUnknownPartOrCommandNeedsAnUpgradeAndChangesNothing(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Tick(time.Second)
	for _, c := range []part.Command{{Name: "mint", Body: json.RawMessage(`{}`)}, {Name: "counter", Body: json.RawMessage(`{"Add":1,"Twice":true}`)}} {
		command, err := (&ledger.Control{Part: &c}).Command(o.Writes, o.Clock.Add(time.Hour))
		Must(t, err)
		if err := o.Apply(uint64(len(o.Log)+1), command, nil); !errors.Is(err, disk.ErrVersion) {
			t.Errorf("%s %s: %v", c.Name, c.Body, err)
		}
	}
	o.Tick(time.Second)
	Want(t, "the clock", o.Summary().Reading, o.Clock)
	o.Crash() // the log has neither, and must give the same digest
}

func TestANewNetworkIsInFormat5FromItsGenesis(t *testing.T) {
	o := NewOutpost(t, Earth)
	Want(t, "an older network", o.Summary().EveryOutpostReads(ledger.Format5), false)
	o = &Outpost{T: t, Sim: o.Sim, FS: o.FS, Clock: o.Clock, Writes: ledger.Format5, Founded: ledger.Format5}
	o.Start()
	Want(t, "the format", o.Format(), ledger.Format5)
	Want(t, "before any command", o.Summary().EveryOutpostReads(ledger.Format5), true)
	o.UntilSnapshot()
	o.Crash()
	Want(t, "after a restart, with no peer heard", o.Summary().EveryOutpostReads(ledger.Format5), true)
}
