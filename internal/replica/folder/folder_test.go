package folder

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
)

var testOpenings = []network.Opening{
	{Account: entry.NewAccount(network.Mars, 7), Name: "Теплица 温室", Balance: 1<<53 + 1},
	{Account: entry.NewAccount(network.Earth1, 1), Name: "Depot"},
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// production is the reference network with host names, which nothing here dials.
func production() *network.Network {
	n := network.Reference()
	n.Speed = 1
	for home, slot := range n.Slots() {
		host := fmt.Sprintf("%s-%d.example", n.Name(home), slot+1)
		n.Outposts[home].Replicas[slot] = network.Replica{API: host + ":1", Raft: host + ":2", Link: host + ":3"}
	}
	return n
}

func create(t *testing.T) *Admin {
	return must(Create(t.TempDir(), production(), network.Listed(testOpenings)))
}

func (a *Admin) load(home entry.Outpost, slot network.Slot) *Replica {
	return must(Load(ReplicaDir(a.Root(), a.Network, home, slot)))
}

func TestAReplicaHasItsOwnSecretsAndNoOthers(t *testing.T) {
	admin := must(LoadAdmin(create(t).Root()))
	moved := filepath.Join(t.TempDir(), "anywhere")
	if err := os.Rename(admin.load(network.Mars, 1).Dir, moved); err != nil {
		t.Fatal(err)
	}
	mars, earth := must(Load(moved)), admin.load(network.Earth1, 0)
	atMars, atEarth := mars.Keys.View().Link("earth-1"), earth.Keys.View().Link("mars")
	if mars.Name() != "mars/2" || len(atMars.Opening) != 1 || !slices.Equal(atMars.Opening, atEarth.Sealing) || slices.Equal(atMars.Opening, atMars.Sealing) {
		t.Errorf("%s has the link keys %x", mars.Name(), atMars)
	}
	if !slices.Equal(must(CollectOpenings(mars.Network, mars.Openings)), []network.Opening{testOpenings[1], testOpenings[0]}) || mars.Keys.View().TokenKey(0) != admin.derive("token mars") {
		t.Errorf("wrong openings or token key: %+v", mars)
	}
	lunaKey := earth.Keys.View().Link("luna").Sealing[0]
	_, authorityKey, _ := bytes.Cut(must(os.ReadFile(filepath.Join(admin.Dir, authorityFile))), []byte("PRIVATE KEY"))
	foreign := []string{
		hex.EncodeToString(admin.seed[:]), hex.EncodeToString(earth.secrets.TokenKey[:]), hex.EncodeToString(lunaKey[:]),
		must(admin.Token(network.Mars)), string(authorityKey), hex.EncodeToString(admin.signerAt(network.Mars).Key[:]),
	}
	for _, file := range must(os.ReadDir(moved)) {
		if info := must(file.Info()); !file.IsDir() && info.Mode().Perm() != 0o600 && file.Name() != openingsFile {
			t.Errorf("%s has the mode %v", file.Name(), info.Mode())
		}
		content, _ := os.ReadFile(filepath.Join(moved, file.Name()))
		if slices.ContainsFunc(foreign, func(secret string) bool { return bytes.Contains(content, []byte(secret)) }) {
			t.Errorf("%s holds a secret that is not this replica's", file.Name())
		}
	}
}

// handshake gives the server's view of a connection, and whatever either side refused.
func handshake(client, server *tls.Config) (tls.ConnectionState, error) {
	near, far := net.Pipe()
	refused := make(chan error, 1)
	go func() {
		defer near.Close()
		_, err := tls.Client(near, client).Read(make([]byte, 1))
		refused <- err
	}()
	conn := tls.Server(far, server)
	// The pipe has no buffer, so two sides that both write would wait for ever.
	_ = far.SetDeadline(time.Now().Add(2 * time.Second))
	_, err := conn.Write([]byte{1})
	far.Close()
	return conn.ConnectionState(), errors.Join(err, <-refused)
}

func TestMutualTLSIsScopedToTheOutpost(t *testing.T) {
	t.Parallel()
	admin := create(t)
	first, third := admin.load(network.Mars, 0).TLS, admin.load(network.Mars, 2).TLS
	state, err := handshake(third.PeerClient(0), first.PeerServer())
	if slot, _ := first.PeerSlot(state); err != nil || slot != 2 {
		t.Fatalf("another replica was taken for slot %d: %v", slot, err)
	}
	if _, err := handshake(&tls.Config{RootCAs: must(admin.CA()), ServerName: "mars-1.example"}, first.Server()); err != nil {
		t.Errorf("a client of the API: %v", err)
	}
	showing := func(stranger *TLS) *tls.Config {
		c := third.PeerClient(0)
		c.GetClientCertificate = stranger.PeerClient(0).GetClientCertificate
		return c
	}
	for name, client := range map[string]*tls.Config{
		"another outpost":  showing(admin.load(network.Luna, 2).TLS),
		"another network":  showing(create(t).load(network.Mars, 2).TLS),
		"no certificate":   {RootCAs: must(admin.CA()), ServerName: "mars-1.example"},
		"the wrong server": third.PeerClient(1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := handshake(client, first.PeerServer()); err == nil || !strings.Contains(err.Error(), "certificate") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func (a *Admin) certificateFor(t *testing.T, r *Replica, address string) []byte {
	dir := t.TempDir()
	if err := a.writeCertificate(dir, must(a.certificate(r.TLS.name, address, 0))); err != nil {
		t.Fatal(err)
	}
	return must(os.ReadFile(filepath.Join(dir, CertFile)))
}

func TestARenewedCertificateIsUsedAtOnce(t *testing.T) {
	admin := create(t)
	r := admin.load(network.Luna, 0)
	old := r.TLS.certificate()
	for what, text := range map[string][]byte{
		"half a file":       []byte("half a file"),
		"another replica's": must(os.ReadFile(admin.load(network.Luna, 1).TLS.path)),
		"another network's": must(os.ReadFile(create(t).load(network.Luna, 0).TLS.path)),
		"another host's":    admin.certificateFor(t, r, "elsewhere.example:1"),
	} {
		if err := os.WriteFile(r.TLS.path, text, 0o600); err != nil || r.TLS.certificate() != old {
			t.Fatalf("%s displaced the certificate: %v", what, err)
		}
		// Only with another host's can it still vote, and then it must say what is wrong.
		if restarted, err := Load(r.Dir); (err == nil) != (what == "another host's") {
			t.Errorf("a start with %s gave %v", what, err)
		} else if err == nil {
			if _, err := restarted.TLS.Check(); err == nil {
				t.Errorf("%s was not reported after a start", what)
			}
		}
		if _, err := r.TLS.Check(); err == nil {
			t.Errorf("%s was not reported", what)
		}
	}
	if err := admin.RenewCertificate(r.Dir, r.Home, r.Slot); err != nil || r.TLS.certificate().Leaf.Equal(old.Leaf) {
		t.Fatalf("the old certificate is still in use: %v", err)
	}
}

func TestLoadRefusesWhatWouldMisleadAReplica(t *testing.T) {
	admin := create(t)
	dir := admin.load(network.Mars, 0).Dir
	for _, c := range []struct{ file, old, changed, want string }{
		{NetworkFile, admin.Network.ID, "another", "wrong network file"},
		{NetworkFile, "luna", "moon", "disagrees with the roster: moon is not a member"},
		{NetworkFile, "speed = 1.0", "speed = 60", "without an [emulator]"},
		{secretsFile, "version = 1", "version = 2", disk.ErrVersion.Error()},
		{secretsFile, "replica = 1", "replica = 4", "no replica 4"},
		{secretsFile, "mars>ceres", "mars>venus", "no key for the link mars>ceres"},
		{openingsFile, "Depot", "Dep0t", disk.ErrCorrupt.Error()},
	} {
		path := filepath.Join(dir, c.file)
		good := must(os.ReadFile(path))
		_ = os.WriteFile(path, bytes.ReplaceAll(good, []byte(c.old), []byte(c.changed)), 0o600)
		if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
		_ = os.WriteFile(path, good, 0o600)
	}
	if _, err := Load(admin.Dir); err == nil || !strings.Contains(err.Error(), "not a replica's folder") {
		t.Errorf("the admin folder: got %v", err)
	}
}

func TestALinkCanBeAdded(t *testing.T) {
	admin := create(t)
	mars, luna := admin.load(network.Mars, 0), admin.load(network.Luna, 0)
	n := admin.Network.Clone()
	added := n.Links[0]
	added.From, added.To = network.Mars, network.Luna
	n.Links = append(n.Links, added)
	for _, r := range []*Replica{mars, luna} {
		err := WriteNetwork(r.Dir, n)
		if _, reread := r.RereadNetwork(); errors.Join(err, reread, r.Scrub()) != nil {
			t.Fatal(err, reread, r.Scrub())
		}
	}
	if sent, heard := must(Load(mars.Dir)).Keys.View().Link("luna").Sealing[0], must(Load(luna.Dir)).Keys.View().Link("mars").Opening[0]; sent != heard || sent == [32]byte{} {
		t.Errorf("its ends have the keys %x and %x", sent, heard)
	}

	// The third release wrote no key for it.
	change(t, filepath.Join(mars.Dir, secretsFile), func(text []byte) []byte { return bytes.Replace(text, []byte("'mars>luna'"), []byte("#"), 1) })
	if _, err := mars.RereadNetwork(); err == nil || !strings.Contains(err.Error(), "no key for the link mars>luna") {
		t.Errorf("a file that stops the next start gave %v", err)
	}
	err := admin.WriteSecrets(mars.Dir, mars.Home, mars.Slot)
	if _, reread := mars.RereadNetwork(); err != nil || reread != nil {
		t.Errorf("with the secrets written again: %v, %v", err, reread)
	}
}

func TestProductionHasNoFaults(t *testing.T) {
	r := create(t).load(network.Mars, 0)
	if err := WriteFaults(r.Dir, Faults{IsolateIn: true}); err != nil {
		t.Fatal(err)
	}
	now := time.Now()
	if f := must(r.Faults()); f != (Faults{}) || r.MissionTime(now) != entry.TimeOf(now) {
		t.Errorf("faults %+v at %v", f, r.MissionTime(now).UTC())
	}
}

func TestCreateRefusesBadAccountsAndOverwritesNothing(t *testing.T) {
	good := testOpenings[0]
	for want, bad := range map[string]network.Opening{
		"mars:7 is listed twice": good,
		"negative":               {Account: good.Account + 1, Balance: -1},
		"add up to more":         {Account: good.Account + 1, Balance: entry.MaxAmount},
		"not in this network":    {Account: entry.NewAccount(9, 1)},
		"needs another name":     {Account: good.Account + 1, Name: entry.UnclaimedName},
		"must be UTF-8":          {Account: good.Account + 1, Name: "\xff"},
	} {
		root := t.TempDir()
		_, err := Create(root, production(), network.Listed([]network.Opening{good, bad}))
		if left := must(os.ReadDir(root)); err == nil || !strings.Contains(err.Error(), want) || len(left) > 0 {
			t.Errorf("got %v, want %q; left %v", err, want, left)
		}
	}
	admin := create(t)
	if _, err := Create(admin.Root(), production(), network.Listed(nil)); err == nil || admin.load(0, 0).Network.ID != admin.Network.ID {
		t.Errorf("a second Create: %v", err)
	}
}

func TestLockNamesItsHolder(t *testing.T) {
	dir := t.TempDir()
	unlock := must(Lock(dir))
	_, err := Lock(dir)
	if busy, ok := errors.AsType[*BusyError](err); !ok || busy.PID != os.Getpid() || Holder(dir) != os.Getpid() {
		t.Errorf("a second Lock gave %v, and the holder is %d", err, Holder(dir))
	}
	if unlock(); Holder(dir) != 0 {
		t.Errorf("process %d still holds it", Holder(dir))
	}
}

func FuzzDecodeOpenings(f *testing.F) {
	f.Add([]byte{1, 2, 3, 'a', 'b', 'c', 4, 200})
	f.Fuzz(func(t *testing.T, data []byte) {
		count := 0
		_ = decodeOpenings(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), func(network.Opening, error) bool {
			if count++; count > len(data) {
				t.Fatalf("%d accounts from %d bytes", count, len(data))
			}
			return true
		})
	})
}
