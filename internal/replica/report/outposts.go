package report

import (
	"fmt"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/contacts"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/outlook"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/status"
)

// Outposts gives the newest status of every outpost by index, with what holds each one back.
func (r *Reporter) Outposts() []status.Outpost {
	all := r.Newest()
	// No majority can confirm a waiting replica's state, so its last published summary is stale.
	if l := r.Ledger.Current(); l != nil && r.Group.Status().Role == raftgroup.RoleWaiting {
		all[r.Home] = r.Own(l.Summary())
		all[r.Home].Fit(len(all))
	}
	outlook.ExplainProgress(r.Links.Status().Network, all)
	return all
}

// Newest gives the newest status of every outpost.
func (r *Reporter) Newest() []status.Outpost {
	own, links := r.Own(r.Ledger.Announced()), r.Links.Status()
	all := make([]status.Outpost, len(r.Atlas.Network().Outposts)) // this is read last, so it has the most slots
	own.Fit(len(all))
	for s := range all {
		all[s].AwaitedSince = own.Clock.Add(-links.Listened)
	}
	for _, heard := range links.Outposts {
		if o, err := status.ReadPeer(heard.Described, r.File.Founders(), len(all)); err == nil {
			o.Age, o.Arrived = max(own.Clock.Sub(o.Clock), 0), own.Clock.Add(-heard.Quiet)
			all[heard.Peer.From] = o.Outpost
		}
	}
	all[r.Home] = own
	return all
}

// Own describes this outpost as of s, which is nil before the ledger has been opened.
func (r *Reporter) Own(s *ledger.Summary) status.Outpost {
	g, replicas := r.Group.Status(), r.Members.All()
	o := status.Outpost{Heard: true, Clock: r.Clock.Now(), Leader: g.Leader, Version: replicas.At(r.Slot).Version, DiskDays: r.Members.DaysUntilUsed(r.Disks.Spare())}
	replicas.At(r.Slot).Role = string(g.Role)
	o.ReadsFormat = byte(r.OldestFormat)
	for _, replica := range replicas.All() {
		for len(o.Roles) < int(replica.Slot) {
			o.Roles = append(o.Roles, status.RoleRemoved)
		}
		o.Roles = append(o.Roles, replica.Role)
		if expires := replica.CertsExpire; !expires.IsZero() && (o.CertsExpire.IsZero() || expires.Before(o.CertsExpire)) {
			o.CertsExpire = expires
		}
	}
	if s != nil { // until its format has risen, the outpost may yet go back to the previous release
		o.ReadsFormat = max(o.ReadsFormat, byte(s.Format))
	}
	alarm := func(kind status.AlarmKind, format string, args ...any) {
		o.Alarms = append(o.Alarms, status.Alarm{Kind: kind, Detail: fmt.Sprintf(format, args...)})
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
		if a, ok := r.Restores.Alarm(s); ok {
			o.Alarms = append(o.Alarms, a)
		}
		if s.Fork != "" && !s.ForkEnding {
			alarm(status.AlarmFork, "finality has stopped: %s", s.Fork)
		}
		if s.Unreadable != "" {
			alarm(status.AlarmUpgrade, "finality waits, since %s; upgrade every replica of this outpost", s.Unreadable)
		}
		if detail := r.Formats.Alarm(s); detail != "" {
			alarm(status.AlarmUpgrade, "%s", detail)
		}
		if detail := r.Contacts.Alarm(s.Contacts, o.Clock); detail != "" {
			alarm(status.AlarmContacts, "%s", detail)
		}
		if s.Owed > 0 {
			alarm(status.AlarmCovered, "a restore lost credits that had been spent, and brought in %s to cover them; `meridian verify` lists the accounts; "+
				"collect it from the payers, and withdraw it here with the memo %q", words.Amount(s.Owed), entry.SettlementMemo)
		}
		if len(s.Stuck) > 0 {
			var names []string
			for _, id := range s.Stuck {
				names = append(names, r.Atlas.Network().FormatAccount(id))
			}
			alarm(status.AlarmUnforwarded, "closed accounts have money, and forward to an account that is closed or lost; name another with `meridian account close`, starting with %s", strings.Join(names, ", "))
		}
		if n := s.UnclaimedCount; n > 0 {
			var names []string
			for _, id := range s.Unclaimed {
				names = append(names, r.Atlas.Network().FormatAccount(id))
			}
			if n > len(names) {
				names = append(names, fmt.Sprintf("and %d more", n-len(names)))
			}
			alarm(status.AlarmUnclaimed, "a restore lost the opening of an account that had been paid; find the holder, and pay the money on from %s", strings.Join(names, ", "))
		}
	}
	r.addCurrency(&o, s)
	if r.Digests.Disputed() {
		alarm(status.AlarmDiverged, "the replicas have come to different states and no majority agrees, so payments and reads are turned away; start any that are down, and restart the others one at a time")
	}
	// A newcomer takes no payments, and the members' first news sets its clock.
	awaitsNews := s != nil && s.Roster.Vacant.Has(r.Home) && len(r.Links.Status().Outposts) == 0
	if detail := r.Clock.Alarm(r.Ledger.Leading()); detail != "" && !awaitsNews {
		alarm(status.AlarmClock, "%s", detail)
	}
	if detail := r.Disks.Alarm(); detail != "" {
		alarm(status.AlarmDisk, "%s", detail)
	}
	o.VaultLag = r.Vault.Lag(replicas)
	ofVault := r.Vault.Alarm(replicas, o.VaultLag, g.HasMajority)
	if ofVault != "" {
		alarm(status.AlarmVault, "%s", ofVault)
	}
	if detail := archiveAlarm(&r.File.Outposts[r.Home], replicas, ofVault != ""); detail != "" {
		alarm(status.AlarmArchive, "%s", detail)
	}
	if detail := historyAlarm(replicas, g.Holders, g.Members.Count()); detail != "" {
		alarm(status.AlarmHistory, "%s", detail)
	}
	if replicas.At(r.Slot).ReceiverSilent {
		alarm(status.AlarmReceiver, "the receiver is not heard, so other outposts are asked to send straight to the leader; start `meridian receiver` on its machine")
	}
	if detail := r.buildingsAlarm(&g, replicas); detail != "" {
		alarm(status.AlarmBuildings, "%s", detail)
	}
	if detail := r.Carried.Alarm(); detail != "" {
		alarm(status.AlarmCarried, "%s", detail)
	}
	if !g.HasMajority {
		alarm(status.AlarmNoMajority, "this replica is in touch with no majority")
	}
	o.Alarms = append(o.Alarms, r.loads.Alarms(r.Atlas.Network())...)
	if detail := r.stalled(&o); detail != "" {
		alarm(status.AlarmStalled, "%s", detail)
	}
	if replicas.Where(func(s status.Member) bool { return s.CertsExpiring }) != 0 {
		alarm(status.AlarmCertificates, "certificates expire on %s; run `meridian certs renew`", o.CertsExpire.Format(time.DateOnly))
	}
	for slot, v := range network.Slotted(r.verdicts(&g)) {
		if sick := r.describeSickness(replicas.At(slot), &v, g.Apart[slot]); sick != "" {
			alarm(status.AlarmSlowReplica, "%s is sick: %s", r.File.ReplicaName(r.Home, slot), sick)
		}
	}
	for _, replica := range replicas.All() {
		if replica.SetAside != "" {
			alarm(status.AlarmSetAside, "the outpost went on without the disk of replica %d, which may have had payments that the others lack; "+
				"run `meridian backup compare %s` on its machine, and then remove that folder", replica.Slot+1, replica.SetAside)
		}
		if replica.GivenUp != "" {
			alarm(status.AlarmGivenUp, "a restore dropped entries that had been acknowledged, and replica %d lists them in %s; "+
				"pay again what their senders still want (docs/restore.md, \"Paying again what was given up\"), and then remove that file", replica.Slot+1, replica.GivenUp)
		}
		if replica.CertTrouble != "" {
			alarm(status.AlarmCertificates, "replica %d has a certificate file that can't be used: %s", replica.Slot+1, replica.CertTrouble)
		}
	}
	return o
}

// Forecast is what to expect of the links at now.
func (r *Reporter) Forecast(now entry.Time) contacts.Forecast {
	f := contacts.Forecast{Links: r.Links.Status().Network.Links, Now: now}
	if s := r.Ledger.Announced(); s != nil {
		f.Plan = s.Contacts
	}
	return f
}
