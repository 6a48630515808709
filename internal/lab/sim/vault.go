package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/replica/vault"
)

const vaultDir = "/vault"

// VaultFault is what is wrong with a machine's way to its outpost's vault.
type VaultFault int

// The faults of a vault. A slow one is a slow loop.
const (
	VaultWell VaultFault = iota
	VaultFull
	VaultUnreachable
	VaultUnmounted
	VaultSwapped
	// VaultLagging leaves the newest objects out of listings.
	VaultLagging
	// VaultForgetful stores an object, and says that it failed.
	VaultForgetful
	// VaultThrottled turns a third of its calls away.
	VaultThrottled
	// VaultBlind gives a third of its listings as empty.
	VaultBlind
)

// Vault is an outpost's vault. It is a folder on a disk of its own.
type Vault struct {
	// Store is the vault as an operator finds it, whatever the machines' faults.
	vault.Store
	disk *vfs.MemFS
	// Sent counts the bytes that replicas have put, by kind of object, such as "log" and "files".
	Sent map[string]int64
	// putAt has when each object was stored.
	putAt map[string]time.Duration
	// promised has, by lineage, the last index that a replica has said the vault to have. harmed says that a test has damaged it.
	promised map[uint64]uint64
	harmed   bool
	// lostLog says that the damage has deleted a log object that was the newest.
	lostLog bool
	// replaces has it ignore the condition of a write.
	replaces bool
	// onPut, if set, is called when a replica has stored an object.
	onPut func(name string)
}

// AddVaults gives each outpost a vault, which replicas use from their next start.
func (w *World) AddVaults() {
	w.Options.Vault = vault.Options{LogBytes: 32 << 10, ExtentBytes: 8 << 10, Round: time.Second}
	for home := range entry.Outpost(len(w.Outposts)) {
		w.Vaults = append(w.Vaults, nil)
		w.NewVault(home)
	}
}

// NewVault replaces an outpost's vault with an empty one.
func (w *World) NewVault(home entry.Outpost) { w.Vaults[home] = w.newStore(home, vault.KindVault) }

func (w *World) newStore(home entry.Outpost, kind vault.Kind) *Vault {
	v := &Vault{disk: vfs.NewMem(), Sent: map[string]int64{}, putAt: map[string]time.Duration{}, promised: map[uint64]uint64{}}
	v.Store = vault.Folder(v.disk, vaultDir)
	w.storesMade++
	_, err := vault.CreateAs(v.Store, vault.OwnerOf(w.Net, home), kind, fmt.Sprintf("%026d", w.storesMade))
	w.Must(err)
	return v
}

// OpenVault opens an outpost's vault, as a restore would.
func (w *World) OpenVault(home entry.Outpost) *vault.Vault {
	v, err := vault.Open(w.Vaults[home], vault.OwnerOf(w.Net, home))
	w.Must(err)
	return v
}

// SpoilVault gives every machine of an outpost a fault of its vault, or VaultWell.
func (w *World) SpoilVault(home entry.Outpost, fault VaultFault) {
	for _, m := range w.Outposts[home] {
		m.VaultFault = fault
	}
}

// mount is one process's way to its outpost's vault or archive.
type mount struct {
	m       *Machine
	process *loop.Process
	// all is the world's stores of that kind.
	all    *[]*Vault
	fault  *VaultFault
	stores map[*Vault]vault.Store
}

func (m *Machine) mount(process *loop.Process, all *[]*Vault, fault *VaultFault) vault.Store {
	if *all == nil {
		return nil
	}
	return &mount{m, process, all, fault, map[*Vault]vault.Store{}}
}

func (t *mount) String() string { return vaultDir }

func (t *mount) reach() (*Vault, vault.Store) {
	m, vaults := t.m, *t.all
	v := vaults[m.Home]
	if m.ownVault != nil && t.all == &m.w.Vaults {
		v = m.ownVault
	}
	switch *t.fault {
	case VaultUnreachable:
		return v, vault.Broken(vaultDir, os.ErrDeadlineExceeded)
	case VaultThrottled:
		if m.w.rand.IntN(3) == 0 {
			return v, vault.Broken(vaultDir, vault.ErrMayPass)
		}
	case VaultUnmounted:
		return v, vault.Folder(vfs.NewMem(), vaultDir)
	case VaultSwapped:
		v = vaults[(int(m.Home)+1)%len(vaults)]
	}
	if t.stores[v] == nil {
		t.stores[v] = vault.Folder(errorfs.Wrap(v.disk, errorfs.InjectorFunc(t.inject)), vaultDir)
	}
	return v, t.stores[v]
}

func (t *mount) inject(op errorfs.Op) error {
	switch m := t.m; {
	case m.process != t.process:
		return errorfs.ErrInjected // the rest of the task in which it died
	case *t.fault == VaultFull && op.Kind == errorfs.OpFileWrite:
		return syscall.ENOSPC
	case m.onVault != nil:
		return m.onVault(op)
	}
	return nil
}

func (t *mount) Put(name string, data []byte) error { return t.write(vault.Store.Put, name, data) }

func (t *mount) Create(name string, data []byte) error {
	if (*t.all)[t.m.Home].replaces {
		return t.Put(name, data)
	}
	return t.write(vault.Store.Create, name, data)
}

func (t *mount) write(put func(vault.Store, string, []byte) error, name string, data []byte) error {
	w := t.m.w
	v, store := t.reach()
	if err := put(store, name, data); err != nil {
		return err
	}
	if v.onPut != nil {
		v.onPut(name)
	}
	v.putAt[name] = w.Sim.Now()
	_, within, _ := strings.Cut(name, "/")
	shelf, _, _ := strings.Cut(within, "/")
	v.Sent[shelf] += int64(len(data))
	if *t.fault == VaultForgetful {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (t *mount) Get(name string) ([]byte, error) {
	_, store := t.reach()
	return store.Get(name)
}

func (t *mount) Probe(name string) error {
	_, store := t.reach()
	return store.Probe(name)
}

func (t *mount) List(prefix, after string, progress func()) ([]string, error) {
	v, store := t.reach()
	names, err := store.List(prefix, after, progress)
	if *t.fault == VaultBlind && t.m.w.rand.IntN(3) == 0 {
		return nil, err
	} else if *t.fault == VaultLagging {
		names = slices.DeleteFunc(names, func(name string) bool { return v.putAt[name] > t.m.w.Sim.Now()-700*ms })
	}
	return names, err
}

func (t *mount) Delete(name string) error {
	v, store := t.reach()
	t.m.w.Require(v == (*t.all)[t.m.Home] || v == t.m.ownVault || !v.has(name), "%v deletes %s from another outpost's vault", t.m, name)
	return store.Delete(name)
}

func (v *Vault) has(name string) bool {
	_, err := v.disk.Stat(path.Join(vaultDir, name))
	return err == nil
}

// Objects lists the vault's objects of one kind, such as "log", in order.
func (v *Vault) Objects(kind string) (names []string) {
	owners, _ := v.disk.List(vaultDir)
	slices.Sort(owners)
	for _, owner := range owners {
		if strings.HasSuffix(owner, ".simulated") {
			found, _ := v.List(owner+"/"+kind+"/", "", func() {})
			for _, name := range found {
				if len(path.Base(name)) > 2 {
					names = append(names, name)
				} else { // a shard's folder
					within, _ := v.List(name+"/", "", func() {})
					names = append(names, within...)
				}
			}
		}
	}
	return names
}

// Damage flips a bit in an object, or deletes it.
func (v *Vault) Damage(name string, random *rand.Rand) {
	v.harmed = true
	if data, err := v.Get(name); err == nil && random.IntN(3) > 0 {
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		_ = v.Put(name, data)
	} else {
		_ = v.Delete(name)
		isNewer := func(other string) bool { return path.Base(other) > path.Base(name) }
		v.lostLog = v.lostLog || strings.Contains(name, "/log/") && !slices.ContainsFunc(v.Objects("log"), isNewer)
	}
}

// mayLookEmptied reports whether damage has deleted the end of the log, and no snapshot shows that the log ever went on.
func (v *Vault) mayLookEmptied() bool {
	return v.lostLog && !slices.ContainsFunc(v.Objects("snapshots"), func(name string) bool {
		var lineage, upload, index uint64
		_, err := fmt.Sscanf(path.Base(name), "%x-%x-%x", &lineage, &upload, &index)
		return err != nil || index > 0
	})
}
