package payrun

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/replica/folder"
	"meridian.example/meridian/internal/sheet"
)

const (
	payersVersion = 1
	payerSize     = len(chainID{}) + 4
)

// Payers remembers which payer each reference of a run was last sent from. No
// outpost can: keys stay at the payer's home, under the payer's account.
// Whether a row was paid is still always asked of the ledger.
type Payers struct {
	path   string
	shared os.FileInfo // the folder of all runs
	unlock func()
	of     map[chainID]entry.Account
	// log is the file's content. A chain's last record is the one that counts.
	log []byte
	// The map covers only log[:indexed]. A run that has sent its rows never needs the rest.
	saved, indexed int
}

// OpenPayers reads a run's record under dir, and keeps other processes from that run until Close.
func OpenPayers(dir, networkID, run string) (*Payers, error) {
	name := sha256.Sum256([]byte(networkID + "\x00" + sheet.Identity(run)))
	p := &Payers{path: filepath.Join(dir, fmt.Sprintf("%x", name[:16]), "payers")}
	err := os.MkdirAll(dir, 0o777)
	if err == nil {
		p.shared, err = os.Stat(dir)
	}
	if dir = filepath.Dir(p.path); err == nil {
		err = disk.MakeDir(vfs.Default, dir)
	}
	if err != nil {
		return nil, fmt.Errorf("the run's record can't be kept: %w; name another folder with --runs-dir", err)
	}
	p.unlock, err = folder.Lock(dir)
	if busy, ok := errors.AsType[*folder.BusyError](err); ok {
		return nil, fmt.Errorf("process %d is working on the run %q; try again when it has ended", busy.PID, run)
	}
	if errors.Is(err, os.ErrPermission) {
		return nil, fmt.Errorf("%w; whoever began the run can share it, by a dry run of it with this release", err)
	}
	if err != nil {
		return nil, err
	}
	p.share()
	if err := p.load(); err != nil {
		p.unlock()
		return nil, fmt.Errorf("%w; if no row's payer has changed since the run began, delete %s and run it again", err, p.path)
	}
	return p, nil
}

// share gives the run's folder and files the group and permissions of the folder of all runs, so that
// whoever may use that one may work on this run. What fails is a colleague's, who has shared it already.
func (p *Payers) share() {
	dir := filepath.Dir(p.path)
	set := func(path string, mode os.FileMode) {
		if stat, ok := p.shared.Sys().(*syscall.Stat_t); ok {
			_ = os.Lchown(path, -1, int(stat.Gid))
		}
		_ = os.Chmod(path, mode)
	}
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if file.Type().IsRegular() {
			set(filepath.Join(dir, file.Name()), p.shared.Mode()&0o666|0o600)
		}
	}
	set(dir, p.shared.Mode()&(os.ModePerm|os.ModeSetgid)|0o700)
}

func (p *Payers) load() (err error) {
	if p.log, err = disk.ReadFile(vfs.Default, p.path, payersVersion); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(p.log)%payerSize != 0 {
		return disk.Corruptf("%s ends inside a record", p.path)
	}
	p.of, p.saved = make(map[chainID]entry.Account, len(p.log)/payerSize), len(p.log)
	return nil
}

// Close lets another process have the run.
func (p *Payers) Close() { p.unlock() }

func (p *Payers) get(chain chainID) entry.Account {
	p.index()
	return p.of[chain]
}

// without gives a row, with only its chain and payer, for each recorded reference that rows lack.
func (p *Payers) without(rows []*Row) (gone []*Row) {
	if p.index(); len(p.of) == 0 {
		return nil
	}
	left := maps.Clone(p.of)
	for _, row := range rows {
		delete(left, row.chain)
	}
	for chain, payer := range left {
		gone = append(gone, &Row{chain: chain, Payment: sheet.Payment{From: payer}})
	}
	return gone
}

func (p *Payers) index() {
	for ; p.indexed < len(p.log); p.indexed += payerSize {
		b := p.log[p.indexed:]
		p.of[chainID(b)] = entry.Account(binary.LittleEndian.Uint32(b[len(chainID{}):]))
	}
}

// set records the payers of rows with different references.
func (p *Payers) set(rows []*Row) {
	records := make([]byte, 0, len(rows)*payerSize)
	for _, row := range rows {
		if p.get(row.chain) != row.From {
			records = binary.LittleEndian.AppendUint32(append(records, row.chain[:]...), uint32(row.From))
		}
	}
	p.log = append(p.log, records...)
}

// save must succeed before any row is sent from a payer that was just set.
func (p *Payers) save() error {
	if len(p.log) == p.saved {
		return nil
	}
	if err := disk.WriteFile(vfs.Default, p.path, payersVersion, p.log); err != nil {
		return fmt.Errorf("nothing was sent, as the run's record can't be saved: %w", err)
	}
	p.saved = len(p.log)
	p.share()
	return nil
}
