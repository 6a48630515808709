package replica

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
	"meridian.example/meridian/internal/replica/vault"
)

const (
	// A vault that has been whole under a leader raises the alarm as soon as it is late. Until then it takes a lag of
	// vaultBehind that has lasted vaultBehindFor, since a failover and a first snapshot take less.
	vaultBehind, vaultBehindFor = 3 * time.Second, 2 * time.Second
	// vaultYieldAt is the lag at which a leader gives way. By then each follower has found out whether its own calls hang.
	vaultYieldAt = 8 * time.Second
)

// vaultWatch judges the vault by what the outpost's replicas report of it.
type vaultWatch struct {
	*vaulting
	// required says that having no vault is an alarm.
	required bool
	// behindSince is when the lag was first seen to be too long, or nil.
	behindSince atomic.Pointer[time.Duration]

	timers loop.Loop
	// yieldedAt and yieldPause belong to timers.
	yieldedAt, yieldPause time.Duration
}

// report is what this replica tells the others.
func (v *vaultWatch) report() vault.Report {
	if v.keeper == nil {
		if v.shipped.Load().Lineage != nil || v.required {
			return vault.Report{Trouble: noVault}
		}
		return vault.Report{}
	}
	r := v.keeper.Report()
	if v.Addresses().Outposts[v.home].Vault != v.net.Outposts[v.home].Vault {
		r.Trouble = "its network file has named another vault since it started, and a restore would read only that one; restart it"
	}
	return r
}

const noVault = "its network file names no vault"

// Lag is the wall age of the oldest command that the vault lacks, or nil if nothing is being shipped.
func (v *vaultWatch) Lag(members status.Members) *time.Duration {
	if l := v.state.ledger.Load(); v.keeper == nil || l == nil || l.Format() < ledger.Format5 || v.check() != nil {
		return nil
	}
	return cmp.Or(v.keeper.Report().Lag, members.At(v.group.leader()).Vault.Lag, new(v.Lacks()))
}

// Alarm says what is wrong with the vault, if anything. With no majority nothing is shipped, which is no fault of the vault.
func (v *vaultWatch) Alarm(members status.Members, lag *time.Duration, hasMajority bool) string {
	if err := v.check(); errors.Is(err, ErrHalted) {
		return err.Error()
	}
	if halted := members.Where(func(m status.Member) bool { return m.Vault.Difference != "" }); halted != 0 {
		return oldDisksError(members.At(halted.First()).Vault.Difference).Error()
	}
	if waiting := waitingForVault(members); waiting != "" {
		return waiting
	}
	if !hasMajority || lag == nil || *lag < vaultBehind {
		v.behindSince.Store(nil)
	} else {
		v.behindSince.CompareAndSwap(nil, new(v.now()))
	}
	var trouble string
	var lost uint64
	late := members.Where(func(m status.Member) bool { return m.Vault.Late }) != 0
	if v.keeper != nil {
		late = late || v.keeper.Report().Late
	}
	unable := 0
	for _, m := range members.All() {
		lost = max(lost, m.Vault.Lost)
		if m.Vault.Trouble != "" {
			unable++
			if trouble == "" || m.Role == string(raftgroup.RoleLeader) {
				trouble = fmt.Sprintf("replica %d can't use the vault: %s", m.Slot+1, m.Vault.Trouble)
			}
		}
	}
	s, since := v.shipped.Load(), v.behindSince.Load()
	switch {
	case v.keeper == nil && unable > 0:
		return "this replica has no vault, so losing the outpost's disks would lose payments; name one in the network file, and run `meridian vault create`"
	case trouble != "":
		return trouble
	case v.keeper == nil:
		return ""
	case s.Damage != nil:
		return "the vault is damaged, and is being mended: " + s.Damage.What
	case lost > 0:
		return fmt.Sprintf("the vault is damaged, and is being mended: it has lost log entry %d", lost)
	case !hasMajority || lag == nil || !late && (since == nil || v.now() < *since+vaultBehindFor):
		return members.At(v.group.leader()).Vault.Undecided
	case *lag <= vault.Promised:
		return fmt.Sprintf("the vault lacks the last %v or more again and again, so its store is too slow", vault.Promised)
	case !s.Whole():
		return fmt.Sprintf("the vault lacks the last %v, until it has been sent a snapshot", lag.Round(time.Second))
	}
	return fmt.Sprintf("the vault lacks the last %v", lag.Round(time.Second))
}

// waitingForVault describes the replicas that serve nothing until the vault answers, if there are any.
// A learner waits for its data instead, and is cleared by its peers once it has that. So does a follower
// that has no trouble with the vault, since the check comes after it has caught up with the log.
func waitingForVault(members status.Members) (alarm string) {
	for _, m := range members.All() {
		who, leads := fmt.Sprint("replica ", m.Slot+1), m.Role == string(raftgroup.RoleLeader)
		if leads {
			who = "this outpost"
		}
		if m.Vault.Waits && m.Role != string(raftgroup.RoleLearner) && (leads || alarm == "" && m.Vault.Trouble != "") {
			alarm = who + " serves nothing until its vault answers, since its disks may be old"
			if m.Vault.Trouble != "" {
				alarm += ": " + m.Vault.Trouble + "; mend that, or, if the vault is gone and the disks are no old copies, run `meridian replica vouch --discard vault`"
			}
		}
	}
	return alarm
}

// DescribeWait notes that a replica has yet to pass the check for old disks. To restart the peers that could clear it would make a cold start.
func (v *vaultWatch) DescribeWait(out *api.ReplicaStatus, m *status.Member, members status.Members) {
	if m.Vault.Ticket == 0 || v.halted() {
		return
	}
	out.Why = cmp.Or(out.Why, WaitsForVault)
	if members.Where(func(peer status.Member) bool { return peer.Role != status.RoleUnreachable && peer.Vault.Ticket == 0 }) != 0 {
		out.RestartRisk = cmp.Or(out.RestartRisk, WaitsForVault)
	}
}

// yieldIfCutOff hands over leadership if this replica can't reach the vault and a follower can, since only a leader ships.
func (v *vaultWatch) yieldIfCutOff() {
	own := v.keeper.Report()
	if own.Reaches && own.Lag != nil && *own.Lag < vaultBehind { // and not sooner, since a store may fail now and then for all
		v.yieldPause = 0
	}
	if own.Reaches || own.Lag == nil || *own.Lag < vaultYieldAt || v.now() < v.yieldedAt+v.yieldPause {
		return
	}
	if able := v.gossip.All().Where(func(m status.Member) bool { return m.Role == string(raftgroup.RoleFollower) && m.Vault.Reaches }); able != 0 {
		// The successor may be sick and hand leadership back, so this tries ever less often.
		v.yieldedAt, v.yieldPause = v.now(), min(max(2*v.yieldPause, vaultYieldAt), time.Hour)
		v.group.Load().YieldTo(able.First())
	}
}
