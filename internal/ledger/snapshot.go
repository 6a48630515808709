package ledger

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/history"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/request"
	"meridian.example/meridian/internal/ledger/roster"
	"meridian.example/meridian/internal/ledger/tokens"
)

// What things cost to replay, in units of one entry taken in or made final.
const (
	commandWork       = 200
	bytesPerWork      = 16
	summedPerWork     = 4
	tokenBytesPerWork = 4
)

// memoWork is what the memos and the details of some batches cost to replay, beyond their rows. A short memo counts for nothing.
func memoWork(batches []request.LoggedBatch) (work int) {
	for i := range batches {
		for j := range batches[i].Rows {
			if work += len(batches[i].Rows[j].Memo) / bytesPerWork; batches[i].Rows[j].Details != nil {
				work += detailsWork
			}
		}
	}
	return work
}

const defaultSnapshotWork = 6_000_000

// SnapshotWorkWithin is the default of Options.SnapshotWork, or less if the log between two snapshots could then pass some bytes.
func SnapshotWorkWithin(logBytes int64) int {
	return int(min(defaultSnapshotWork, logBytes/bytesPerWork))
}

// Snapshot is the state after the command at Index: a small part, and files
// in the ledger's folder.
type Snapshot struct {
	Index uint64
	State []byte
	// Rest, if set, writes the end of the state, which may be too long for memory. A snapshot that has been read has all of it in State.
	Rest  func(io.Writer) error
	Files []disk.File
	// Verify reads back the parts of Files that no earlier snapshot has verified.
	Verify func() error
}

// savedState is a snapshot's state, but for the accounts.
type savedState struct {
	Names []string
	// Joined is how many of those are not founders.
	Joined int `json:",omitempty"`
	Home   entry.Outpost
	State  smallState
	Tip    history.Tip
	// Digest is from just before the state at the step was hashed. Opening the snapshot
	// hashes that state, so a damaged one gives a digest that other replicas reject.
	Digest uint64 `json:",omitempty"`
	// Contacts is the encoded contact plan.
	Contacts []byte `json:",omitempty"`
	// Debts says when each token that is past some of its share will have it whole again.
	Debts map[TokenID]entry.Time `json:",omitempty"`
	// TokenFiles is the manifest of the tokens' files, from Format5 on, and tokens has the records that are in none.
	TokenFiles []byte `json:",omitempty"`
	tokens     []byte
	// Step is the Step command whose work was about to begin. Streams and Keys are manifests.
	Step, Streams, Keys []byte `json:"-"`
	// parts has a section for each part that isn't empty, from Format5 on.
	parts []byte
	// accounts is the manifest of their folder, from Format5 on.
	accounts []byte
	// totals are those of the advices that are being written, from Format3 on.
	totals []byte
}

// HurrySnapshot has the next step cut a snapshot. Any goroutine may call it.
func (l *Ledger) HurrySnapshot() { l.hurried.Store(true) }

// snapshotIfDue cuts a snapshot at a Step, between installing the last step's
// work and beginning the next, when nothing else is changing the state. The
// state is only frozen here; encoding and fsync run in the background.
func (l *Ledger) snapshotIfDue(index uint64, step *Step) {
	if l.format.Get() < formats.Floor { // an old log is being replayed, and the next new command raises the format
		return
	}
	if l.work < l.config.Options.SnapshotWork && !l.hurried.Load() || !l.saving.CompareAndSwap(false, true) {
		return
	}
	l.work = 0
	l.hurried.Store(false)
	saved := savedState{Names: l.Names, Joined: l.Outposts - l.Founders, Home: l.Home, State: l.smallState(), Tip: l.streams.Tip, Digest: l.digest}
	unscreened := *step // its pieces can take megabytes, so they are encoded in the background
	unscreened.Pieces, unscreened.Watermarks, unscreened.Parcels = slices.Clone(step.Pieces), slices.Clone(step.Watermarks), slices.Clone(step.Parcels)
	saved.Contacts, saved.Debts = l.contacts.Encoded(), l.debts.Save()
	format, table, archive := l.format.Get(), l.tokens.Checkpoint(), l.streams.Archive
	drafts := l.adviser.Author.Copy()
	l.mu.Lock()
	rows := l.accountFiles.Checkpoint()
	streams, keys := l.streams.Store.Checkpoint(), l.keys.Checkpoint()
	streams.Settle(l.settled())
	encodeParts, thawParts := l.parts.Freeze()
	dated := l.releaser.Checkpoint()
	keyLog, trail := *l.batches.KeyLog, l.overseer.Trail
	syncDetails := l.details.Log.Checkpoint(l.detailsNeededAt())
	l.mu.Unlock()

	began := l.clock.now()
	release := func() error {
		defer l.clock.since(began, stageSnapshots)
		defer l.saving.Store(false)
		keys.Release()
		return errors.Join(table.Release(), streams.Release(), archive.Release(), l.accountFiles.Release(), dated.Release())
	}
	l.upkeep.background(l.config.Loops.Snapshots, func() (err error) {
		snapshot := Snapshot{Index: index}
		var files [9][]disk.File
		var accounts wire.Stream
		if accounts, files[7], err = rows.Save(); err != nil { // first, since until then each row that changes is copied
			return err
		}
		saved.Step = unscreened.Append(nil)
		if saved.Streams, files[0], err = streams.Save(); err != nil {
			return err
		}
		if saved.Keys, files[1], err = keys.Save(); err != nil {
			return err
		}
		if files[2], err = archive.Sync(saved.Tip); err != nil {
			return err
		}
		if files[3], err = dated.Sync(); err != nil {
			return err
		}
		if saved.tokens, saved.TokenFiles, files[4], err = table.Save(); err != nil {
			return err
		}
		if files[5], err = keyLog.Sync(); err != nil {
			return err
		}
		if files[6], err = syncDetails(); err != nil {
			return err
		}
		if files[8], err = trail.Sync(); err != nil {
			return err
		}
		for i, dir := range []string{streamsDir, keysDir, historyDir, datedDir, tokensDir, banksDir, detailsDir, accountsDir, trailDir} {
			for _, f := range files[i] {
				f.Name = path.Join(dir, f.Name)
				snapshot.Files = append(snapshot.Files, f)
			}
		}
		snapshot.Verify = func() error { return l.verify(snapshot.Files) }
		if snapshot.State, err = saved.encode(format); err != nil {
			return err
		}
		parts, partsErr := encodeParts()
		totals, totalsErr := wire.Measure(drafts.Write)
		if err := cmp.Or(partsErr, totalsErr); err != nil {
			return err
		}
		snapshot.Rest = wire.Concat(parts.WithLength(), wire.StreamOf(saved.tokens).WithLength(), totals.WithLength(), accounts.WithLength()).Write
		l.config.OnSnapshot(snapshot, func(err error) {
			thawParts()
			drafts.Close()
			rows.Close()
			if err != nil {
				l.log.Warn("a snapshot was not saved", "index", index, "err", err)
				l.saving.Store(false)
				return
			}
			l.upkeep.background(l.config.Loops.Snapshots, release)
		})
		return nil
	})
}

func (l *Ledger) verify(files []disk.File) error {
	for _, f := range files {
		if err := l.fs.Verify(l.fs.PathJoin(l.config.Dir, f.Name), f.Size); err != nil {
			return err
		}
	}
	return nil
}

// encode gives the start of a snapshot's state, up to its parts.
func (s *savedState) encode(format Format) ([]byte, error) {
	if s.Contacts != nil && xxh3.Hash(s.Contacts) != s.State.ContactsVersion.Sum {
		return nil, disk.Corruptf("the contact plan has changed in memory")
	}
	small, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	buf := append(make([]byte, 0, len(small)+len(s.Step)+len(s.Streams)+len(s.Keys)+64), byte(format))
	for _, part := range [][]byte{small, s.Step, s.Streams, s.Keys} {
		buf = wire.Bytes(buf, part)
	}
	return buf, nil
}

// readSaved reads a snapshot's state up to its tokens.
func readSaved(r *wire.Reader) (Format, *savedState, error) {
	format, err := formats.Read("the ledger's snapshot", r.Byte())
	if err != nil {
		return 0, nil, err
	}
	saved := &savedState{}
	if err := json.Unmarshal(r.Bytes(), saved); err != nil {
		return 0, nil, disk.Corruptf("the ledger's snapshot: %v", err)
	}
	saved.Step, saved.Streams, saved.Keys = r.Bytes(), r.Bytes(), r.Bytes()
	if format >= Format5 {
		saved.parts = r.Bytes()
	}
	return format, saved, nil
}

// checkHome comes before the rest of a snapshot is read, which takes the number of outposts. Names is the roster's, in any format.
func (s *savedState) checkHome(c *Config) error {
	members, err := roster.Of(s.Names[:len(s.Names)-s.Joined])
	if err == nil {
		err = members.Check(c.Names)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrForeign, err)
	}
	if s.Home != c.Home {
		return fmt.Errorf("%w: it is of outpost %d of %v", ErrForeign, s.Home+1, s.Names)
	}
	return nil
}

// load makes a ledger with a snapshot's state. Its files are yet to be opened, and its advices' totals to be read.
func load(c Config, data []byte) (*Ledger, *savedState, error) {
	r := wire.Reader{Rest: data}
	format, saved, err := readSaved(&r)
	if err == nil {
		err = saved.checkHome(&c)
	}
	if err != nil {
		return nil, nil, err
	}
	table := saved.State.Tokens
	if format >= Format2 {
		table = tokens.Read(&r)
	} else if table == nil {
		r.Fail()
	}
	l := newLedger(c, saved.Names, table)
	if format >= Format3 {
		saved.totals = r.Bytes()
	}
	saved.accounts = l.readAccounts(&r, format)
	if saved.Contacts != nil && l.adoptContacts(saved.Contacts) != nil {
		r.Fail()
	}
	if err := r.Err(); err != nil {
		return nil, nil, disk.Corruptf("the ledger's snapshot: %v", err)
	}
	if err := l.parts.Load(saved.parts); err != nil {
		return nil, nil, err
	}
	l.setSmallState(saved.State)
	l.debts.Load(saved.Debts)
	l.format.Set(format)
	table.SetLives(saved.State.TokenLife, saved.State.AdminLife)
	table.SetFloor(saved.State.TokenFloor)
	return l, saved, nil
}

// resume begins the work of the step at which the snapshot was cut.
func (l *Ledger) resume(index uint64, saved *savedState) error {
	next, err := intake.ReadStep(slices.Clone(saved.Step), l.format.Get(), l.Outposts)
	if err != nil {
		return err
	}
	if l.format.Get() >= Format2 {
		l.applying.Store(index)
	}
	l.digest = saved.Digest
	l.begin(index, next)
	return l.updateDigest(formats.StepCommand)
}
