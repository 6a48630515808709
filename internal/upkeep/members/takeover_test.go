package members

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"meridian.example/meridian/api"
	"meridian.example/meridian/api/apiconnect"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/takeover"
)

// play stands in for an outpost of two and two, whose replicas 1 and 2 survive.
type play struct {
	mu sync.Mutex
	// before and after describe the members until the takeover, and from then on.
	before, after []*api.ReplicaStatus
	inVault       bool
	asked         int
	// ordered has the replicas that have taken an order, and marked what each one's file marks as removed.
	ordered network.SlotSet
	marked  [4]network.SlotSet
}

type actor struct {
	apiconnect.UnimplementedLedgerHandler
	*play
	slot network.Slot
}

func (a actor) GetStatus(context.Context, *api.GetStatusRequest) (*api.Status, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	members := a.before
	if a.ordered != 0 {
		members = a.after
	}
	// A member goes once the files of all the others mark it.
	members = slices.DeleteFunc(slices.Clone(members), func(r *api.ReplicaStatus) bool {
		return !slices.ContainsFunc(members, func(other *api.ReplicaStatus) bool {
			return other != r && !a.marked[other.Number-1].Has(network.SlotNumbered(r.Number))
		})
	})
	if a.asked++; a.asked > 6 && members[1].LackingBytes == 0 && !members[1].HoldsHistory { // it has found out
		members[1] = replicasThat(fetches, fetches)[1]
	}
	return &api.Status{Replica: members[a.slot], Replicas: members, HistoryInVault: a.inVault}, nil
}

func (a actor) TakeOver(context.Context, *api.TakeOverRequest) (*api.Done, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.before[a.slot].Role == string(raftgroup.RoleWaiting) && a.ordered == 0 {
		return nil, connect.NewError(connect.CodeFailedPrecondition, takeover.ErrNotCurrent.Error())
	}
	a.ordered = a.ordered.With(a.slot)
	return &api.Done{}, nil
}

func (a actor) SetReplicas(_ context.Context, in *api.SetReplicasRequest) (*api.Done, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if in.Replicas[a.slot].Removed {
		return nil, errors.New("a replica's own file must list it")
	}
	for slot, r := range network.Slotted(in.Replicas) {
		if r.Removed {
			a.marked[a.slot] = a.marked[a.slot].With(slot)
		}
	}
	return &api.Done{}, nil
}

type agreeing struct{}

func (agreeing) Notef(string, ...any)                  {}
func (agreeing) Confirm(context.Context, string) error { return nil }

func (p *play) run(t *testing.T, c Takeover) *TakenOver {
	t.Helper()
	c.Network = &network.Network{Outposts: []network.Outpost{{Name: "mars", Replicas: network.InBuildings("a", "a", "b", "b")}}}
	c.Survivors, c.DescribeDisk = 0b0011, func(*api.ReplicaStatus) string { return "" }
	c.Dial = func(slot network.Slot) (*client.Client, error) {
		calls, handler := connect.NewServer(), http.NewServeMux()
		apiconnect.RegisterLedgerHandler(calls, actor{play: p, slot: slot})
		connecthttp.Mount(handler, calls)
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetHTTP1(true)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		return client.New(client.Config{Addresses: []string{server.Listener.Addr().String()}, Token: "token", Pinned: true, MaxAttempts: 1})
	}
	return rig.Must(c.Run(rig.Context(t), agreeing{}))(t)
}

// What a replica says of the history.
const (
	holds = iota
	fetches
	hasNoSnapshot
)

func replicasThat(history ...int) (all []*api.ReplicaStatus) {
	for i, h := range history {
		r := &api.ReplicaStatus{Number: uint32(i + 1), Role: string(raftgroup.RoleFollower), HoldsHistory: h == holds}
		if all = append(all, r); h == fetches {
			r.LackingBytes = 5
		}
	}
	return all
}

func TestATakeoverKeepsTheLostReplicasIfOnlyTheyMayHaveTheHistory(t *testing.T) {
	for name, c := range map[string]struct {
		before, after     []int
		inVault, discards bool
		removes           bool
	}{
		"the vault has it":             {[]int{fetches, fetches}, []int{fetches, fetches}, true, false, true},
		"a survivor has it":            {[]int{fetches, holds}, []int{fetches, holds}, false, true, true},
		"the vault lacks it":           {[]int{fetches, fetches}, []int{fetches, fetches}, false, false, false},
		"the vault is gone":            {[]int{fetches, fetches}, []int{fetches, fetches}, true, true, false},
		"a survivor is empty":          {[]int{fetches, hasNoSnapshot}, []int{fetches, fetches}, false, true, false},
		"a survivor is slow to tell":   {[]int{fetches, hasNoSnapshot}, []int{fetches, hasNoSnapshot}, false, true, false},
		"a holder takes up a snapshot": {[]int{fetches, holds}, []int{fetches, fetches}, false, true, false},
	} {
		p := &play{before: replicasThat(append(c.before, holds, holds)...), after: replicasThat(c.after...), inVault: c.inVault}
		result, lost := p.run(t, Takeover{Discard: c.discards}), []string{"mars/3", "mars/4"}
		removed := slices.Equal(result.Removed, lost) && len(result.Needed) == 0 && result.Network.Outposts[0].Removed() == 0b1100 && p.marked[0] == 0b1100
		kept := slices.Equal(result.Needed, lost) && len(result.Removed) == 0 && result.Network.Outposts[0].Removed() == 0 && p.marked[0] == 0
		if removed != c.removes || kept == c.removes {
			t.Errorf("%s: it gave %+v", name, result)
		}
	}
}

func TestATakeoverRemovesOldReplicasThatWereAdmittedAgain(t *testing.T) {
	all := replicasThat(holds, holds, holds, holds)
	p := &play{before: all, after: all}
	result := p.run(t, Takeover{})
	if s := rig.Must(actor{play: p}.GetStatus(t.Context(), nil))(t); len(result.Removed) != 2 || len(s.Replicas) != 2 {
		t.Errorf("it says that it has removed %v, and the members are %v", result.Removed, s.Replicas)
	}
}

func TestAnAbortReachesEachSurvivorThatCanTakeIt(t *testing.T) {
	for role, ordered := range map[raftgroup.Role]network.SlotSet{raftgroup.RoleRejoining: 0b10, raftgroup.RoleWaiting: 0b11} {
		all := replicasThat(holds, holds, holds, holds)
		all[0].Role = string(role) // and it takes no vouch
		p := &play{before: all, after: all}
		if result := p.run(t, Takeover{Abort: true}); p.ordered != ordered || len(result.Absent) != 2-ordered.Count() {
			t.Errorf("beside a survivor that is %s, the abort reached %b, and gave %+v", role, p.ordered, result)
		}
	}
}
