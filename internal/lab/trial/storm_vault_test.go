//go:build long

package trial

import (
	"context"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/replica/vault"
)

func (st *storm) vaultFaults() []func() {
	faults := []func(){func() { st.do("flip-vault", st.site.name+"/1", st.Uint32()) }}
	for _, action := range []string{"fill-vault", "slow-vault", "hang-vault", "unmount-vault", "swap-vault"} {
		faults = append(faults, func() {
			st.do(action, st.site.name)
			time.Sleep(st.upTo(4 * time.Second))
			st.do("mend-vault", st.site.name)
			time.Sleep(st.upTo(4 * time.Second))
		})
	}
	return faults
}

// requireWholeVaults waits until each outpost could be restored from its vault alone, with all that it has committed by now.
// That may take until the vault has been read back, if it was damaged.
func (tr *trial) requireWholeVaults() {
	ctx, cancel := context.WithTimeout(tr.ctx, 2*time.Minute)
	defer cancel()
	for _, s := range tr.sites {
		status, err := s.leader.GetStatus(ctx, &api.GetStatusRequest{})
		if err != nil {
			tr.t.Fatal(err)
		}
		for {
			laid, err := tr.verifyVault(ctx, s)
			if err == nil && laid.Commit >= status.Replica.Commit {
				break
			}
			if !sleep(ctx, time.Second) {
				tr.t.Fatalf("the vault of %s gives %+v of %d: %v", s.name, laid, status.Replica.Commit, err)
			}
		}
	}
}

func (tr *trial) verifyVault(ctx context.Context, s *site) (laid vault.Laid, err error) {
	store, err := folder.VaultStore(tr.lab.Admin.Root(), tr.lab.Network, s.home)
	if err != nil {
		return laid, err
	}
	v, err := vault.Open(store, vault.OwnerOf(tr.lab.Network, s.home))
	if err != nil {
		return laid, err
	}
	lineages, err := v.Lineages()
	if err != nil || len(lineages) != 1 {
		return laid, err
	}
	return v.Verify(ctx, lineages[0].ID)
}
