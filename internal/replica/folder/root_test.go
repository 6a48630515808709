package folder

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/network"
)

// plainlyTrusts reports whether a client that reads only the PEM of a file accepts a replica.
func plainlyTrusts(file string, r *Replica) bool {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(file)))
	_, err := handshake(&tls.Config{RootCAs: roots, ServerName: r.TLS.host}, r.TLS.Server())
	return err == nil
}

// narrow makes the authority what a release before format 5 wrote.
func (a *Admin) narrow() *Admin {
	root := must(a.authority())
	root.Leaf.MaxPathLen, root.Leaf.MaxPathLenZero = 0, true
	cert := encodeCertificate(must(x509.CreateCertificate(rand.Reader, root.Leaf, root.Leaf, root.Leaf.PublicKey, root.PrivateKey)))
	_, key, _ := bytes.Cut(must(os.ReadFile(filepath.Join(a.Dir, authorityFile))), []byte("-----END CERTIFICATE-----\n"))
	must(0, errors.Join(writeOwn(a.CAPath(), cert), writeOwn(filepath.Join(a.Dir, authorityFile), slices.Concat(cert, key)), a.WriteAll(), a.WriteClientCA(network.Mars)))
	return a
}

func TestAPlainTLSClientRefusesAnEndedCertificate(t *testing.T) {
	t.Parallel()
	for name, folder := range map[string]func(*Admin) *Admin{
		"the network's folder":           func(a *Admin) *Admin { return a },
		"the outpost's own folder":       func(a *Admin) *Admin { return a.export(t) },
		"a network from before format 5": (*Admin).narrow,
	} {
		whole := create(t)
		admin := folder(whole)
		sound, file := whole.load(network.Mars, 0), admin.ClientCAPath(network.Mars)
		for _, next := range []Rotated{{Generation: 1, Oldest: 1}, {Generation: 5, Oldest: 5}} {
			thief := steal(t, sound)
			if !plainlyTrusts(file, thief) {
				t.Fatalf("%s: the client refuses a replica before the theft", name)
			}
			admin.rotate(t, next, sound)
			if plainlyTrusts(file, thief) || !plainlyTrusts(file, sound) || !plainlyTrusts(whole.CAPath(), sound) {
				t.Errorf("%s: it trusts the thief: %t, the replica: %t, and the replica by the network's file: %t",
					name, plainlyTrusts(file, thief), plainlyTrusts(file, sound), plainlyTrusts(whole.CAPath(), sound))
			}
		}
	}
}

func TestOnlyEndingItsKeysReplacesAnOutpostsRoot(t *testing.T) {
	t.Parallel()
	admin := create(t)
	own, mars := admin.export(t), admin.load(network.Mars, 0)
	file := func(a *Admin) string { return string(must(os.ReadFile(a.ClientCAPath(network.Mars)))) }
	first := file(admin)
	own.rotate(t, Rotated{Generation: 1}, mars)
	must(0, admin.WriteKeys(mars.Dir, network.Mars, 0))
	if file(own) != first || !plainlyTrusts(own.ClientCAPath(network.Mars), mars) {
		t.Error("a plain rotation or a renewal has shut clients out")
	}
	own.rotate(t, Rotated{Generation: 2, Oldest: 2}, mars)
	if must(0, admin.FollowRotation(network.Mars, 2, 2)); file(admin) != file(own) {
		t.Error("the two admin folders have different roots")
	}
	if plainlyTrusts(admin.ClientCAPath(network.Mars), admin.load(network.Luna, 0)) || !plainlyTrusts(admin.ClientCAPath(network.Luna), admin.load(network.Luna, 0)) {
		t.Error("the root is not that of Mars alone")
	}
}

func TestAFolderWithNoEndorsementsShutsNoClientOut(t *testing.T) {
	t.Parallel()
	admin := create(t)
	own, mars := admin.export(t), admin.load(network.Mars, 0)
	must(0, os.Remove(filepath.Join(own.Dir, endorsementsFile)))
	must(0, own.RenewCertificate(mars.Dir, network.Mars, 0))
	if _, err := mars.TLS.Check(); err == nil || !plainlyTrusts(admin.ClientCAPath(network.Mars), mars) {
		t.Errorf("a renewal was taken up: %v", err)
	}
	if err := mars.Install(must(must(own.Rotation(network.Mars, Rotated{Generation: 1})).For(0))); !errors.Is(err, ErrKeysRefused) {
		t.Errorf("a plain rotation gives %v", err)
	}
	// A theft can't wait for another folder.
	own.rotate(t, Rotated{Generation: 2, Oldest: 2}, mars)
	own.rotate(t, Rotated{Generation: 3, Oldest: 2}, mars)
	if own.HasRoot(network.Mars) || !plainlyTrusts(own.ClientCAPath(network.Mars), mars) {
		t.Error("the folder's file for clients doesn't fit its certificates")
	}
}

func TestBothAdminFoldersOfAnOldNetworkGiveItsRootAtTheSameRotation(t *testing.T) {
	t.Parallel()
	admin := create(t).narrow()
	own, mars := admin.export(t), admin.load(network.Mars, 0)
	if !plainlyTrusts(own.ClientCAPath(network.Mars), mars) {
		t.Error("the new folder's file for clients refuses the outpost")
	}
	own.rotate(t, Rotated{Generation: 1}, mars)
	admin.rotate(t, Rotated{Generation: 2}, mars)
	thief := steal(t, mars)
	own.rotate(t, Rotated{Generation: 3, Oldest: 3}, mars)
	must(0, admin.FollowRotation(network.Mars, 3, 3))
	admin.rotate(t, Rotated{Generation: 4, Oldest: 3}, mars)
	for _, a := range []*Admin{admin, own} {
		if file := a.ClientCAPath(network.Mars); plainlyTrusts(file, thief) || !plainlyTrusts(file, mars) {
			t.Errorf("%s accepts the thief, or refuses the replica", file)
		}
	}
}

func TestATheftElsewhereInAnOldNetworkShutsNoClientOut(t *testing.T) {
	t.Parallel()
	admin := create(t).narrow()
	must(0, admin.noteRotation(network.Luna, Rotated{Generation: 1, Oldest: 1})) // as the sixth release's --now left it
	held := filepath.Join(t.TempDir(), CAFile)
	must(0, os.WriteFile(held, must(os.ReadFile(admin.CAPath())), 0o600))
	admin.rotate(t, Rotated{Generation: 1, Oldest: 1}, admin.load(network.Mars, 0))
	must(0, errors.Join(admin.FollowRotation(network.Luna, 1, 1), admin.WriteAll()))
	if !plainlyTrusts(held, admin.load(network.Luna, 0)) {
		t.Error("after a renewal, Luna's clients refuse it")
	}
}

func TestLimitAClientTrustsAStolenDiskUntilItHasTheNewRoot(t *testing.T) {
	t.Parallel()
	admin := create(t)
	mars, kept := admin.load(network.Mars, 0), filepath.Join(t.TempDir(), CAFile)
	must(0, os.WriteFile(kept, must(os.ReadFile(admin.ClientCAPath(network.Mars))), 0o600))
	thief := steal(t, mars)
	admin.rotate(t, Rotated{Generation: 1, Oldest: 1}, mars)
	knowntest.Limit(t, plainlyTrusts(kept, thief) && plainlyTrusts(admin.CAPath(), thief), "the earlier root or the network's file refuses the thief")
}

func TestLimitAFolderThatTheSixthReleaseExportedCannotReplaceTheRoot(t *testing.T) {
	t.Parallel()
	admin := create(t)
	own, mars := admin.export(t), admin.load(network.Mars, 0)
	must(0, os.Remove(filepath.Join(own.Dir, endorsementsFile)))
	thief := steal(t, mars)
	own.rotate(t, Rotated{Generation: 1, Oldest: 1}, mars)
	knowntest.Limit(t, plainlyTrusts(own.ClientCAPath(network.Mars), thief), "its file refuses the thief")

	must(0, admin.FollowRotation(network.Mars, 1, 1))
	own = admin.export(t)
	own.rotate(t, Rotated{Generation: 2, Oldest: 2}, mars)
	if file := own.ClientCAPath(network.Mars); plainlyTrusts(file, thief) || !plainlyTrusts(file, mars) {
		t.Error("a new folder's file accepts the thief, or refuses the replica")
	}
}
