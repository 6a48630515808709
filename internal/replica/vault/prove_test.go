package vault

import (
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// flawedStore has one flaw, which spares the marker.
type flawedStore struct {
	Store
	flaw  string
	putAt time.Time
}

func (s *flawedStore) has(flaw, name string) bool { return s.flaw == flaw && name != markerName }

func (s *flawedStore) Put(name string, data []byte) error {
	if s.putAt = time.Now(); s.has("refuses to put", name) || s.has("limits names", name) && len(name)-strings.Index(name, "/") > len(tailShelf+join(1, 2, 3, 4, 5)) {
		return os.ErrPermission
	}
	return s.Store.Put(name, data)
}

func (s *flawedStore) Get(name string) ([]byte, error) {
	data, err := s.Store.Get(name)
	if s.has("refuses to get", name) {
		return nil, os.ErrPermission
	} else if s.has("alters what it is to get", name) && err == nil {
		data[0]++
	}
	return data, err
}

func (s *flawedStore) Probe(name string) error {
	if s.has("refuses to get a range", name) {
		return os.ErrPermission
	}
	return s.Store.Probe(name)
}

func (s *flawedStore) List(prefix, after string, progress func()) ([]string, error) {
	if s.flaw == "refuses to list" {
		return nil, os.ErrPermission
	} else if s.flaw == "has nothing to list" || s.flaw == "lags" && time.Since(s.putAt) < 2*time.Second {
		return nil, nil
	}
	return s.Store.List(prefix, after, progress)
}

func (s *flawedStore) Delete(name string) error {
	if s.has("refuses to delete", name) {
		return os.ErrPermission
	} else if s.has("pretends to delete", name) {
		return nil
	}
	return s.Store.Delete(name)
}

func TestAVaultIsMadeOnlyWhereEveryCallWorks(t *testing.T) {
	for flaw, call := range map[string]string{
		"refuses to put": "put", "refuses to get": "get", "alters what it is to get": "get", "refuses to get a range": "get",
		"refuses to list": "list", "has nothing to list": "list", "refuses to delete": "delete", "pretends to delete": "delete",
		"limits names": "put",
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &flawedStore{Store: Folder(vfs.NewMem(), "vault"), flaw: flaw}
			if _, err := Create(s, markedOwner, KindVault); err == nil || !strings.Contains(err.Error(), "can't "+call) {
				t.Errorf("a store that %s gave %v", flaw, err)
			}
			if _, err := Open(s.Store, markedOwner); !errors.Is(err, ErrMissing) {
				t.Errorf("a store that %s is left as a vault: %v", flaw, err)
			}

			made := mustCreate(t, s.Store)
			if _, err := Create(s, markedOwner, KindVault); err == nil {
				t.Errorf("a vault that was there already passes, although its store %s", flaw)
			}
			if err := made.checkMarker(); err != nil {
				t.Errorf("a vault that was there already is harmed: %v", err)
			}
		})
	}
}

func TestAVaultIsMadeWhereListingsLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &flawedStore{Store: Folder(vfs.NewMem(), "vault"), flaw: "lags"}
		v := mustCreate(t, s)
		if left, err := s.Store.List(v.root+lineageShelf, "", func() {}); left != nil || err != nil {
			t.Errorf("it leaves %q: %v", left, err)
		}
	})
}
