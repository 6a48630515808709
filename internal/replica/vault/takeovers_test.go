package vault

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

func vaultIn(t *testing.T, s Store) *Vault {
	v, err := Create(s, Owner{Network: "net", Genesis: 1, Outpost: "mars"}, KindVault)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func claimBy(slot network.Slot) func(*takeover.Register) error {
	return func(r *takeover.Register) error {
		return r.Stand(takeover.Claims{{{Slot: slot, Ticket: uint64(slot + 1)}}})
	}
}

// blindStore lists nothing, as a listing that lags may.
type blindStore struct{ Store }

func (blindStore) List(string, string, func()) ([]string, error) { return nil, nil }

func TestOneOfManyRivalClaimsStands(t *testing.T) {
	v := vaultIn(t, Folder(vfs.Default, t.TempDir()))
	v.store = blindStore{v.store}
	for lineage := range uint64(10) {
		var rivals sync.WaitGroup
		var outcomes [network.MaxReplicas]error
		for slot := range network.Slot(len(outcomes)) {
			rivals.Go(func() { outcomes[slot] = v.amend(lineage, claimBy(slot)) })
		}
		rivals.Wait()
		stand := 0
		for slot, err := range network.Slotted(outcomes[:]) {
			if again := v.amend(lineage, claimBy(slot)); err == nil && again == nil {
				stand++
			} else if !errors.Is(err, takeover.ErrRefused) || !errors.Is(again, takeover.ErrRefused) {
				t.Errorf("a rival got %v, and then %v", err, again)
			}
		}
		if stand != 1 {
			t.Errorf("%d claims stand", stand)
		}
	}
}

// carelessStore ignores the condition of a write.
type carelessStore struct{ Store }

func (s carelessStore) Create(name string, data []byte) error { return s.Put(name, data) }

func TestAStoreThatReplacesObjectsGivesNoAnswer(t *testing.T) {
	v := vaultIn(t, carelessStore{Folder(vfs.NewMem(), "/vault")})
	if err := v.amend(1, claimBy(0)); err == nil || errors.Is(err, takeover.ErrRefused) || !strings.Contains(err.Error(), "replaces an object") {
		t.Errorf("a claim got %v", err)
	}
}
