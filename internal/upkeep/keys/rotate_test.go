package keys

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/api"
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/lab"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/service"
	"meridian.example/meridian/internal/upkeep/admin"
	"meridian.example/meridian/internal/upkeep/operator"
)

// member is a scripted replica that reports its keys, and three members.
type member struct {
	service.Node
	folder *folder.Replica
	// breaks makes its folder fail once it has taken a rotation's first step.
	breaks bool
}

func (m member) Status() *api.Status {
	s, keys := m.Node.Status(), m.folder.Keys.View()
	s.HasMajority, s.Keys = true, &api.Keys{Generation: uint32(keys.InUse), Held: uint32(keys.Held)}
	for n := range uint32(3) {
		s.Replicas = append(s.Replicas, &api.ReplicaStatus{Number: n + 1})
	}
	if m.breaks && keys.Held > 0 {
		_ = os.Remove(filepath.Join(m.folder.Dir, "secrets.toml")) // it may be gone already
	}
	return s
}

// startMembers serves three replicas over TLS, of which the first few break. Their folders are on other machines, as far as the admin folder can tell.
func startMembers(t *testing.T, breaking int) *lab.Lab {
	script := new(rig.Script)
	n := rig.Start(t, rig.Options{TLS: true, Node: func(t testing.TB, r *folder.Replica) service.Node {
		return member{script.Node(t, r), r, int(r.Slot) < breaking}
	}})
	dir := filepath.Join(t.TempDir(), "admin")
	if err := os.CopyFS(dir, os.DirFS(n.Dir)); err != nil {
		t.Fatal(err)
	}
	return rig.Must(lab.Attach(dir))(t)
}

func TestARotationSucceedsOnlyOnceAMajorityHasItsLastStep(t *testing.T) {
	for breaking := range 3 {
		l := startMembers(t, breaking)
		var holders []keyHolder
		for _, r := range l.ReplicasAt(0) {
			holders = append(holders, keyHolder{Replica: r})
		}
		err := rotate(rig.Context(t), l, 0, folder.Rotated{Generation: 1, Oldest: 1}, holders)
		failure, _ := errors.AsType[*operator.Error](err)
		if unsettled := failure != nil && failure.Unsettled; unsettled != (breaking == 2) || !unsettled && err != nil {
			t.Errorf("with %d of 3 replicas failing at the last step: %v", breaking, err)
		}
	}
}

func TestARotationNeedsTheOutpostsOwnListOfReplicas(t *testing.T) {
	l := startMembers(t, 0)
	l.Network.Outposts[0].Replicas = l.Network.Outposts[0].Replicas[:1]
	if _, _, err := new(Rotate).reach(rig.Context(t), l, 0); err == nil || !strings.Contains(err.Error(), "disagree about earth-1/3") {
		t.Errorf("with a file that lists one replica of three: %v", err)
	}
}

func TestAStolenDiskGetsNoCallOnceItsKeysHaveEnded(t *testing.T) {
	l := startMembers(t, 0)
	ctx, replicas := rig.Context(t), l.ReplicasAt(0)
	if err := rotate(ctx, l, 0, folder.Rotated{Generation: 1, Oldest: 1}, []keyHolder{{Replica: replicas[0]}, {Replica: replicas[1]}}); err != nil {
		t.Fatal(err)
	}
	rig.Must(l.Status(ctx, replicas[0]))(t)
	if _, err := l.Status(ctx, replicas[2]); client.Reason(err) != "untrusted" {
		t.Errorf("a call to the stolen disk: %v", err)
	}
}

// keyless is a replica of the fourth release, which reports no keys.
type keyless struct{ member }

func (k keyless) Status() *api.Status {
	s := k.member.Status()
	s.Keys = nil
	return s
}

func TestARotationNamesAReplicaThatReportsNoKeys(t *testing.T) {
	script := new(rig.Script)
	n := rig.Start(t, rig.Options{TLS: true, Node: func(t testing.TB, r *folder.Replica) service.Node {
		return keyless{member{script.Node(t, r), r, false}}
	}})
	_, err := Rotate{Now: true}.Run(rig.Context(t), rig.Must(admin.Open(rig.Context(t), rig.Must(lab.Attach(n.Dir))(t), 0))(t))
	if err == nil || !strings.Contains(err.Error(), "upgrade every replica of earth-1 first") {
		t.Errorf("got %v", err)
	}
}

func TestKeysCanBeEndedAfterThirtyYearsOfDailyRotations(t *testing.T) {
	const generation = 30 * 366
	l := startMembers(t, 0)
	replicas := l.ReplicasAt(0)
	holders := []keyHolder{{Replica: replicas[0]}, {Replica: replicas[1]}}
	if err := rotate(rig.Context(t), l, 0, folder.Rotated{Generation: generation, Oldest: generation}, holders); err != nil || holders[0].keys.Generation != generation {
		t.Error(err)
	}
}
