package members

import (
	"slices"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
)

// survivorsLacking gives replicas 1 and 2, which have yet to fetch some bytes each.
func survivorsLacking(inVault bool, bytes ...int64) (survivors []survivor) {
	var replicas []*api.ReplicaStatus
	for i, lacking := range bytes {
		replicas = append(replicas, &api.ReplicaStatus{Number: uint32(i + 1), LackingBytes: lacking, HoldsHistory: lacking == 0})
	}
	for _, r := range replicas {
		survivors = append(survivors, survivor{status: &api.Status{Replica: r, Replicas: replicas, HistoryInVault: inVault}})
	}
	return survivors
}

func TestATakeoverKeepsTheLostReplicasIfOnlyTheyMayHaveTheHistory(t *testing.T) {
	n := &network.Network{Outposts: []network.Outpost{{Name: "mars", Replicas: network.InBuildings("a", "a", "b", "b")}}}
	waits, discards := Takeover{Network: n}, Takeover{Network: n, Discard: true}
	if waits.lackHistory(survivorsLacking(true, 5, 5)) || discards.lackHistory(survivorsLacking(false, 5, 0)) {
		t.Error("the vault or a survivor has the history, and that did not count")
	}
	if !waits.lackHistory(survivorsLacking(false, 5, 5)) || !discards.lackHistory(survivorsLacking(true, 5, 5)) {
		t.Fatal("a vault counted that lacks the history, or is gone")
	}
	var result TakenOver
	err := discards.removeTheLost(t.Context(), survivorsLacking(true, 5, 5), &result)
	if err != nil || result.Removed != nil || result.Network.Outposts[0].Removed() != 0 || !slices.Equal(result.Needed, []string{"mars/3", "mars/4"}) {
		t.Errorf("it gave %+v, %v", result, err)
	}
}
