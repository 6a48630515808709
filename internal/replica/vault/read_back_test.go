package vault

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// countingStore counts the calls for single extents. Its listings can leave everything out.
type countingStore struct {
	Store
	gets, probes int
	lags         bool
}

func (s *countingStore) Get(name string) ([]byte, error) {
	s.gets += strings.Count(name, extentShelf)
	return s.Store.Get(name)
}

func (s *countingStore) Probe(name string) error {
	s.probes += strings.Count(name, extentShelf)
	return s.Store.Probe(name)
}

func (s *countingStore) List(prefix, after string, progress func()) ([]string, error) {
	if s.lags {
		return nil, nil
	}
	return s.Store.List(prefix, after, progress)
}

func TestASurveyOfALargeBucketDownloadsOnlyWhatIsMissing(t *testing.T) {
	t.Parallel()
	must := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	backend := s3mem.New()
	must(nil, backend.CreateBucket("vaults"))
	server := httptest.NewServer(gofakes3.New(backend).Server())
	defer server.Close()
	plain, err := Bucket("s3://vaults?region=test&endpoint="+server.URL, func(name string) string { return plainKeys[name] })
	must(nil, err)
	s := &countingStore{Store: plain}
	v := mustCreate(t, s)

	var f file
	for i := range 1100 { // a listing's page has 1,000
		data := fmt.Append(nil, "extent ", i)
		x := extent{join(1, 1) + "-" + hash(data), int64(len(data))}
		must(nil, s.Put(v.root+extentShelf+x.Name, data))
		f.Extents = append(f.Extents, x)
	}
	snapshot := SnapshotName{Lineage: 1, Upload: 1, Index: 1}
	must(v.putJSON(snapshot.String(), manifest{Files: []file{f}}))
	r := readBack{log: slog.New(slog.DiscardHandler), lost: new(atomic.Uint64)}

	if damage, err := r.plan(&evidence{vault: v}, snapshot, 0, 0, 0, 0); damage != nil || err != nil || s.gets+s.probes > 0 {
		t.Errorf("it made %d downloads and %d probes, and found %v, %v", s.gets, s.probes, damage, err)
	}
	s.lags, s.gets = true, 0
	if damage, err := r.plan(&evidence{vault: v}, snapshot, 0, 0, 0, 0); damage != nil || err != nil || s.gets > 0 {
		t.Errorf("with a listing that lags, it made %d downloads, and found %v, %v", s.gets, damage, err)
	}
	s.lags = false
	last := r.extents[len(r.extents)-1].Name
	must(nil, s.Delete(v.root+extentShelf+last))
	if damage, err := r.plan(&evidence{vault: v}, snapshot, 0, 0, 0, 0); err != nil || damage == nil || damage.Extents[0] != last {
		t.Errorf("with the last extent gone, it found %v, %v", damage, err)
	}
}

// pagingStore takes a second for each of a listing's ten pages.
type pagingStore struct {
	Store
	turnPage func()
}

func (s pagingStore) List(_, _ string, progress func()) ([]string, error) {
	for range 10 {
		s.turnPage()
		progress()
	}
	return nil, nil
}

func TestALongListingIsNotTakenForACallThatHangs(t *testing.T) {
	var now time.Duration
	watched := &watchedStore{now: func() time.Duration { return now }}
	watched.Store = pagingStore{turnPage: func() {
		now += time.Second
		if waited, _ := watched.longestWaits(); waited != time.Second {
			t.Errorf("after %v, the listing counts as stuck for %v", now, waited)
		}
	}}
	if _, err := watched.List("", "", func() {}); err != nil || len(watched.calls) > 0 {
		t.Errorf("%d calls are left: %v", len(watched.calls), err)
	}
}
