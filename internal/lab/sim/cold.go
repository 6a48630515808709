package sim

import (
	"fmt"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// makeFilesCold has ten thousand payments fill a few segments and key tables, which replicas then fetch at some bytes a second.
func (w *World) makeFilesCold(rate int64) {
	o := &w.Options
	o.Ledger.Store.RunBlocks, o.Ledger.Store.SegmentRuns = 1, 1
	o.Ledger.Keys.MemtableKeys, o.Group.ChunkBytes, o.Group.FillRate = 64, 1<<10, rate
}

// age gives an outpost some history, and returns the batches that made it.
func (w *World) age(home entry.Outpost, batches int) (sent []*ledger.Batch) {
	for range batches {
		b := w.Bulk(home, 600)
		c := w.Submit(b)
		w.Await(30*time.Second, "an answer", func() bool { return c.Answers != nil })
		sent = append(sent, b)
	}
	w.Sim.Run(2 * time.Second)
	return sent
}

func (m *Machine) standing() raftgroup.Status { return m.Replica.Group().Status() }

// kindPart is the second byte of a peer's answer with part of a file.
const kindPart = 14

// spoilParts passes each answer with part of a file through spoil, which may give nil to lose it. Nil ends that.
func (w *World) spoilParts(spoil func(to *Machine, msg []byte) []byte) {
	if w.tamper = nil; spoil != nil {
		w.tamper = func(to *Machine, msg []byte) []byte {
			if len(msg) > 1 && msg[1] == kindPart {
				return spoil(to, msg)
			}
			return msg
		}
	}
}

func (w *World) flipped(msg []byte) []byte {
	const head = 24
	if msg = append([]byte(nil), msg...); len(msg) > head {
		msg[head+w.rand.IntN(len(msg)-head)] ^= 1 << w.rand.IntN(8)
	}
	return msg
}

// ColdFaults lists what can befall cold files and those who fetch them, and the requests that need them.
func (s *Storm) ColdFaults(m *Machine) []Fault {
	spoil := func(how func([]byte) []byte) func() {
		return func() {
			share := pick(s.Sim, 0.1, 0.5, 1)
			s.spoilParts(func(_ *Machine, msg []byte) []byte {
				if s.rand.Float64() < share {
					return how(msg)
				}
				return msg
			})
			s.Sim.After(s.upTo(3*time.Second), func() { s.spoilParts(nil) })
		}
	}
	old := pick(s.Sim, s.old...)
	row := pick(s.Sim, old.Requests...)
	retry := Fault{"retry old rows", func() {
		s.Submit(&ledger.Batch{Requests: []ledger.Request{row}})
		s.Submit(&ledger.Batch{Requests: old.Requests[:1+s.rand.IntN(50)]})
	}}
	faults := []Fault{
		retry, retry,
		{"a new key of long ago", func() {
			r := s.Payment(row.From, row.To, 1)
			if strings.HasPrefix(row.Key, "0190") {
				r.Key = fmt.Sprintf("%s%012x", row.Key[:24], s.rand.Uint64()>>16)
			}
			s.Submit(&ledger.Batch{Requests: []ledger.Request{r}})
		}},
		{"cancel an old key", func() {
			s.Submit(&ledger.Batch{Requests: []ledger.Request{{Kind: request.Cancel, From: row.From, Key: row.Key}}})
		}},
		{"lose parts", spoil(func([]byte) []byte { return nil })},
		{"damage parts", spoil(s.flipped)},
		{"slow parts", func() { s.slowLoops[m.loopName(pick(s.Sim, "raft-files", "vault-files"))] = pick(s.Sim, 20*ms, 200*ms) }},
	}
	// The outpost of the old batches has the most to fetch.
	if victim := pick(s.Sim, s.Outposts[row.From.Home()]...); s.mayHarm(victim) {
		wipe := Fault{"wipe " + victim.String(), func() {
			s.noteHarm(victim, false)
			victim.Kill()
			victim.Wipe()
			victim.Start()
		}}
		faults = append(faults, wipe, wipe, wipe)
	}
	return faults
}
