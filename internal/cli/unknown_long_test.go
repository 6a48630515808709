//go:build long

package cli_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/labtest"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
	"meridian.example/meridian/internal/storage/block"
)

// These tests give real processes what only a later release could have written.

const earth = 0

// earthEntry completes one of Earth's entries with the times that Earth gave it.
func (o *operator) earthEntry(id string, e entry.Entry) entry.Entry {
	c, err := o.lab().Client(earth)
	o.check(err)
	defer c.Close()
	found, err := c.GetPayment(o.t.Context(), &api.GetPaymentRequest{Id: id})
	o.check(err)
	e.Stamp, e.AcceptedAt = entry.Stamp(entry.TimeOf(found.Entry.Stamp.AsTime())), entry.TimeOf(found.Entry.AcceptedAt.AsTime())
	return e
}

// lastPiece gives the last of the first few entries of Earth's stream, under its true chain.
func lastPiece(stream ...entry.Entry) block.Piece {
	hashed := make([]byte, 16)
	for _, e := range stream {
		hashed = e.AppendCanonical(hashed, earth)
	}
	sum := sha256.Sum256(hashed)
	return block.Piece{Stream: earth, First: entry.Number(len(stream)), Count: 1, Chain: [16]byte(sum[:]), Data: block.Encode(nil, stream[len(stream)-1:], nil)}
}

// sendAsEarth gives a function that seals a piece with the link's key, and sends it to Mars's replicas past the emulator.
func (o *operator) sendAsEarth() func(block.Piece) {
	sender, err := folder.Load(o.lab().Replica(earth, 0).Dir)
	o.check(err)
	link := network.LinkID{From: earth, To: mars}
	sealer := frame.NewSealer(frame.Key{Network: sender.Network.ID, Link: link, Secrets: frame.Only(sender.Keys.View().Link(sender.Network.Name(link.To)).Sealing[0])}, rand.NewPCG(1, 1))
	var conns []net.Conn
	for _, r := range sender.Network.Outposts[mars].Replicas {
		conn, err := net.Dial("udp", r.Link)
		o.check(err)
		o.t.Cleanup(func() { conn.Close() })
		conns = append(conns, conn)
	}
	var stripe uint16
	return func(p block.Piece) {
		const tagPiece = 1
		payload := p.Append([]byte{tagPiece})
		stripe++
		datagram := sealer.Seal(frame.Shard{Stripe: stripe, Data: 1, Bytes: append(payload, make([]byte, len(payload)%2)...)})
		for _, conn := range conns {
			_, err := conn.Write(datagram)
			o.check(err)
		}
	}
}

// awaitMars repeats a piece, as its sender would, until every replica of Mars is as wanted. None may see a fork.
func (o *operator) awaitMars(what string, repeat func(), done func(held uint64, alarms string) bool) {
	o.t.Helper()
	l := o.lab()
	labtest.Await(o.t, what, func() bool {
		repeat()
		return !slices.ContainsFunc(l.ReplicasAt(mars), func(r lab.Replica) bool {
			s, err := l.Status(o.t.Context(), r)
			o.check(err)
			alarms := ""
			for _, a := range s.Outposts[mars].Alarms {
				if alarms += a.Kind + ": " + a.Detail + "\n"; a.Kind == "fork" {
					o.t.Fatalf("%s has the alarm %v", r.Name, a)
				}
			}
			return !done(s.Outposts[mars].Streams[earth].Held, alarms)
		})
	})
}

func TestUnknownDataOnALinkWaitsForAnUpgrade(t *testing.T) {
	o := newRunbook(t)
	o.awaitHealth(openings)
	o.run("fault blackout earth>mars", 0, "")
	depot := entry.NewAccount(earth, 1)
	opening := o.earthEntry("earth-1", entry.Entry{Kind: entry.Open, To: depot, Amount: 100000_00, Memo: "Depot"})
	payment := o.earthEntry(o.id("pay earth:1 mars:1 10.00"), entry.Entry{From: depot, To: entry.NewAccount(mars, 1), Amount: 10_00})
	good, later := lastPiece(opening, payment), lastPiece(opening, payment)
	later.Data[0] |= 15 << 4
	payment.Kind = 28
	kind28 := lastPiece(opening, payment)

	send := o.sendAsEarth()
	for what, piece := range map[string]block.Piece{"a block of version 15": later, "an entry of kind 28": kind28} {
		o.awaitMars("an alarm about "+what, func() { send(piece) }, func(held uint64, alarms string) bool {
			if held != 1 {
				t.Fatalf("after %s, Mars holds %d of Earth's entries", what, held)
			}
			return strings.Contains(alarms, "upgrade_needed: finality waits, since earth's stream has "+what)
		})
		o.run("status", 0, "ALARM at mars: upgrade")
		for _, figure := range []string{`"available_minor":"10000000"`, `"final_minor":"10000000"`, `"pending_in_minor":"0"`} {
			o.run("balance mars:1 --json", 0, figure)
		}
	}

	// The link is still dark, so this also shows that nothing else was wrong with those two.
	o.awaitMars("the good copy", func() { send(good) }, func(held uint64, alarms string) bool {
		return held == 2 && !strings.Contains(alarms, "upgrade_needed")
	})
	o.run("balance mars:1 --json", 0, `"pending_in_minor":"1000"`)

	// A late copy has another chain than the one that is held.
	o.run("pay earth:1 mars:1 1.00", 0, "")
	o.run("fault restore earth>mars", 0, "")
	o.awaitMars("the next payment", func() { send(kind28) }, func(held uint64, _ string) bool { return held == 3 })
	o.awaitCalm(openings + 2)
	o.run("balance mars:1 --json", 0, `"final_minor":"10001100"`)
}

// commitToLog adds a committed command to a stopped replica's log.
func (o *operator) commitToLog(r lab.Replica, command []byte) {
	o.appendRecord(r, func(record *raftlog.Record) {
		record.State.Commit = record.Prev.Index + 1
		record.Entries = []*pb.Entry{{Term: &record.Prev.Term, Index: &record.State.Commit, Data: command}}
	})
}

// appendRecord adds a record to a stopped replica's log. It changes only what fill does.
func (o *operator) appendRecord(r lab.Replica, fill func(*raftlog.Record)) {
	log, err := raftlog.Open(raftlog.Config{
		FS: vfs.Default, Dir: filepath.Join(r.DataDir(), "log"), Rand: rand.NewPCG(1, 1), Now: func() time.Duration { return 0 },
		Background: loop.NewSim(1).NewProcess().NewLoop("log"), Failed: o.check, SegmentBytes: raftlog.DefaultSegmentBytes,
	})
	o.check(err)
	record := &raftlog.Record{State: log.State(), Prev: log.Last()}
	fill(record)
	o.check(log.Append(record))
	o.check(log.Close())
}

// stored gives all that a stopped replica restarts from: its identity, its snapshot, and the commands in its log.
func (o *operator) stored(r lab.Replica) (all [][]byte) {
	for _, name := range []string{"identity", "snapshot"} {
		data, err := os.ReadFile(filepath.Join(r.DataDir(), name))
		o.check(err)
		all = append(all, data)
	}
	log, err := raftlog.Inspect(vfs.Default, filepath.Join(r.DataDir(), "log"))
	o.check(err)
	defer log.Close()
	entries, err := log.Entries(log.Base().Index+1, log.Last().Index+1, math.MaxInt32)
	o.check(err)
	for _, e := range entries {
		all = append(all, e.Data)
	}
	return all
}

// The outpost's other replicas are up, so this one would rebuild from them if it mistook the command for damage.
func TestAnUnknownControlStopsAReplicaAndDeletesNothing(t *testing.T) {
	o := newRunbook(t)
	o.awaitHealth(openings)
	o.pay(payments("before", 10))
	o.awaitHealth(openings + 10)
	o.run("fault stop mars/2", 0, "")
	replica := o.lab().Replica(mars, 1)
	empty, err := new(ledger.Control).Command(ledger.NewestFormat, 0)
	o.check(err)
	o.commitToLog(replica, append(bytes.TrimSuffix(empty, []byte("{}")), `{"Mint":5}`...))
	before := o.stored(replica)

	for range 2 { // a service manager would start it again
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		node := exec.CommandContext(ctx, labtest.Binary(t), "node", "--dir", replica.Dir)
		out, _ := node.CombinedOutput()
		cancel()
		if text := string(out); node.ProcessState.ExitCode() != 1 || !strings.Contains(text, "upgrade needed") || !strings.Contains(text, "Mint") {
			t.Fatalf("%v:\n%s", node.ProcessState, out)
		}
		// The leader may have added to the log before the replica got that far.
		if after := o.stored(replica); len(after) < len(before) || !slices.EqualFunc(before, after[:len(before)], bytes.Equal) {
			t.Fatalf("its data has changed:\n%s", out)
		}
	}
	o.pay(payments("after", 1))
}
