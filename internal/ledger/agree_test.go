package ledger_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	. "meridian.example/meridian/internal/ledger/ledgertest"
	"meridian.example/meridian/internal/ledger/oldtest"
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

// prepare judges a batch of one request now, for it to be committed later.
func prepare(o *Outpost, r ledger.Request) *ledger.Proposal {
	p, err := ledger.Prepare(&ledger.Batch{Requests: []ledger.Request{r}}, o.Self)
	Must(o.T, err)
	p.Done = func() {}
	o.JudgeNames(p)
	return p
}

func propose(o *Outpost, p *ledger.Proposal) (ledger.Answer, error) {
	p.Err = nil
	o.Commit(ledger.Proposals{p}.Command(o.Writes, o.Clock), ledger.Proposals{p})
	return p.Receipt.Answers[0], p.Err
}

func TestAHaltedLedgerRefusesTheVeryNextCommand(t *testing.T) {
	for format, wanted := range map[ledger.Format]error{ledger.Format1: nil, ledger.Format2: ledger.ErrHalted} {
		o := NewOutpost(t, Earth)
		o.Writes = format
		o.Tick(time.Second)
		p := prepare(o, ledger.Request{From: Account(Earth, 1), To: Account(Earth, 2), Amount: 5, Key: "k"})
		Must(t, o.Control(ledger.Control{Fork: &ledger.Fork{Why: "planted", Own: true}}))
		_, err := propose(o, p)
		Want(t, "the error", err, wanted) // version 1 logs replay as they were first applied
		Want(t, "whether money moved", o.BalanceOf(Account(Earth, 1)).Available != OpeningBalance, wanted == nil)
	}
}

func TestAnUnknownCommandChangesNothing(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Tick(time.Second)
	later := o.Clock.Add(time.Hour)
	control := func(format ledger.Format, body string) []byte {
		empty, err := new(ledger.Control).Command(format, later)
		Must(t, err)
		return append(bytes.TrimSuffix(oldtest.Command(format, empty), []byte("{}")), body...)
	}
	good := prepare(o, ledger.Request{From: Account(Earth, 1), To: Account(Earth, 2), Amount: 5, Key: "k"})
	// secondBatch is a good batch, and then one with a byte changed: 1 is its flags, and 3 its row's kind.
	secondBatch := func(format ledger.Format, at int, value byte) []byte {
		command := ledger.Proposals{good, good}.Command(format, later)
		command[len(command)-good.Size()+at] = value
		return command
	}
	changed := func(at int, value byte) []byte {
		command := (&ledger.Step{}).Command(o.Writes, later)
		command[at] = value
		return command
	}
	for name, command := range map[string][]byte{
		"version":            changed(0, byte(ledger.NewestFormat)+1),
		"kind":               changed(1, 9),
		"control":            control(ledger.Format2, `{"Mint":5}`),
		"field beside":       control(ledger.Format2, `{"RevokeToken":5,"Unless":1}`),
		"field within":       control(ledger.Format2, `{"Fork":{"Why":"x","Unless":1}}`),
		"field in version 1": control(ledger.Format1, `{"RevokeToken":5,"Unless":1}`),
		"flag":               secondBatch(ledger.Format6, 1, 0x82), // format 7 uses all eight
		"request":            secondBatch(o.Writes, 3, 28),
	} {
		digest, before := o.Digest(), o.BalanceOf(Account(Earth, 1))
		if err := o.Apply(uint64(len(o.Log)+1), command, nil); !errors.Is(err, disk.ErrVersion) {
			t.Errorf("an unknown %s: %v", name, err)
		}
		Want(t, name+": the digest", o.Digest(), digest)
		Want(t, name+": the balance", o.BalanceOf(Account(Earth, 1)), before)
		Want(t, name+": the revocation", o.Revoked(5), false)
	}
	o.Tick(time.Second)
	Want(t, "the clock", o.Summary().Reading, o.Clock)
	o.Crash() // the log has none of them, and must give the same digest
}

// withKind28 gives the piece that a later release might send: its last entry is of a new kind, under a true chain.
func withKind28(t *testing.T, from *Outpost, first entry.Number) block.Piece {
	entries, err := from.Summary().View.Read(from.Self, 1)
	Must(t, err)
	entries = slices.Clone(entries)
	entries[len(entries)-1].Kind = 28
	s, err := streamstore.Open(from.FS, "/later", streamstore.Options{Streams: 3, Home: from.Self}, nil)
	Must(t, err)
	defer s.Close()
	s.Append(from.Self, entries)
	piece, err := s.View().Piece(from.Self, first, entry.Number(len(entries)), true)
	Must(t, err)
	return piece
}

func TestUnreadablePiecesWaitForAnUpgrade(t *testing.T) {
	for _, name := range []string{"version 15", "version 15 behind a gap", "kind 28", "kind 28 behind a gap"} {
		t.Run(name, func(t *testing.T) {
			all := NewOutposts(t)
			e, m := all[Earth], all[Mars]
			Converge(all)
			for range 3 {
				m.Pay(Account(Mars, 1), Account(Earth, 1), 10)
			}
			m.Tick(time.Second)
			first, what := entry.Number(AccountsEach+1), strings.TrimSuffix(name, " behind a gap")
			if what != name {
				first++
			}
			step := m.Entries(first)
			if step.Watermarks = m.Watermark().Watermarks; what == "kind 28" {
				step.Pieces[0] = withKind28(t, m, first)
			} else {
				step.Pieces[0].Data[0] |= 15 << 4
			}
			before := e.BalanceOf(Account(Earth, 1))
			e.Step(step)
			e.Tick(time.Second)
			s := e.Summary()
			Want(t, "the fork", s.Fork, "")
			Want(t, "the alarm "+s.Unreadable, strings.Contains(s.Unreadable, what), true)
			Want(t, "the payee", e.BalanceOf(Account(Earth, 1)), before)
			Want(t, "what is held", int(s.View.Count(Mars))+len(s.View.Ahead(Mars)), AccountsEach)

			Converge(all)
			Want(t, "the payee after a good copy", e.BalanceOf(Account(Earth, 1)).Available, OpeningBalance+30)
			Want(t, "the alarms after a good copy", e.Summary().Unreadable+e.Summary().Fork, "")
			e.Crash()
		})
	}
}

func TestReplicasFollowTheLeadersVerdictOnAName(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Tick(time.Second)
	const match, differ = 2, 3
	for _, c := range []struct {
		name    string
		verdict byte
		reason  ledger.Reason
	}{{"Someone else", match, 0}, {"CAFÉ  2", differ, ledger.PayeeNameMismatch}} {
		r := ledger.Request{From: Account(Earth, 1), To: Account(Earth, 2), Amount: 5, Key: o.NewKey(), PayeeName: c.name}
		p := prepare(o, r)
		command := ledger.Proposals{p}.Command(o.Writes, o.Clock)
		Want(t, "this build's verdict", command[len(command)-9], match+differ-c.verdict)
		command[len(command)-9] = c.verdict // as a leader with other tables would have it
		o.Commit(command, ledger.Proposals{p})
		first := p.Receipt.Answers[0]
		Want(t, "the reason", first.Reason, c.reason)
		first.Replayed = true
		Want(t, "a retry that is judged otherwise", o.Request(r), first)
	}
}

func TestAKeyFromFormat1ReplaysWithAVerdict(t *testing.T) {
	o := NewOutpost(t, Earth)
	o.Writes = ledger.Format1
	opened := o.Request(ledger.Request{Kind: entry.Open, To: Account(Earth, 0), Memo: "Ba\u0264a"})
	pay := ledger.Request{From: Account(Earth, 1), To: opened.Account, Amount: 5}
	batch := &ledger.Batch{Atomic: true, Key: "batch", Requests: []ledger.Request{pay}}
	batch.Requests[0].PayeeName, pay.PayeeName, pay.Key = "bA\u0264A", "BA\uA7CBA", "single"
	Want(t, "the verdict of Unicode 15", o.Request(pay).Reason, ledger.PayeeNameMismatch)
	paid := o.Submit(batch)[0]
	Want(t, "the batch", paid.Outcome, ledger.Accepted)

	o.Writes, paid.Replayed = ledger.Format2, true
	Want(t, "the refusal again", o.Request(pay), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.PayeeNameMismatch, Replayed: true})
	Want(t, "the batch again", o.Submit(batch)[0], paid)
}

func TestAPayeeOpenedAfterTheVerdictIsJudgedAgain(t *testing.T) {
	for name, reason := range map[string]ledger.Reason{"new  SHOP": 0, "Old shop": ledger.PayeeNameMismatch} {
		o := NewOutpost(t, Earth)
		p := prepare(o, ledger.Request{From: Account(Earth, 1), To: Account(Earth, 9), Amount: 5, Key: "k", PayeeName: name})
		o.Request(ledger.Request{Kind: entry.Open, To: Account(Earth, 9), Memo: "New shop"})
		_, err := propose(o, p)
		Want(t, "the first attempt", err, ledger.ErrStaleVerdict)
		o.JudgeNames(p)
		answer, err := propose(o, p)
		Must(t, err)
		Want(t, "the reason", answer.Reason, reason)
		Want(t, "replayed", answer.Replayed, false)
	}
}
