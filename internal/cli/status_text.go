package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/base/words"
	"meridian.example/meridian/internal/lab/emulator"
)

func (r *statusReport) write(w io.Writer) {
	fmt.Fprintf(w, "Network %s at %vx. Times are mission time.\n\n", r.Network, r.Speed)
	r.writeOutposts(w)
	r.writeReplicas(w)
	r.writeBuildings(w)
	r.writeLinks(w)
	if warnings := slices.Concat(r.warnings(), r.newsNotes(), r.linkNotes(), r.gapNotes(), r.adviceNotes(), r.diskNotes(), r.keyNotes(), r.rosterNotes(), r.resizeNotes()); len(warnings) > 0 {
		fmt.Fprintf(w, "\n%s\n", strings.Join(warnings, "\n"))
	}
}

func (r *statusReport) writeOutposts(w io.Writer) {
	rows := newTable(w)
	defer rows.Flush()
	fmt.Fprintln(rows, "OUTPOST\tLEADER\tFINAL\tHASH\tPENDING\tHELD BACK BY\tDISK\tCERTS\tVAULT\tNEWS")
	for _, o := range r.Outposts {
		if o.Membership == api.MemberRetired {
			fmt.Fprintf(rows, "%s\t%sretired\n", o.Name, strings.Repeat(nothing+"\t", 8))
			continue
		}
		if !o.Reached && o.ReportedBy == "" {
			fmt.Fprintf(rows, "%s\t%snone\n", o.Name, strings.Repeat(nothing+"\t", 8))
			continue
		}
		leader, age, heldBack := "none", "now", o.HeldBackBy
		if o.Leader > 0 {
			leader = fmt.Sprint(o.Leader)
		}
		if !o.Reached {
			age = fmt.Sprintf("%s old, at %s", roughSeconds(o.ReportAge), o.ReportedBy)
		}
		if behind := o.Clock.Sub(o.Frontier); !o.Frontier.IsZero() && behind > 0 {
			heldBack += ", " + roughSeconds(behind.Seconds())
		}
		history := fmt.Sprintf("%d\t%.12s\t%d\t%s", o.FinalPosition, o.FinalHash, o.Pending, heldBack)
		if o.FinalHash == "" {
			history = strings.Repeat(nothing+"\t", 3) + "starting"
		}
		vault := nothing
		if o.VaultLag != nil {
			vault = fmt.Sprintf("%.1fs", *o.VaultLag)
		}
		fmt.Fprintf(rows, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", o.Name, leader, history, daysLeft(o.DiskDays), daysLeft(o.CertificateDays), vault, age)
	}
}

func (r *statusReport) writeReplicas(w io.Writer) {
	rows := newTable(w)
	defer rows.Flush()
	fmt.Fprintln(rows, "\nREPLICA\tROLE\tAPI\tPID\tMEMORY\tHISTORY+KEYS\tVERSION")
	for _, o := range r.Outposts {
		for _, p := range o.Replicas {
			pid, details := nothing, nothing+"\t"+nothing+"\t"+nothing
			if p.PID != 0 {
				pid = fmt.Sprint(p.PID)
			}
			if p.Version != "" {
				details = fmt.Sprintf("%s\t%s\t%s", roughBytes(uint64(p.RSSBytes)), roughBytes(uint64(p.HistoryBytes+p.KeyBytes)), p.Version)
			}
			fmt.Fprintf(rows, "%s\t%s\t%s\t%s\t%s\n", p.Name, p.Role, p.API, pid, details)
		}
	}
}

func (r *statusReport) writeLinks(w io.Writer) {
	if len(r.Links) == 0 {
		return
	}
	rows := newTable(w)
	defer rows.Flush()
	fmt.Fprintln(rows, "\nLINK\tSTATE\tBACKLOG\tSIZE\tUSE\tLOSS\tTO CATCH UP\tDELAY\tRATE\tAS OF")
	for _, l := range r.Links {
		fmt.Fprintf(rows, "%s>%s\t%s\t%d\t%s\t%.1f%%\t%.1f%%\t%s\t%s\t%s\t%s\n", l.From, l.To, r.linkWords(l), l.BacklogEntries, roughBytes(l.BacklogBytes), 100*l.Use, 100*l.Loss, l.catchUpWords(),
			besideFile(roughSeconds(l.Delay), roughSeconds(l.FileDelay)), besideFile(network.RoughRate(l.Rate), network.RoughRate(l.FileRate)), r.linkAsOf(l))
	}
}

// besideFile shows a learned figure, with the network file's if that differs.
func besideFile(learned, file string) string {
	if learned == file {
		return learned
	}
	return fmt.Sprintf("%s (file: %s)", learned, file)
}

// warnings lists what needs an operator's attention.
func (r *statusReport) warnings() (warnings []string) {
	for _, o := range r.Outposts {
		for _, a := range o.Alarms {
			warnings = append(warnings, strings.TrimSuffix(fmt.Sprintf("ALARM at %s: %s: %s", o.Name, a.Kind, a.Detail), ": "))
		}
		for _, restored := range o.Restorations {
			warnings = append(warnings, restored.describe(o.Name))
		}
		for _, p := range o.Replicas {
			if p.Why != "" {
				warnings = append(warnings, p.Name+": "+p.Why)
			}
			if p.LackingBytes > 0 {
				warnings = append(warnings, fmt.Sprintf("%s: it serves while it fetches the last %s of the history; whole copies: %d", p.Name, roughBytes(uint64(p.LackingBytes)), o.HistoryCopies))
			}
			if p.WrongClock != 0 {
				warnings = append(warnings, p.Name+": "+describeWrongClock(p.WrongClock))
			}
			if p.reach != "" {
				warnings = append(warnings, p.Name+": "+p.reach)
			}
		}
	}
	for _, l := range r.Links {
		if l.SendError != "" {
			warnings = append(warnings, fmt.Sprintf("%s>%s: %s (%d datagrams so far)", l.From, l.To, l.SendError, l.SendErrors))
		}
	}
	switch e := r.Emulator; {
	case e == nil:
	case e.Error != "":
		warnings = append(warnings, e.Error)
	case len(e.faults) > 0:
		warnings = append(warnings, "Emulated faults: "+strings.Join(e.faults, ", "))
	}
	return warnings
}

// diskNotes says how much of each bounded disk is used, by the replica that keeps most.
func (r *statusReport) diskNotes() (notes []string) {
	for _, o := range r.Outposts {
		var kept, archived int64
		for _, p := range o.Replicas {
			kept, archived = max(kept, p.KeptBytes), max(archived, p.ArchivedBytes)
		}
		if archived > 0 {
			notes = append(notes, fmt.Sprintf("%s keeps %s of files, and %s of older ones have left its disks; whole copies: %d.",
				o.Name, roughBytes(uint64(kept)), roughBytes(uint64(archived)), o.HistoryCopies))
		}
	}
	return notes
}

// adviceNotes says whose credits clear ahead of the history, and who advises whom.
func (r *statusReport) adviceNotes() (notes []string) {
	for _, o := range r.Outposts {
		if o.ClearedThrough.After(o.Frontier) {
			notes = append(notes, fmt.Sprintf("%s can spend the credits stamped up to %s, which is %s ahead of its history.",
				o.Name, words.Time(o.ClearedThrough), roughSeconds(o.ClearedThrough.Sub(o.Frontier).Seconds())))
		}
		for _, a := range o.Advices {
			notes = append(notes, fmt.Sprintf("%s advises %s of its credits up to %s, in %s.", o.Name, a.To, words.Time(a.Through), roughBytes(a.Bytes)))
		}
	}
	return notes
}

func describeWrongClock(ahead float64) string {
	way := "ahead of"
	if ahead < 0 {
		ahead, way = -ahead, "behind"
	}
	return fmt.Sprintf("its clock is %s %s the other replicas'; that holds up nothing, but set it before a second one goes wrong", roughSeconds(ahead), way)
}

// describeDisk says how far a waiting replica's disk reaches, which tells a current one from an old copy.
func describeDisk(r *api.ReplicaStatus) string {
	if r.Applied < r.Commit || r.AppliedAt == nil {
		return fmt.Sprintf("its disk reaches log entry %d; it has applied only %d, so its final position may be too low", r.Commit, r.Applied)
	}
	return fmt.Sprintf("its disk reaches %s, final position %d and log entry %d", words.Time(r.AppliedAt.AsTime()), r.FinalPosition, r.Commit)
}

// describe never says that nothing was lost, since an entry that no copy has leaves no trace.
func (r restorationReport) describe(outpost string) string {
	text := fmt.Sprintf("%s recovered from a backup on %s.", outpost, r.EndedAt.Format(time.DateOnly))
	if k := r.KeysLost; k != nil {
		text += fmt.Sprintf(" Its entries %d to %d came back without their keys, so a retry gets possible_duplicate.", k.First, k.Last)
	} else if r.KeysUnknown {
		text += " Which keys it lost then is no longer known."
	}
	anything, more := "Anything", ""
	if m := r.Remade; m != nil {
		text += fmt.Sprintf(" Its entries %d to %d were the newest on its last disk, and are kept with their keys under new ids.", m.First, m.Last)
		anything, more = "Anything else", " others"
	}
	if r.Lost.AtLeast == 0 {
		return text + fmt.Sprintf(" No entry is known to be lost. If it had acknowledged any%s after entry %d, the restore found no copy.", more, r.Lost.First-1)
	}
	text += fmt.Sprintf(" %s that it had acknowledged after entry %d is lost", anything, r.Lost.First-1)
	return text + fmt.Sprintf(": at least %d entries, and perhaps more. Any that another outpost held are listed in its replicas' folders, as given-up-%s-*.csv.", r.Lost.AtLeast, outpost)
}

// linkFaults describes the links whose emulated conditions differ from the network file's.
func linkFaults(n *network.Network, links []emulator.LinkState) (faults []string) {
	for i, l := range links[:min(len(links), len(n.Links))] {
		file := n.Links[i]
		usual := emulator.Usual(file)
		usual.Delay, usual.Rate = l.Delay, l.Rate
		switch {
		case l.Dark:
			faults = append(faults, l.Link+" is blacked out")
		case !l.Now.Lit && l.Now.Rate != 0: // an older emulator says nothing of its conditions
			faults = append(faults, l.Link+" is between its actual contacts")
		case l.Loss != usual.Loss:
			faults = append(faults, fmt.Sprintf("%s loses %.3g%%", l.Link, 100*l.Loss))
		case l.Weather != usual:
			faults = append(faults, l.Link+" is disturbed")
		}
		if l.Delay != 0 && l.Delay != file.Delay {
			faults = append(faults, fmt.Sprintf("%s has a delay of %v", l.Link, l.Delay))
		}
		if l.Rate != 0 && l.Rate != file.Rate {
			faults = append(faults, l.Link+" carries "+network.FormatRate(l.Rate))
		}
	}
	return faults
}

func daysLeft(days *float64) string {
	switch {
	case days == nil:
		return nothing
	case *days > 9999:
		return ">9999d"
	}
	return fmt.Sprintf("%.0fd", *days)
}
