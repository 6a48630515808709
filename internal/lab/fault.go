package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/emulator"
	"meridian.example/meridian/internal/replica/folder"
)

// ErrBadFault means that a fault is written wrongly, as opposed to one that could not be injected.
var ErrBadFault = errors.New("bad fault")

// Action is one kind of fault.
type Action struct {
	Name  string
	Value string // what its value is, or "" if it takes none; in brackets if optional
	Help  string

	// One of these two is set.
	onLinks   func(value float64) emulator.Change
	onReplica func(ctx context.Context, h hit) error

	// An action that begins a condition records which replica it hit, so that a later action that follows
	// or ends the condition can be aimed at "leader" and reach the same replica.
	begins, follows, ends string
}

// hit is an action on one replica.
type hit struct {
	Replica
	lab   *Lab
	run   run
	value *float64 // nil if none was given
	// withBuilding says that the action hits its whole building.
	withBuilding bool
}

// Actions lists every fault, in the order that help shows them.
var Actions = []Action{
	{Name: "blackout", Help: "lose all that is sent", onLinks: func(float64) emulator.Change { return emulator.Change{Dark: new(true)} }},
	{Name: "restore", Help: "end a blackout", onLinks: func(float64) emulator.Change { return emulator.Change{Dark: new(false)} }},
	{Name: "loss", Value: percent, Help: "lose this share of datagrams", onLinks: func(v float64) emulator.Change { return emulator.Change{Loss: new(v / 100)} }},
	{Name: "burst", Value: datagrams, Help: "lose them in runs of this mean length", onLinks: func(v float64) emulator.Change { return emulator.Change{Burst: &v} }},
	{Name: "reorder", Value: percent, Help: "hold this share back", onLinks: func(v float64) emulator.Change { return emulator.Change{Reorder: new(v / 100)} }},
	{Name: "repeat", Value: percent, Help: "deliver this share twice", onLinks: func(v float64) emulator.Change { return emulator.Change{Repeat: new(v / 100)} }},
	{Name: "corrupt", Value: percent, Help: "flip a bit in this share", onLinks: func(v float64) emulator.Change { return emulator.Change{Corrupt: new(v / 100)} }},
	{Name: "delay", Value: lightTime, Help: "change the light time, and tell no replica; 0 undoes it", onLinks: func(v float64) emulator.Change { return emulator.Change{Delay: new(time.Duration(v))} }},
	{Name: "rate", Value: bitRate, Help: "change the rate, and tell no replica; 0 undoes it", onLinks: func(v float64) emulator.Change { return emulator.Change{Rate: new(int64(v))} }},

	{Name: "kill", Help: "end the process at once", onReplica: kill, begins: "killed"},
	{Name: "stop", Help: "ask it to hand over leadership and exit", onReplica: stop, begins: "killed"},
	{Name: "restart", Help: "start it again, if it is not running", onReplica: restart, ends: "killed"},
	{Name: "reboot", Help: "kill it, lose its witness and clock, and start it again", onReplica: restart},
	{Name: "pause", Help: "freeze the process", onReplica: pause, begins: "paused"},
	{Name: "resume", Help: "wake it", onReplica: wake, ends: "paused"},
	{Name: "isolate", Help: "cut it off from its outpost's other replicas", onReplica: isolate(true, true), begins: "isolated"},
	{Name: "isolate-in", Help: "they hear it, but it doesn't hear them", onReplica: isolate(true, false), begins: "isolated"},
	{Name: "isolate-out", Help: "it hears them, but they don't hear it", onReplica: isolate(false, true), begins: "isolated"},
	{Name: "rejoin", Help: "end its isolation", onReplica: isolate(false, false), ends: "isolated"},
	{Name: "distance", Value: roundTrip, Help: "lengthen round trips between buildings by this wall time; 0 undoes it", onReplica: setDistance},
	{Name: "clock", Value: missionMilli, Help: "set its clock off by this much; 0 ends that", onReplica: setClock, begins: "given a wrong clock"},
	{Name: "fill-disk", Value: freeBytes, Help: "have it see a full disk", onReplica: fillDisk, begins: "given a bad disk"},
	{Name: "fail-fsync", Help: "make its fsyncs fail, until it is restarted", onReplica: failFsync, begins: "killed"},
	{Name: "free-disk", Help: "end fill-disk", onReplica: freeDisk, ends: "given a bad disk"},
	{Name: "save", Help: "copy its data now, for restore-old", onReplica: save},
	{Name: "wipe", Help: "empty a killed replica's data folder", onReplica: whileDown(wipe), follows: "killed"},
	{Name: "restore-old", Help: "put an earlier copy of a killed replica's data back", onReplica: whileDown(restoreOld), follows: "killed"},
	{Name: "flip", Value: seed, Help: "flip one bit in a killed replica's data", onReplica: whileDown(flip), follows: "killed"},
	{Name: "truncate", Value: seed, Help: "cut one of a killed replica's files short", onReplica: whileDown(truncate), follows: "killed"},
	{Name: "fill-vault", Help: "have it see a full vault", onReplica: spoilVault(folder.VaultFull), begins: "given a bad vault"},
	{Name: "slow-vault", Help: "have each call to its vault take two seconds", onReplica: spoilVault(folder.VaultSlow), begins: "given a bad vault"},
	{Name: "hang-vault", Help: "have no call to its vault return", onReplica: spoilVault(folder.VaultHung), begins: "given a bad vault"},
	{Name: "unmount-vault", Help: "have it see an empty folder in place of its vault", onReplica: spoilVault(folder.VaultUnmounted), begins: "given a bad vault"},
	{Name: "swap-vault", Help: "have it see the next outpost's vault", onReplica: spoilVault(folder.VaultSwapped), begins: "given a bad vault"},
	{Name: "mend-vault", Help: "end those five", onReplica: spoilVault(""), ends: "given a bad vault"},
	{Name: "flip-vault", Value: seed, Help: "flip one bit in an object of its vault", onReplica: flipVault},
}

// OnLinks reports whether the action's target is links, and not replicas.
func (a Action) OnLinks() bool { return a.onLinks != nil }

// fault is a fault that has been checked against the network.
type fault struct {
	Action
	value   *float64
	outpost string
	home    entry.Outpost
	slots   []network.Slot // nil for links and for "leader"
	// onBuilding says that slots is a building's.
	onBuilding bool
}

// CheckFault reports, as an ErrBadFault, what is wrong with how a fault is
// written. The network need not be running.
func CheckFault(n *network.Network, action, target, value string) error {
	_, err := parseFault(n, action, target, value)
	return err
}

func parseFault(n *network.Network, action, target, value string) (f fault, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrBadFault, err)
		}
	}()
	i := slices.IndexFunc(Actions, func(a Action) bool { return a.Name == action })
	if i < 0 {
		return f, fmt.Errorf("there is no action %q; `meridian fault --help` lists them", action)
	}
	f.Action = Actions[i]
	if f.value, err = f.parseValue(value); err != nil {
		return f, err
	}
	if f.OnLinks() {
		_, err = n.SelectLinks(target)
		return f, err
	}
	if f.Value == missionMilli && *f.value == 0 {
		f.begins, f.ends = "", f.begins
	}
	outpost, which, single := strings.Cut(target, "/")
	if !single {
		outpost, which, f.onBuilding = strings.Cut(target, "@")
	}
	if f.Value == roundTrip && outpost != target {
		return f, fmt.Errorf("distance applies to all the buildings of an outpost, so name only %s", outpost)
	}
	if f.home, err = n.Outpost(outpost); err == nil {
		err = n.CheckActive(f.home) // nothing would stop its replicas again
	}
	switch f.outpost = outpost; {
	case err != nil || single && which == leaderWord:
	case f.onBuilding:
		var slots network.SlotSet
		slots, err = n.Outposts[f.home].Building(which)
		f.slots = slices.Collect(slots.All())
	case single:
		f.slots = make([]network.Slot, 1)
		f.slots[0], err = parseSlot(n, f.home, target)
	default:
		for slot := range n.Outposts[f.home].Listed().All() {
			f.slots = append(f.slots, slot)
		}
	}
	return f, err
}

// Fault does one action, written as in a trace, and returns once it is in
// force. It gives the names of the links or replicas that it hit. An action on
// replicas takes "mars/2", "mars/leader", "mars@a" for those of a building, or "mars" for all of them.
func (l *Lab) Fault(ctx context.Context, action, target, value string) ([]string, error) {
	control, err := emulator.Dial(l.Admin)
	if err != nil {
		return nil, err
	}
	f, err := parseFault(l.Network, action, target, value)
	if err != nil {
		return nil, err
	}
	if !f.OnLinks() {
		return l.hitReplicas(ctx, f)
	}
	if f.value == nil {
		f.value = new(float64)
	}
	change := f.onLinks(*f.value)
	change.Target = target
	links, _ := l.Network.SelectLinks(target) // checked above
	names := make([]string, len(links))
	for i, id := range links {
		names[i] = l.Network.FormatLink(id)
	}
	return names, control.Change(ctx, change)
}

func (l *Lab) hitReplicas(ctx context.Context, f fault) (names []string, err error) {
	if !exists(runPath(l.root)) {
		return nil, fmt.Errorf("%s needs a network that `meridian up` is running on this machine; on separate machines only link faults apply", f.Name)
	}
	var replicas []Replica
	for _, slot := range f.slots {
		replicas = append(replicas, l.Replica(f.home, slot))
	}
	// This may wait for an election, so it comes before the lock: another fault may be what ends the wait.
	if replicas == nil {
		r, err := l.aimAtLeader(ctx, f)
		if err != nil {
			return nil, err
		}
		replicas = []Replica{r}
	}
	unlock, err := lockLab(l.root)
	if err != nil {
		return nil, err
	}
	defer unlock()
	current, err := readRun(l.root)
	if err != nil {
		return nil, fmt.Errorf("the network has stopped: %w", err)
	}
	for _, r := range replicas {
		if r.Dir == "" {
			return nil, fmt.Errorf("the folder of %s is gone; `meridian down` and `meridian up` write it again", r.Name)
		}
		names = append(names, r.Name)
	}
	if f.Name == "reboot" {
		// All go down before any comes back, as in a power cut.
		if err := each(replicas, powerOff); err != nil {
			return nil, err
		}
	}
	if err := each(replicas, func(r Replica) error { return f.onReplica(ctx, hit{r, l, current, f.value, f.onBuilding}) }); err != nil {
		return nil, err
	}
	return names, l.noteHits(f, names)
}

// hits lists, for each condition, the replicas that are in it, oldest first.
type hits struct {
	Replicas map[string][]string `toml:"replicas"`
}

func hitsPath(root string) string { return filepath.Join(folder.LabDir(root), "hits.toml") }

func (l *Lab) readHits() (hits, error) {
	h := hits{Replicas: map[string][]string{}}
	if err := folder.ReadTOML(hitsPath(l.root), &h); err != nil && !errors.Is(err, os.ErrNotExist) {
		return h, err
	}
	return h, nil
}

func (l *Lab) noteHits(f fault, names []string) error {
	condition := f.begins + f.ends
	if condition == "" {
		return nil
	}
	h, err := l.readHits()
	if err != nil {
		return err
	}
	h.Replicas[condition] = slices.DeleteFunc(h.Replicas[condition], func(name string) bool { return slices.Contains(names, name) })
	if f.begins != "" {
		h.Replicas[condition] = append(h.Replicas[condition], names...)
	}
	return folder.WriteTOML(hitsPath(l.root), h)
}

// aimAtLeader is the present leader, or for an action that undoes another, the replica that was last hit.
func (l *Lab) aimAtLeader(ctx context.Context, f fault) (Replica, error) {
	condition := f.follows + f.ends
	h, err := l.readHits()
	if err != nil {
		return Replica{}, err
	}
	for _, name := range slices.Backward(h.Replicas[condition]) {
		if strings.HasPrefix(name, f.outpost+"/") {
			return l.FindReplica(ctx, name)
		}
	}
	if condition != "" && f.value == nil {
		return Replica{}, fmt.Errorf("no replica of %s was %s by a fault; name one by its number, such as %[1]s/1", f.outpost, condition)
	}
	return l.FindReplica(ctx, f.outpost+"/"+leaderWord)
}
