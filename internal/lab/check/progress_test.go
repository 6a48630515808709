package check

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/entry"
)

// audited replays the first rows of a run as an audit would, with no answers. It counts the entries that it reads.
func audited(t *testing.T, r *run, rows []row, saved []byte, tell func(*Checker)) (_ *Checker, _ Summary, read int) {
	t.Helper()
	c := New(r.network)
	c.Closings, c.StretchEntries = r.Closings, 2
	if saved != nil {
		if _, err := c.Resume(saved); err != nil {
			t.Fatal(err)
		}
	}
	c.SawHash("its outpost", entry.Position(len(rows)), sha256.Sum256(pack(rows)))
	if tell != nil {
		tell(c)
	}
	h := historyOf(0, len(rows), pack(rows))
	h.Part = func(_ context.Context, after, until entry.Position) (io.ReadCloser, error) {
		read += int(until - after)
		return io.NopCloser(bytes.NewReader(pack(rows[after:until]))), nil
	}
	summaries, err := c.Histories(t.Context(), []History{h})
	if err != nil {
		t.Fatal(err)
	}
	return c, summaries[0], read
}

func TestAReplayGoesOnFromAnyPositionAsIfItHadNotStopped(t *testing.T) {
	overRefunded, spentHeld := shopRun(), shopRun()
	overRefunded.rows[7].Amount, spentHeld.rows[5].Extras = 46, entry.Extras{}
	for name, r := range map[string]*run{"shop": shopRun(), "dated": datedRun(), "roster": rosterRun(), "refund": overRefunded, "hold": spentHeld} {
		whole, want, _ := audited(t, r, r.rows, nil, nil)
		for stop := range r.rows {
			first, s, _ := audited(t, r, r.rows[:stop], nil, nil)
			if len(first.Findings()) > 0 {
				break // an audit saves nothing then
			}
			second, got, _ := audited(t, r, r.rows, s.Progress().Bytes(), nil)
			if !reflect.DeepEqual(second.Findings(), whole.Findings()) || !bytes.Equal(got.Progress().Bytes(), want.Progress().Bytes()) || got.ResumedAt != entry.Position(stop) {
				t.Errorf("%s, from %d: found %v, and %v in one go", name, stop, second.Findings(), whole.Findings())
			}
		}
	}
}

func TestAHistoryThatChangedBeforeTheSavedPositionFails(t *testing.T) {
	r := shopRun()
	_, s, _ := audited(t, r, r.rows[:7], nil, nil)
	saved := s.Progress().Bytes()
	for i := range 7 {
		changed := slices.Clone(r.rows)
		changed[i].AcceptedAt++
		c, _, _ := audited(t, r, changed, saved, nil)
		if !slices.ContainsFunc(c.Findings(), func(f Finding) bool { return f.Rule == RulePrefix }) {
			t.Errorf("with entry %d changed, it found %v", i+1, c.Findings())
		}
	}
}

func TestOldReceiptsAndCheckpointsAreProvedByTheirStretchAlone(t *testing.T) {
	r := shopRun()
	_, s, _ := audited(t, r, r.rows, nil, nil)
	saved := s.Progress().Bytes()
	tell := func(amount entry.Amount, hash entry.Hash) func(*Checker) {
		return func(c *Checker) {
			c.Holds(0, 6, wantAmount(amount))
			c.SawHash("the checkpoint", 3, hash)
		}
	}
	third := sha256.Sum256(pack(r.rows[:3]))
	if c, got, read := audited(t, r, r.rows, saved, tell(15, third)); len(c.Findings()) > 0 || got.Receipts != 1 || read != 4 {
		t.Errorf("it read %d entries, compared %d receipts and found %v", read, got.Receipts, c.Findings())
	}
	c, _, _ := audited(t, r, r.rows, saved, tell(16, third))
	wantFinding(t, c, RuleExactlyOnce, "unlike its receipt")
	c, _, _ = audited(t, r, r.rows, saved, tell(15, entry.Hash{}))
	wantFinding(t, c, RulePrefix, "the checkpoint")

	// An outpost that still gives the true hash, and an entry that fits a false receipt.
	changed := slices.Clone(r.rows)
	changed[6].Amount = 16
	c, _, _ = audited(t, r, changed, saved, func(c *Checker) {
		c.sightings[0].hash = s.Hash
		tell(16, third)(c)
	})
	wantFinding(t, c, RulePrefix, "from position 7 to 8 are no longer those")
}

func TestProgressThatIsCutShortOrOfAnotherVersionIsRefused(t *testing.T) {
	r := shopRun()
	_, s, _ := audited(t, r, r.rows, nil, nil)
	saved := s.Progress().Bytes()
	for _, data := range [][]byte{nil, saved[:1], saved[:200], saved[:len(saved)-1], append([]byte{2 * (progressVersion + 1)}, saved[1:]...)} {
		if _, err := New(r.network).Resume(data); !errors.Is(err, ErrProgress) {
			t.Errorf("%d bytes gave %v", len(data), err)
		}
	}
}

func TestProgressFromAfterAJoinIsNotCalledDamaged(t *testing.T) {
	r := rosterRun()
	_, s, _ := audited(t, r, r.rows, nil, nil)
	if _, err := New(r.network.UpTo(len(r.network.Outposts) - 1)).Resume(s.Progress().Bytes()); !errors.Is(err, ErrProgressAhead) {
		t.Errorf("a checker that lacks the newcomer says %v", err)
	}
}

func TestAResumedHistoryWithNoBankHasNoPositions(t *testing.T) {
	r := shopRun()
	_, first, _ := audited(t, r, r.rows[:1], nil, nil)
	if _, second, _ := audited(t, r, r.rows, first.Progress().Bytes(), nil); second.Positions != nil {
		t.Errorf("it has the positions %v", second.Positions)
	}
}
