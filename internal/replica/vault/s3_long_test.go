//go:build long

package vault_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/replica/vault/vaulttest"
)

func TestABucketOfARealServerIsAStore(t *testing.T) {
	server := vaulttest.SeaweedFS(t)
	checkServer(t, server)

	// This server drops the second slash from an object's name, and not from a listing's prefix.
	doubled := openBucket(t, "s3://vaults/a//b"+server)
	if _, err := vault.Create(doubled, mars, vault.KindVault); err == nil || !strings.Contains(err.Error(), "doubled slash") {
		t.Errorf("a prefix that can't be listed gave %v", err)
	}

	stranger, err := vault.Bucket("s3://vaults/mars"+server, func(name string) string { return strings.TrimSuffix(vaulttest.Keys(name), "-secret") })
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := vault.Identify(stranger); err == nil || errors.Is(err, vault.ErrMissing) || errors.Is(err, os.ErrNotExist) {
		t.Errorf("with a wrong key, the vault must be unreadable and not missing: %v", err)
	}
}
