package folder

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/network"
)

// rotate changes Mars's keys at the given replicas.
func (a *Admin) rotate(t *testing.T, next Rotated, replicas ...*Replica) {
	t.Helper()
	rotation := must(a.Rotation(network.Mars, next))
	for range 2 {
		for _, r := range replicas {
			if err := r.Install(must(rotation.For(r.Slot))); err != nil {
				t.Fatal(err)
			}
		}
		must(0, rotation.Commit())
	}
}

func (a *Admin) export(t *testing.T) *Admin {
	dir := filepath.Join(t.TempDir(), "mars-admin")
	must(0, a.Export(dir, network.Mars))
	return must(LoadAdmin(dir))
}

func steal(t *testing.T, r *Replica) *Replica {
	dir := filepath.Join(t.TempDir(), "stolen")
	must(0, os.CopyFS(dir, os.DirFS(r.Dir)))
	return must(Load(dir))
}

func TestARotationEndsTheOldCertificates(t *testing.T) {
	t.Parallel()
	admin := create(t)
	first, third := admin.load(network.Mars, 0), admin.load(network.Mars, 2)
	thief := steal(t, third)
	admin.export(t).rotate(t, Rotated{Generation: 1}, first, third)
	// The network's admin folder has not heard of the rotation, and must not undo it.
	must(0, admin.WriteAll())
	if err := first.Scrub(); err != nil || must(Load(first.Dir)).Keys.View().InUse != 1 {
		t.Fatalf("the folder has lost its new keys: %v", err)
	}
	if _, err := handshake(third.TLS.PeerClient(0), first.TLS.PeerServer()); err != nil {
		t.Errorf("a peer: %v", err)
	}
	if _, err := handshake(thief.TLS.PeerClient(0), first.TLS.PeerServer()); err == nil {
		t.Error("the old disk can call a replica")
	}
	if _, err := handshake(first.TLS.PeerClient(2), thief.TLS.PeerServer()); err == nil {
		t.Error("the old disk can answer a replica")
	}
}

func TestKeysThatAreCopiedIntoAFolderAreTakenUp(t *testing.T) {
	admin := create(t)
	missed := admin.load(network.Mars, 1)
	old := must(os.ReadFile(filepath.Join(missed.Dir, secretsFile)))
	admin.rotate(t, Rotated{Generation: 2, Oldest: 2})
	must(0, admin.WriteKeys(missed.Dir, network.Mars, 1))
	if err := missed.Scrub(); err != nil || missed.Keys.View().Oldest != 2 {
		t.Errorf("it goes on with the old keys: %v", err)
	}
	if must(0, WriteFile(filepath.Join(missed.Dir, secretsFile), old)); missed.Scrub() == nil || missed.Keys.View().Oldest != 2 {
		t.Error("an old file was put back, and that went unnoticed")
	}
}

func TestOnlyTheAdminKeyCanDeliverKeys(t *testing.T) {
	admin := create(t)
	r, earlier := admin.load(network.Mars, 0), admin.load(network.Mars, 1)
	earlier.secrets.Keys = nil
	must(0, WriteTOML(filepath.Join(earlier.Dir, secretsFile), earlier.secrets))
	earlier = must(Load(earlier.Dir))
	forge := func(r *Replica) keyring.Signed {
		thief := &keyring.Admin{Network: admin.Network.ID, Outpost: "mars", Key: keyring.Secret{1}, First: r.secrets.TokenKey}
		g := r.Keys.View().Held
		return thief.Sign(delivery{*thief.Grant(thief.Card(g, g), thief.Card(g, g)), must(os.ReadFile(filepath.Join(r.Dir, CertFile)))})
	}
	if err := earlier.Install(forge(earlier)); !errors.Is(err, ErrKeysRefused) {
		t.Errorf("a folder that names no admin key took the thief's: %v", err)
	}
	stale := must(must(admin.Rotation(network.Mars, Rotated{Generation: 1})).For(0))
	admin.rotate(t, Rotated{Generation: 2}, r, earlier)
	next := must(admin.Rotation(network.Mars, Rotated{Generation: 3}))
	for name, signed := range map[string]keyring.Signed{
		"nothing":           nil,
		"a thief's":         forge(r),
		"an earlier one":    stale,
		"another replica's": must(next.For(1)),
		"another outpost's": must(must(admin.Rotation(network.Luna, Rotated{Generation: 3})).For(0)),
		"a changed one":     append(must(next.For(0)), ' '),
	} {
		if err := r.Install(signed); !errors.Is(err, ErrKeysRefused) || must(Load(r.Dir)).Keys.View().Held != 2 {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnOutpostsOwnAdminFolderOpensNoOther(t *testing.T) {
	t.Parallel()
	admin := create(t)
	own, luna := admin.export(t), admin.load(network.Luna, 0)
	_, authorityKey, _ := bytes.Cut(must(os.ReadFile(filepath.Join(admin.Dir, authorityFile))), []byte("PRIVATE KEY"))
	foreign := [][]byte{authorityKey}
	for _, secret := range []keyring.Secret{admin.seed, luna.secrets.TokenKey, luna.secrets.LinkKeys["luna>earth-1"], admin.signerAt(network.Luna).Key} {
		foreign = append(foreign, hex.AppendEncode(nil, secret[:]))
	}
	for _, file := range must(os.ReadDir(own.Dir)) {
		for _, secret := range foreign {
			if bytes.Contains(must(os.ReadFile(filepath.Join(own.Dir, file.Name()))), secret) {
				t.Errorf("%s holds another outpost's secret", file.Name())
			}
		}
	}
	if _, err := own.DirectToken(network.Luna); err == nil || own.WriteReplica(t.TempDir(), network.Luna, 0) == nil {
		t.Error("it makes keys for luna")
	}
	text := must(own.certificate(peerName("luna", 1), "luna-2.example:1", 0))
	posing := &tls.Config{RootCAs: must(own.CA()), ServerName: peerName("luna", 0), Certificates: []tls.Certificate{must(tls.X509KeyPair(text, text))}}
	if _, err := handshake(posing, luna.TLS.PeerServer()); err == nil {
		t.Error("luna accepts a certificate from the authority of mars")
	}
	dir := filepath.Join(t.TempDir(), "mars-1")
	must(0, own.WriteReplica(dir, network.Mars, 0))
	if _, err := handshake(&tls.Config{RootCAs: must(admin.CA()), ServerName: "mars-1.example"}, must(Load(dir)).TLS.Server()); err != nil {
		t.Errorf("a client refuses its certificate: %v", err)
	}
}

func TestARenewalFromBeforeARotationIsNotTakenUp(t *testing.T) {
	admin := create(t)
	first, second := admin.load(network.Mars, 0), admin.load(network.Mars, 1)
	path := filepath.Join(first.Dir, CertFile)
	renewed := must(os.ReadFile(path))
	admin.rotate(t, Rotated{Generation: 1}, first, second)
	must(0, WriteFile(path, renewed))
	if _, err := handshake(first.TLS.PeerClient(1), second.TLS.PeerServer()); err != nil {
		t.Errorf("its peer refuses it: %v", err)
	}
	if _, err := first.TLS.Check(); err == nil {
		t.Error("the file raises no alarm")
	}
}

// rebuiltEarthAccepts reports whether a folder for Earth that the admin folder writes from nothing accepts what a disk of Mars sends.
func (a *Admin) rebuiltEarthAccepts(disk *Replica) bool {
	must(0, os.RemoveAll(a.load(network.Earth1, 0).Dir))
	must(0, a.WriteAll())
	return slices.Contains(a.load(network.Earth1, 0).Keys.View().Link("mars").Opening, disk.Keys.View().Link("earth-1").Sealing[0])
}

func TestARebuiltOutpostRefusesItsNeighboursEndedKeys(t *testing.T) {
	admin := create(t)
	mars := admin.load(network.Mars, 0)
	thief := steal(t, mars)
	admin.rotate(t, Rotated{Generation: 1, Oldest: 1}, mars)
	if ofThief, ofMars := admin.rebuiltEarthAccepts(thief), admin.rebuiltEarthAccepts(mars); ofThief || !ofMars {
		t.Errorf("it accepts the thief: %t, and Mars: %t", ofThief, ofMars)
	}
}

func TestLimitARebuiltOutpostAcceptsKeysThatAnotherAdminFolderEnded(t *testing.T) {
	admin := create(t)
	mars := admin.load(network.Mars, 0)
	thief := steal(t, mars)
	admin.export(t).rotate(t, Rotated{Generation: 1, Oldest: 1}, mars)
	knowntest.Limit(t, admin.rebuiltEarthAccepts(thief), "Earth refuses the stolen disk's keys before it hears from Mars")
}

func TestAFolderThatWasCutOffAsItFollowedARotationEndsTheOldCertificates(t *testing.T) {
	admin := create(t)
	if err := errors.Join(admin.noteRotation(network.Mars, Rotated{Generation: 1, Oldest: 1}), admin.FollowRotation(network.Mars, 1, 1)); err != nil {
		t.Fatal(err)
	}
	if ca := string(must(os.ReadFile(admin.CAPath()))); !strings.Contains(ca, "Ended: mars before generation 1") {
		t.Errorf("the folder still trusts the ended certificates:\n%s", ca)
	}
}

func TestAFolderWithNoReplicaToAskGoesBeyondTheKeysThatAnotherEnded(t *testing.T) {
	t.Parallel()
	admin := create(t)
	own, mars, third := admin.export(t), admin.load(network.Mars, 0), admin.load(network.Mars, 2)
	own.rotate(t, Rotated{Generation: 3}, mars, third)
	thief := steal(t, third)
	own.rotate(t, Rotated{Generation: 4, Oldest: 4}, mars)
	must(0, os.RemoveAll(mars.Dir))
	admin.rotate(t, must(admin.BeyondAnyLost(network.Mars, 0)))
	must(0, admin.WriteReplica(mars.Dir, network.Mars, 0))
	if _, err := handshake(thief.TLS.PeerClient(0), admin.load(network.Mars, 0).TLS.PeerServer()); err == nil {
		t.Error("Mars's new folder takes the stolen disk for a peer")
	}
}

func TestAFolderFollowsOnlyACardThatItsOwnKeySigned(t *testing.T) {
	admin := create(t)
	genuine := admin.signerAt(network.Mars).Card(7, 5)
	forged := genuine
	forged.Generation = 1 << 30
	must(0, errors.Join(admin.FollowCard(forged), admin.FollowCard(keyring.Card{}), admin.FollowCard(genuine)))
	if mars, luna := must(admin.LastRotation(network.Mars)), must(admin.LastRotation(network.Luna)); mars != (Rotated{Generation: 7, Oldest: 5}) || luna != (Rotated{}) {
		t.Errorf("Mars is at %+v, and Luna at %+v", mars, luna)
	}
}

func TestANeighbourCanStillSealToASiteWhoseKeysAMoveEnded(t *testing.T) {
	t.Parallel()
	for _, before := range []keyring.Generation{0, 3} {
		admin := create(t)
		old, earth := admin.load(network.Mars, 0), admin.load(network.Earth1, 0)
		if before > 0 {
			admin.rotate(t, Rotated{Generation: before, Oldest: before}, old)
		}
		earth.Keys.Merge(old.Keys.View().Known)
		earth.Keys.Introduce("mars", admin.signerAt(network.Mars).Card(30, 30))
		must(0, earth.SaveKnown(earth.Keys.View().Known))
		restarted, opens := must(Load(earth.Dir)).Keys.View(), old.Keys.View().Link("earth-1").Opening[0]
		if !slices.Contains(restarted.SealingToOldSites("mars"), opens) {
			t.Errorf("an old site at generation %d can check nothing", before)
		}
		if slices.Contains(restarted.Link("mars").Opening, old.Keys.View().Link("earth-1").Sealing[0]) || restarted.Sum != earth.Keys.View().Sum {
			t.Errorf("the former card of generation %d has come back into use", before)
		}
	}
}

func TestOnlyAMoveThatWasCutOffIsRepeatedWithoutAnotherLeap(t *testing.T) {
	admin := create(t)
	move := func() keyring.Generation {
		next := must(admin.BeyondAnyLost(network.Mars, 0))
		admin.rotate(t, next)
		must(0, admin.FollowCard(admin.signerAt(network.Mars).Card(next.Generation, 0)))
		return next.Generation
	}
	first, repeated := move(), move()
	must(0, admin.NoteMoved(network.Mars))
	if later := move(); repeated != first+1 || later <= repeated+unheardRotations {
		t.Errorf("the generations are %d, %d and %d", first, repeated, later)
	}
}

// stealUnheard has Mars's own admin folder end a stolen disk's generation, and then loses Mars's first folder.
func (a *Admin) stealUnheard(t *testing.T, stolen keyring.Generation) (thief *Replica) {
	own, mars, third := a.export(t), a.load(network.Mars, 0), a.load(network.Mars, 2)
	own.rotate(t, Rotated{Generation: stolen}, mars, third)
	thief = steal(t, third)
	own.rotate(t, Rotated{Generation: stolen + 1, Oldest: stolen + 1}, mars)
	must(0, os.RemoveAll(mars.Dir))
	return thief
}

// rebuiltMarsAccepts reports whether a folder for Mars that the admin folder writes from nothing takes a disk for a peer.
func (a *Admin) rebuiltMarsAccepts(disk *Replica) bool {
	must(0, a.WriteReplica(ReplicaDir(a.Root(), a.Network, network.Mars, 0), network.Mars, 0))
	_, err := handshake(a.load(network.Mars, 0).TLS.PeerClient(2), disk.TLS.Server())
	return err == nil
}

func TestLimitAFolderThatHeardNothingOfATheftKeepsTheEndedKeys(t *testing.T) {
	t.Parallel()
	admin := create(t)
	thief := admin.stealUnheard(t, 1)
	knowntest.Limit(t, admin.rebuiltMarsAccepts(thief), "a replacement refuses the stolen disk")
	admin.rotate(t, must(admin.BeyondAnyLost(network.Mars, 0))) // as a move that keeps tokens does
	knowntest.Limit(t, !admin.rebuiltMarsAccepts(thief), "a move takes the stolen disk for a peer")
	knowntest.Limit(t, admin.load(network.Mars, 0).Keys.View().Oldest == 0 && plainlyTrusts(admin.ClientCAPath(network.Mars), thief), "a move has ended the tokens, or the root")
}

func TestKnownIssueAMoveFallsShortOfManyUnheardRotations(t *testing.T) {
	t.Parallel()
	acceptedAfter := func(rotations keyring.Generation) bool {
		admin := create(t)
		thief, next := admin.stealUnheard(t, rotations), must(admin.BeyondAnyLost(network.Mars, 0))
		next.Oldest = next.Generation
		admin.rotate(t, next)
		return admin.rebuiltMarsAccepts(thief)
	}
	if acceptedAfter(unheardRotations) {
		t.Error("a move accepts a disk within its leap")
	}
	knowntest.ExpectFailure(t, !acceptedAfter(unheardRotations+1), "a move takes a disk of generation %d for a peer", unheardRotations+1)
}
