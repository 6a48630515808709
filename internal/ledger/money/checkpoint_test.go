package money

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/longtest"
	"meridian.example/meridian/internal/base/loop"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
)

// plain is an account as the rules define it.
type plain struct {
	available, final entry.Amount
	sums
	name string
}

// bank changes accounts and a plain map of them alike.
type bank struct {
	*testing.T
	*Accounts
	format formats.Format
	fs     *vfs.MemFS
	folder *Folder
	random *rand.Rand
	ids    []entry.Account
	want   map[entry.Account]plain
}

func newBank(t *testing.T) *bank { return newBankIn(t, formats.V6) }

func newBankIn(t *testing.T, format formats.Format) *bank {
	b := &bank{T: t, format: format, fs: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 2)), want: map[entry.Account]plain{}}
	b.Accounts, b.folder = b.load(b.fs, nil)
	return b
}

func (b *bank) must(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func (b *bank) load(fs vfs.FS, manifest []byte) (*Accounts, *Folder) {
	as, rt := New(0), loop.NewReal()
	b.Cleanup(rt.Stop)
	as.Parallel = rt.Parallel
	as.Format.Set(b.format)
	folder, err := OpenFolder(as, fs, "/accounts", b.random.Uint64(), 2, manifest)
	b.must(err)
	return as, folder
}

func (b *bank) open(id entry.Account) {
	if _, open := b.want[id]; !open {
		name := fmt.Sprint("Holder ", id)
		if id%1000 == 7 {
			name = strings.Repeat("🪐", entry.MaxMemoRunes)
		}
		b.ids, b.want[id] = append(b.ids, id), plain{name: name}
		b.Open(&entry.Entry{Stamp: entry.Stamp(len(b.ids)), To: id, Memo: name})
	}
}

// step pends a flow for each account, and settles every other one. A few of the sums pass 64 bits.
func (b *bank) step(ids []entry.Account) {
	total := func() entry.Total {
		if b.random.IntN(50) == 0 {
			return entry.Total{Hi: b.random.Uint64N(2), Lo: b.random.Uint64()}
		}
		return entry.Total{Lo: b.random.Uint64N(1000)}
	}
	var pended, settled []history.Flow
	for _, id := range ids {
		f, p := history.Flow{Account: id, Out: total(), RemoteIn: total()}, b.want[id]
		f.In = f.RemoteIn.Plus(total())
		if pended = append(pended, f); b.random.IntN(2) == 0 {
			p.in, p.out = p.in.Plus(f.In), p.out.Plus(f.Out)
		} else if settled, p.final, p.credits = append(settled, f), p.final+f.Net(), p.credits.Plus(f.RemoteIn); id.Home() == 0 {
			p.available += entry.Amount(f.RemoteIn.Lo)
		}
		b.want[id] = p
	}
	b.PendAll(history.MovesOf(pended...))
	b.Settle(history.MovesOf(settled...))
	b.Hash()
}

func (b *bank) some(oneIn int) []entry.Account {
	return slices.DeleteFunc(slices.Clone(b.ids), func(entry.Account) bool { return b.random.IntN(oneIn) != 0 })
}

func (b *bank) check() {
	b.Helper()
	for id, want := range b.want {
		a := b.Known(id)
		if got := (plain{a.Available, a.Final, b.sumsOf(id), b.Name(a)}); got != want || b.Verify(id, a) != nil {
			b.Fatalf("account %d is %+v, want %+v: %v", id, got, want, b.Verify(id, a))
		}
	}
}

// saveWhole is Save with the manifest's bytes.
func saveWhole(c Checkpoint) ([]byte, []disk.File, error) {
	defer c.Close()
	stream, files, err := c.Save()
	if err != nil {
		return nil, nil, err
	}
	manifest, err := wire.Append(nil, stream.Write)
	return manifest, files, err
}

// save makes a checkpoint, calls meanwhile before it is written, and checks what a power cut would leave of it.
func (b *bank) save(meanwhile func()) (manifest []byte, files []disk.File) {
	hashes, checkpoint := [2]uint64{b.Hash(), b.CreditsHash()}, b.folder.Checkpoint()
	meanwhile()
	manifest, files, err := saveWhole(checkpoint)
	b.must(err)
	if read, _ := b.load(b.fs.CrashClone(vfs.CrashCloneCfg{}), manifest); hashes != [2]uint64{read.Hash(), read.CreditsHash()} {
		b.Fatal("the accounts that were loaded have other hashes")
	}
	return manifest, files
}

func TestCheckpointsKeepEveryAccount(t *testing.T) {
	longtest.Slow(t)
	const count = 150_000
	for name, number := range map[string]func(b *bank, i int) uint32{
		"dense":               func(_ *bank, i int) uint32 { return uint32(i) },
		"scattered":           func(b *bank, i int) uint32 { return uint32(20*i + b.random.IntN(20)) },
		"scattered, in chaos": func(b *bank, _ int) uint32 { return b.random.Uint32N(entry.MaxAccountNumber) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBank(t)
			open := func(n int) {
				for range n {
					b.open(entry.NewAccount(entry.Outpost(len(b.ids)/1000%2), 1+number(b, len(b.ids))))
				}
			}
			open(count)
			for round, oneIn := range []int{20, 20, 20, 20, 1, 20, 20, 2, 20} {
				b.save(func() {
					open(500)
					b.step(b.some(oneIn))
				})
				if round%2 == 0 { // or else the snapshot was abandoned
					b.must(b.folder.Release())
				}
				if round%4 == 3 {
					manifest, _ := b.save(func() {})
					b.fs = b.fs.CrashClone(vfs.CrashCloneCfg{})
					b.Accounts, b.folder = b.load(b.fs, manifest)
				}
			}
			b.check()
		})
	}
}

func TestCheckpointsCostByWhatChanged(t *testing.T) {
	b := newBank(t)
	for i := range uint32(400_000) {
		b.open(entry.NewAccount(0, 1+i))
	}
	_, files := b.save(func() {})
	whole := files[len(files)-1].Size
	for range 15 {
		b.step(b.some(1000))
		_, files = b.save(func() {})
		b.must(b.folder.Release())
		var all int64
		for _, f := range files[1:] { // the first has the names
			all += f.Size
		}
		kept, err := b.fs.List("/accounts")
		if last := files[len(files)-1].Size; last > whole/4 || all > 3*whole || len(kept) != len(files) || err != nil {
			t.Fatalf("all rows take %d bytes, a checkpoint %d, and its %d files %d; %d are kept: %v", whole, last, len(files), all, len(kept), err)
		}
	}
}
