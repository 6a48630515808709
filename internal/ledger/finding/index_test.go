package finding

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/entry"
)

// madeUpLog has details that follow from its seed, so it needs no memory.
type madeUpLog struct {
	seed           uint64
	pages, perPage int64
	scanned        int64
	fail           error
}

func (l *madeUpLog) DetailsPages() int64 { return l.pages }

func (l *madeUpLog) details(page, i int64) *entry.Details {
	random := rand.NewPCG(l.seed, uint64(page*l.perPage+i))
	d := &entry.Details{EndToEndID: fmt.Sprintf("Inv-%d-%d", l.seed, page*l.perPage+i)}
	for k := range d.UETR {
		d.UETR[k] = byte(random.Uint64())
	}
	if d.UETR[6], d.UETR[8] = d.UETR[6]&15|0x40, d.UETR[8]&63|0x80; i == 0 && page%3 == 0 {
		d.EndToEndID = "rent"
	}
	return d
}

func (l *madeUpLog) ScanDetails(first, end int64, visit func(int64, *entry.Details)) (uint64, error) {
	for page := first; page < end && l.fail == nil; page++ {
		l.scanned++
		for i := range l.perPage {
			visit(page, l.details(page, i))
		}
	}
	return l.seed<<32 | uint64(end), l.fail
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func build(t testing.TB, x *Index, log Log) {
	t.Helper()
	for more := true; more; {
		var err error
		more, err = x.Build(log)
		must(t, err)
	}
}

func candidates(t testing.TB, x *Index, log Log, text string) (all []int64) {
	t.Helper()
	r, ok := Parse(text)
	if !ok {
		t.Fatalf("%q is no reference", text)
	}
	for below := log.DetailsPages(); below > 0; {
		pages, next := x.Candidates(r, below)
		if next >= below {
			t.Fatalf("the search is stuck at %d", below)
		}
		all, below = append(all, pages...), next
	}
	return all
}

const testSegment = runSources * segmentRuns

// requireFinds checks references from all over the log, and the most candidates that any of them has.
func requireFinds(t *testing.T, x *Index, log *madeUpLog, least, limit int) {
	t.Helper()
	most := 0
	for page := log.pages - 1; page >= 0; page -= 61 {
		d := log.details(page, 1)
		for _, text := range []string{d.UETR.String(), " " + d.EndToEndID} {
			found := candidates(t, x, log, text)
			if !slices.Contains(found, page) {
				t.Fatalf("%q is in page %d, and its candidates are %v", text, page, found)
			}
			most = max(most, len(found))
		}
	}
	var rent []int64
	for page := log.pages - 1; page >= 0; page-- {
		if page%3 == 0 {
			rent = append(rent, page)
		}
	}
	if found := slices.DeleteFunc(candidates(t, x, log, "RENT"), func(page int64) bool { return page%3 != 0 }); !slices.Equal(found, rent) {
		t.Fatalf("a common id has %d candidates of %d, or has them out of order", len(found), len(rent))
	}
	if most < least || most > limit {
		t.Fatalf("a reference has %d candidates, want %d to %d", most, least, limit)
	}
}

func TestEveryReferenceIsACandidateHoweverFarTheIndexIs(t *testing.T) {
	log := &madeUpLog{seed: 1, pages: testSegment + 2*runSources + 5, perPage: 2}
	x := New(vfs.NewMem(), "references", 1)
	requireFinds(t, x, log, int(log.pages), int(log.pages))
	for range 10 {
		_, err := x.Build(log)
		must(t, err)
	}
	requireFinds(t, x, log, 1, int(log.pages)-10*runSources+2)
	log.fail = errors.New("not here yet")
	if _, err := x.Build(log); !errors.Is(err, log.fail) {
		t.Fatalf("got %v", err)
	}
	log.fail = nil
	build(t, x, log)
	requireFinds(t, x, log, 1, 5+2)
}

func TestARestartKeepsOnlySegmentsOfItsOwnLog(t *testing.T) {
	fs, log := vfs.NewMem(), &madeUpLog{seed: 1, pages: testSegment + runSources, perPage: 2}
	build(t, New(fs, "references", 1), log)

	x := New(fs, "references", 1)
	log.scanned = 0
	if build(t, x, log); log.scanned != 1+runSources {
		t.Errorf("a restart read %d pages", log.scanned)
	}
	requireFinds(t, x, log, 1, 2)

	x, log.seed = New(fs, "references", 1), 2
	build(t, x, log)
	requireFinds(t, x, log, 1, 2)
}

func TestDamageCostsTimeUntilTheSegmentIsBuiltAgain(t *testing.T) {
	dir, log := t.TempDir(), &madeUpLog{seed: 1, pages: testSegment + runSources, perPage: 2}
	x := New(vfs.Default, dir, 1)
	defer x.Close()
	for k := range int64(2) {
		build(t, x, log)
		path := filepath.Join(dir, segmentName(k))
		data, err := os.ReadFile(path)
		must(t, err)
		clear(data[len(data)/4 : len(data)*3/4])
		must(t, os.WriteFile(path, data, 0o600))
		requireFinds(t, x, log, runSources, int(log.pages))
		build(t, x, log)
		requireFinds(t, x, log, 1, 2)
	}
}

func TestAReferenceMatchesOnlyAsAWhole(t *testing.T) {
	uetr, err := entry.ParseUETR("8a562c67-ca16-48ba-b074-65581be6f011")
	must(t, err)
	d := &entry.Details{UETR: uetr, EndToEndID: "Inv-1041 ", Remittance: "seeds"}
	for text, want := range map[string]bool{"inv-1041": true, " INV-1041": true, "8A562C67-CA16-48BA-B074-65581BE6F011 ": true, "inv-104": false, "1041": false, "seeds": false} {
		if r, ok := Parse(text); !ok || r.In(d) != want {
			t.Errorf("%q: parsed %v, and found %v", text, ok, !want)
		}
	}
	for _, text := range []string{"", "  ", "8a562c67-ca16-18ba-b074-65581be6f011", "a\nb"} {
		if _, ok := Parse(text); ok {
			t.Errorf("%q passes for a reference", text)
		}
	}
}
