package replica

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// Outposts gives the newest status of every outpost by index, with what holds each one back.
func (r *Replica) Outposts() []OutpostStatus {
	all := r.outposts()
	// No majority can confirm a waiting replica's state, so its last published summary is stale.
	if l := r.ledger.Load(); l != nil && r.group.status().Role == raftgroup.RoleWaiting {
		all[r.home] = r.ownStatus(l.Summary())
		all[r.home].fit(len(all))
	}
	explainProgress(r.links.Status().Network, all)
	return all
}

// outposts gives the newest status of every outpost.
func (r *Replica) outposts() []OutpostStatus {
	own, reports := r.ownStatus(r.announcer.summary()), r.links.Status().Outposts
	all := make([]OutpostStatus, len(r.Network().Outposts)) // this is read last, so it has the most slots
	own.fit(len(all))
	for _, heard := range reports {
		if o, err := r.readStatus(heard.Peer.Data, len(all)); err == nil {
			o.Age, o.Arrived = max(own.Clock.Sub(o.Clock), 0), own.Clock.Add(-heard.Quiet)
			all[heard.Peer.From] = o.OutpostStatus
		}
	}
	all[r.home] = own
	return all
}

// ownStatus describes this outpost as of s, which is nil before the ledger has been opened.
func (r *Replica) ownStatus(s *ledger.Summary) OutpostStatus {
	g, replicas := r.group.status(), r.gossip.all()
	o := OutpostStatus{Heard: true, Clock: r.time.now(), Leader: g.Leader, Version: replicas.At(r.slot).Version, DiskDays: r.gossip.growth.daysUntilUsed(r.space.spare())}
	replicas.At(r.slot).Role = string(g.Role)
	o.ReadsFormat = byte(oldestFormat)
	for _, replica := range replicas.All() {
		for len(o.Roles) < int(replica.Slot) {
			o.Roles = append(o.Roles, roleOfVacancy(s))
		}
		o.Roles = append(o.Roles, replica.Role)
		if expires := replica.CertsExpire; !expires.IsZero() && (o.CertsExpire.IsZero() || expires.Before(o.CertsExpire)) {
			o.CertsExpire = expires
		}
	}
	if s != nil { // until its format has risen, the outpost may yet go back to the previous release
		o.ReadsFormat = max(o.ReadsFormat, byte(s.Format))
	}
	alarm := func(kind AlarmKind, format string, args ...any) {
		o.Alarms = append(o.Alarms, Alarm{kind, fmt.Sprintf(format, args...)})
	}
	if s != nil {
		o.FinalPosition, o.FinalHash, o.Frontier, o.HeldBackBy = s.Final.Position, s.Final.Hash(), s.Frontier, s.HeldBackBy
		o.Watermarks, o.Lead, o.Plans = s.Usable, s.Lead, s.Plans
		o.FinalThrough, o.Cleared, o.Advices = s.FinalThrough, s.Cleared, s.Advices
		o.OnArrival = s.Credit.Through
		o.Roster, o.LastClosing, o.Frozen = s.Answer.Roster, s.Closings.ID(), s.Answer.Frozen()
		for stream := range s.Usable {
			o.Held = append(o.Held, s.View.Count(entry.Outpost(stream)))
		}
		o.Restorations = s.Restorations
		if a, ok := r.closer.alarm(s); ok {
			o.Alarms = append(o.Alarms, a)
		}
		if s.Fork != "" && !s.ForkEnding {
			alarm(AlarmFork, "finality has stopped: %s", s.Fork)
		}
		if s.Unreadable != "" {
			alarm(AlarmUpgrade, "finality waits, since %s; upgrade every replica of this outpost", s.Unreadable)
		}
		if detail := r.formats.alarm(s); detail != "" {
			alarm(AlarmUpgrade, "%s", detail)
		}
		if detail := cmp.Or(r.favor.alarm(s.Contacts, r.Network(), r.home, o.Clock), runningOut(s.Contacts, o.Clock)); detail != "" {
			alarm(AlarmContacts, "%s", detail)
		}
		if s.Owed > 0 {
			alarm(AlarmCovered, "a restore lost credits that had been spent, and brought in %s to cover them; `meridian verify` lists the accounts; "+
				"collect it from the payers, and withdraw it here with the memo %q", words.Amount(s.Owed), entry.SettlementMemo)
		}
		if len(s.Stuck) > 0 {
			var names []string
			for _, id := range s.Stuck {
				names = append(names, r.Network().FormatAccount(id))
			}
			alarm(AlarmUnforwarded, "closed accounts have money, and forward to an account that is closed or lost; name another with `meridian account close`, starting with %s", strings.Join(names, ", "))
		}
		if n := s.UnclaimedCount; n > 0 {
			var names []string
			for _, id := range s.Unclaimed {
				names = append(names, r.Network().FormatAccount(id))
			}
			if n > len(names) {
				names = append(names, fmt.Sprintf("and %d more", n-len(names)))
			}
			alarm(AlarmUnclaimed, "a restore lost the opening of an account that had been paid; find the holder, and pay the money on from %s", strings.Join(names, ", "))
		}
	}
	if errors.Is(r.digests.stalled(), errDisputed) {
		alarm(AlarmDiverged, "the replicas have come to different states and no majority agrees, so payments and reads are turned away; start any that are down, and restart the others one at a time")
	}
	// A newcomer takes no payments, and the members' first news sets its clock.
	awaitsNews := s != nil && s.Roster.Vacant.Has(r.home) && len(r.links.Status().Outposts) == 0
	if detail := r.time.alarm(r.leading.Load()); detail != "" && !awaitsNews {
		alarm(AlarmClock, "%s", detail)
	}
	if detail := r.space.alarm(); detail != "" {
		alarm(AlarmDisk, "%s", detail)
	}
	o.VaultLag = r.vault.watch.lag(replicas)
	if detail := r.vault.watch.alarm(replicas, o.VaultLag, g.HasMajority); detail != "" {
		alarm(AlarmVault, "%s", detail)
	}
	if replicas.At(r.slot).ReceiverSilent {
		alarm(AlarmReceiver, "the receiver is not heard, so other outposts are asked to send straight to the leader; start `meridian receiver` on its machine")
	}
	if !g.HasMajority {
		alarm(AlarmNoMajority, "this replica is in touch with no majority")
	}
	o.Alarms = append(o.Alarms, r.loads.alarms(r.Network())...)
	if detail := r.stalled(&o); detail != "" {
		alarm(AlarmStalled, "%s", detail)
	}
	if replicas.Where(func(s MemberStatus) bool { return s.CertsExpiring }) != 0 {
		alarm(AlarmCertificates, "certificates expire on %s; run `meridian certs renew`", o.CertsExpire.Format(time.DateOnly))
	}
	for slot, v := range network.Slotted(r.verdicts(&g)) {
		if sick := r.describeSickness(replicas.At(slot), &v, g.Apart[slot]); sick != "" {
			alarm(AlarmSlowReplica, "%s is sick: %s", r.net.ReplicaName(r.home, slot), sick)
		}
	}
	for _, replica := range replicas.All() {
		if replica.SetAside != "" {
			alarm(AlarmSetAside, "the outpost went on without the disk of replica %d, which may have had payments that the others lack; "+
				"run `meridian backup compare %s` on its machine, and then remove that folder", replica.Slot+1, replica.SetAside)
		}
		if replica.CertTrouble != "" {
			alarm(AlarmCertificates, "replica %d has a certificate file that can't be used: %s", replica.Slot+1, replica.CertTrouble)
		}
	}
	return o
}
