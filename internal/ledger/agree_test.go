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
	"meridian.example/meridian/internal/storage/block"
	"meridian.example/meridian/internal/storage/streamstore"
)

// prepare judges a batch of one request now, for it to be committed later.
func (o *outpost) prepare(r ledger.Request) *ledger.Proposal {
	p, err := ledger.Prepare(&ledger.Batch{Requests: []ledger.Request{r}}, o.home, 3)
	must(o.t, err)
	p.Done = func() {}
	o.JudgeNames(p)
	return p
}

func (o *outpost) propose(p *ledger.Proposal) (ledger.Answer, error) {
	p.Err = nil
	o.commit(ledger.Proposals{p}.Command(o.format, o.clock), ledger.Proposals{p})
	return p.Receipt.Answers[0], p.Err
}

func TestAHaltedLedgerRefusesTheVeryNextCommand(t *testing.T) {
	for format, wanted := range map[ledger.Format]error{ledger.Format1: nil, ledger.Format2: ledger.ErrHalted} {
		o := newOutpost(t, earth)
		o.format = format
		o.tick(time.Second)
		p := o.prepare(ledger.Request{From: account(earth, 1), To: account(earth, 2), Amount: 5, Key: "k"})
		must(t, o.control(ledger.Control{Fork: &ledger.Fork{Why: "planted", Own: true}}))
		_, err := o.propose(p)
		want(t, "the error", err, wanted) // version 1 logs replay as they were first applied
		want(t, "whether money moved", o.balance(account(earth, 1)).Available != opening, wanted == nil)
	}
}

func TestAnUnknownCommandChangesNothing(t *testing.T) {
	o := newOutpost(t, earth)
	o.tick(time.Second)
	later := o.clock.Add(time.Hour)
	control := func(format ledger.Format, body string) []byte {
		empty, err := new(ledger.Control).Command(format, later)
		must(t, err)
		return append(bytes.TrimSuffix(empty, []byte("{}")), body...)
	}
	good := o.prepare(ledger.Request{From: account(earth, 1), To: account(earth, 2), Amount: 5, Key: "k"})
	// secondBatch is a good batch, and then one with a byte changed: 1 is its flags, and 3 its row's kind.
	secondBatch := func(at int, value byte) []byte {
		command := ledger.Proposals{good, good}.Command(o.format, later)
		command[len(command)-good.Size()+at] = value
		return command
	}
	changed := func(at int, value byte) []byte {
		command := (&ledger.Step{}).Command(o.format, later)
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
		"flag":               secondBatch(1, 0x42),
		"request":            secondBatch(3, 9),
	} {
		digest, before := o.Digest(), o.balance(account(earth, 1))
		if err := o.Apply(uint64(len(o.log)+1), command, nil); !errors.Is(err, disk.ErrVersion) {
			t.Errorf("an unknown %s: %v", name, err)
		}
		want(t, name+": the digest", o.Digest(), digest)
		want(t, name+": the balance", o.balance(account(earth, 1)), before)
		want(t, name+": the revocation", o.Revoked(5), false)
	}
	o.tick(time.Second)
	want(t, "the clock", o.Summary().Reading, o.clock)
	o.crash() // the log has none of them, and must give the same digest
}

// withKind9 gives the piece that a later release might send: its last entry is of a new kind, under a true chain.
func withKind9(t *testing.T, from *outpost, first entry.Number) block.Piece {
	entries, err := from.Summary().View.Read(from.home, 1)
	must(t, err)
	entries = slices.Clone(entries)
	entries[len(entries)-1].Kind = 9
	s, err := streamstore.Open(from.fs, "/later", streamstore.Options{Streams: 3, Home: from.home}, nil)
	must(t, err)
	defer s.Close()
	s.Append(from.home, entries)
	piece, err := s.View().Piece(from.home, first, entry.Number(len(entries)), true)
	must(t, err)
	return piece
}

func TestUnreadablePiecesWaitForAnUpgrade(t *testing.T) {
	for _, name := range []string{"version 15", "version 15 behind a gap", "kind 9", "kind 9 behind a gap"} {
		t.Run(name, func(t *testing.T) {
			all := newOutposts(t)
			e, m := all[earth], all[mars]
			converge(all)
			for range 3 {
				m.pay(account(mars, 1), account(earth, 1), 10)
			}
			m.tick(time.Second)
			first, what := entry.Number(accountsEach+1), strings.TrimSuffix(name, " behind a gap")
			if what != name {
				first++
			}
			step := m.entries(first)
			if step.Watermarks = m.watermark().Watermarks; what == "kind 9" {
				step.Pieces[0] = withKind9(t, m, first)
			} else {
				step.Pieces[0].Data[0] |= 15 << 4
			}
			before := e.balance(account(earth, 1))
			e.step(step)
			e.tick(time.Second)
			s := e.Summary()
			want(t, "the fork", s.Fork, "")
			want(t, "the alarm "+s.Unreadable, strings.Contains(s.Unreadable, what), true)
			want(t, "the payee", e.balance(account(earth, 1)), before)
			want(t, "what is held", int(s.View.Count(mars))+len(s.View.Ahead(mars)), accountsEach)

			converge(all)
			want(t, "the payee after a good copy", e.balance(account(earth, 1)).Available, opening+30)
			want(t, "the alarms after a good copy", e.Summary().Unreadable+e.Summary().Fork, "")
			e.crash()
		})
	}
}

func TestReplicasFollowTheLeadersVerdictOnAName(t *testing.T) {
	o := newOutpost(t, earth)
	o.tick(time.Second)
	const match, differ = 2, 3
	for _, c := range []struct {
		name    string
		verdict byte
		reason  ledger.Reason
	}{{"Someone else", match, 0}, {"CAFÉ  2", differ, ledger.PayeeNameMismatch}} {
		r := ledger.Request{From: account(earth, 1), To: account(earth, 2), Amount: 5, Key: o.newKey(), PayeeName: c.name}
		p := o.prepare(r)
		command := ledger.Proposals{p}.Command(o.format, o.clock)
		want(t, "this build's verdict", command[len(command)-9], match+differ-c.verdict)
		command[len(command)-9] = c.verdict // as a leader with other tables would have it
		o.commit(command, ledger.Proposals{p})
		first := p.Receipt.Answers[0]
		want(t, "the reason", first.Reason, c.reason)
		first.Replayed = true
		want(t, "a retry that is judged otherwise", o.request(r), first)
	}
}

func TestAKeyFromFormat1ReplaysWithAVerdict(t *testing.T) {
	o := newOutpost(t, earth)
	o.format = ledger.Format1
	opened := o.request(ledger.Request{Kind: entry.Open, To: account(earth, 0), Memo: "Ba\u0264a"})
	pay := ledger.Request{From: account(earth, 1), To: opened.Account, Amount: 5}
	batch := &ledger.Batch{Atomic: true, Key: "batch", Requests: []ledger.Request{pay}}
	batch.Requests[0].PayeeName, pay.PayeeName, pay.Key = "bA\u0264A", "BA\uA7CBA", "single"
	want(t, "the verdict of Unicode 15", o.request(pay).Reason, ledger.PayeeNameMismatch)
	paid := o.submit(batch)[0]
	want(t, "the batch", paid.Outcome, ledger.Accepted)

	o.format, paid.Replayed = ledger.Format2, true
	want(t, "the refusal again", o.request(pay), ledger.Answer{Outcome: ledger.Refused, Reason: ledger.PayeeNameMismatch, Replayed: true})
	want(t, "the batch again", o.submit(batch)[0], paid)
}

func TestAPayeeOpenedAfterTheVerdictIsJudgedAgain(t *testing.T) {
	for name, reason := range map[string]ledger.Reason{"new  SHOP": 0, "Old shop": ledger.PayeeNameMismatch} {
		o := newOutpost(t, earth)
		p := o.prepare(ledger.Request{From: account(earth, 1), To: account(earth, 9), Amount: 5, Key: "k", PayeeName: name})
		o.request(ledger.Request{Kind: entry.Open, To: account(earth, 9), Memo: "New shop"})
		_, err := o.propose(p)
		want(t, "the first attempt", err, ledger.ErrStaleVerdict)
		o.JudgeNames(p)
		answer, err := o.propose(p)
		must(t, err)
		want(t, "the reason", answer.Reason, reason)
		want(t, "replayed", answer.Replayed, false)
	}
}
