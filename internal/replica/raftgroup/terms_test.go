package raftgroup

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/raftlog"
)

// logOf makes a log from a picture, in which a digit is the empty entry that begins that term, and a letter is a command.
func logOf(t *testing.T, picture string) *raftlog.Log {
	log, err := raftlog.Create(vfs.NewMem(), "/log", raftlog.Point{})
	for _, r := range picture {
		e := &pb.Entry{Term: new(log.Last().Term), Index: new(log.Last().Index + 1), Data: []byte{byte(r)}}
		if r <= '9' {
			e.Term, e.Data = new(uint64(r-'0')), nil
		}
		if err == nil {
			err = log.Append(&raftlog.Record{Prev: log.Last(), Entries: []*pb.Entry{e}})
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func outlineOf(t *testing.T, picture string) Terms {
	return termsAt(raftlog.Point{}).through(logOf(t, picture), uint64(len(picture)))
}

func TestOutlinesShowWhereTwoLogsPart(t *testing.T) {
	for _, c := range []struct {
		a, b    string
		parting uint64
	}{
		{"", "1ab", 0}, {"1", "1ab", 0}, {"1ab", "1ab", 0}, {"1a", "1ab3c", 0}, {"1ab3", "1ab3c4d", 0},
		{"1abc", "1ab2cde", 4}, {"1ab2c", "1ab3cde", 4}, {"1ab3c", "1abcdefg", 4}, {"1abcdefg", "1a2b", 3},
		{"1ab2c", "1ab2xyz", 4}, // the same term is elected again
	} {
		a, b := outlineOf(t, c.a), outlineOf(t, c.b)
		for range 2 {
			if at, differ := a.Parting(b); at != c.parting || differ != (at != 0) {
				t.Errorf("%q and %q part at %d, want %d", c.a, c.b, at, c.parting)
			}
			a, b = b, a
		}
	}
}

func TestAnOutlineDoesNotDependOnWhereSnapshotsFall(t *testing.T) {
	const picture = "1ab23c5def"
	log, want := logOf(t, picture), outlineOf(t, picture)
	for at := range log.Last().Index {
		if got := termsAt(raftlog.Point{}).through(log, at).through(log, 100); !slices.Equal(got, want) {
			t.Errorf("with a snapshot at %d it is %v, want %v", at, got, want)
		}
	}
}

func TestAnOutlineKeepsWhatAnAbsentPeerNeeds(t *testing.T) {
	var all Terms
	for term := range uint64(3 * spareSpans) {
		all = append(all, Span{Term: term, Last: 10 * term})
	}
	if kept := all.from(all.end()); len(kept) != spareSpans+1 {
		t.Errorf("it keeps %d spans", len(kept))
	}
	for last, forked := range map[uint64]bool{3000: false, 3001: true} {
		if _, differ := all.from(2995).Parting(Terms{{Term: 300, Last: last}}); differ != forked {
			t.Errorf("a log that ends at %d differs: %t", last, differ)
		}
	}
}

// Old disks went on from entry 3, and the fuller one has committed a fourth.
func TestAShortOutlineProvesNothingAcrossALeap(t *testing.T) {
	fuller, old := outlineOf(t, "1abc"), outlineOf(t, "1ab2d")
	old[len(old)-1].Term += disktrust.LeapTerms
	for range spareSpans + 1 {
		old = append(old, Span{Term: old[len(old)-1].Term + 1, Last: old.end() + 10})
	}
	for name, short := range map[string]Terms{
		"a snapshot from before format 5": termsAt(raftlog.Point{Term: 2 + disktrust.LeapTerms, Index: 5}),
		"one long after a replacement":    old.from(old.end()),
	} {
		if !(tip{Point: raftlog.Point{Term: 1, Index: fuller.end()}}).mayLose(short[len(short)-1].Term, short) {
			t.Errorf("%s may replace the fuller disk's data", name)
		}
	}
}

func TestALogIsGivenUpIfTheGroupHasItOrAnElectionHasEndedIt(t *testing.T) {
	const leapt = 3 + disktrust.LeapTerms
	for name, c := range map[string]struct {
		shown Terms
		kept  bool
	}{
		"with no leap":                   {Terms{{Term: 9, Last: 20}}, false},
		"the group has it":               {Terms{{Term: 3, Last: 10}, {Term: leapt, Last: 20}}, false},
		"an election came first":         {Terms{{Term: 3, Last: 8}, {Term: 4, Last: 9}, {Term: leapt, Last: 20}}, false},
		"the leap cut its term short":    {Terms{{Term: 3, Last: 9}, {Term: leapt, Last: 20}}, true},
		"the leap was from a prior term": {Terms{{Term: 2, Last: 15}, {Term: leapt, Last: 20}}, true},
	} {
		if kept := (tip{Point: raftlog.Point{Term: 3, Index: 10}}).mayLose(c.shown[len(c.shown)-1].Term, c.shown); kept != c.kept {
			t.Errorf("%s: kept is %t", name, kept)
		}
	}
}
