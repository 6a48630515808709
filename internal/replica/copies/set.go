package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/raftgroup/cold"
	"meridian.example/meridian/internal/replica/vault"
)

// Set is the copies that a restore can see. It only reads them.
type Set struct {
	FS   vfs.FS
	Home entry.Outpost
	// Scratch is a folder for what is read from vaults, on the disk that is to be restored. The caller removes it.
	Scratch string
	// Count gives the Copy.Held of a Folder.
	Count func(dir string) ([]entry.Number, error)
	// Discarded reports whether the operator has given up the part of a vault that has that name.
	Discarded func(name string) bool
	// LeavesVault says that the restored outpost will have another vault than the one that is read.
	LeavesVault bool

	// LeavesCold lets the chosen copy go without the cold files that the restored replicas can read from their vault.
	LeavesCold bool

	// Archive is the archive that the restored outpost will use, or nil if it has none that can be opened.
	Archive *vault.Archive

	// Disks are more sources of files, such as a running replica's.
	Disks []cold.Source

	// Unread says that a copy which can't be read has kept others from being added.
	Unread bool

	All     []*Copy
	sources map[*Copy]*source
	gaps    []gap
	// passed has the vaults' lineages that a later one was begun in knowledge of.
	passed []uint64
	laid   int
	// ends is how far the vault went that the restored outpost will use, so that it can tell if that gains more. It is nil unless that vault was read.
	ends shipping.Ends
	// kept is that vault, and own the one that the network file names, which a move may leave.
	kept, own *vault.Vault
	// vaults has every vault and backup that has been added.
	vaults []*vault.Vault
	// heads has the most that each of their lineages has shown.
	heads map[held]vault.Head
}

// held is a lineage in one vault or backup.
type held struct {
	vault   *vault.Vault
	lineage uint64
}

// source is where a copy is.
type source struct {
	// dir has its snapshot and its log. If it comes from a vault, dir has its files only once whole is set, and lacks cold ones if hot is too.
	dir        string
	vault      *vault.Vault
	whole, hot bool
	// spared says that it was laid out when all copies had been added. lacking names the cold files of which no copy has some part.
	spared  bool
	lacking []string
	// lineage is nil for a backup that an earlier release wrote.
	lineage *uint64
}

// VaultName names the outpost's own vault.
const VaultName = "vault"

// GapSuffix ends the name by which an operator gives up what lies beyond a gap.
const GapSuffix = "-gap"

// gap is a lineage of which a vault shows more to have been committed than it can give.
type gap struct {
	held
	name   string
	shown  uint64
	damage error
	// lasting says that no other copy can bridge it.
	lasting bool
}

func (g *gap) describe() error {
	err := fmt.Errorf("%s shows that log entry %d was committed, and can't give all up to there", g.vault, g.shown)
	if g.damage != nil {
		err = fmt.Errorf("%w: %w", err, g.damage)
	}
	return err
}

// Gaps describes what the set's vaults show to have been committed and can't give, once for each lineage.
func (s *Set) Gaps() (all []error) {
	for _, g := range s.gaps {
		if g.shown > 0 {
			all = append(all, g.describe())
		}
	}
	return all
}

// Unreadable is the error of a copy that can't be read. A restore goes on only if the operator discards it.
type Unreadable struct {
	Name string
	Err  error
	// Instead is the copy that the restore would then start from, if that is known.
	Instead *Copy
}

func (u *Unreadable) Error() string { return u.Err.Error() }
func (u *Unreadable) Unwrap() error { return u.Err }

func (s *Set) add(c *Copy, from *source) {
	if s.sources == nil {
		s.sources = map[*Copy]*source{}
	}
	s.All, s.sources[c] = append(s.All, c), from
}

// AddGenesis lets the restore begin with nothing.
func (s *Set) AddGenesis(name string) { s.add(Genesis(name), &source{}) }

// AddFolder adds a stopped replica's data, or that of a backup from before format 5.
func (s *Set) AddFolder(name, dir string) (*Copy, error) {
	c, err := Read(s.FS, dir, name, s.Home)
	if err != nil {
		return nil, err
	}
	from := &source{dir: dir}
	if lineage, err := raftgroup.LineageOf(s.FS, dir); err == nil {
		from.lineage = &lineage
	}
	s.add(c, from)
	return c, nil
}

// PartName names one of several lineages in a vault or a backup.
func PartName(whole string, lineage uint64) string {
	return whole + ":" + strconv.FormatUint(lineage, 16)
}

// AddVault adds every lineage of a vault or a backup. If there are several, each has a name of its own.
func (s *Set) AddVault(ctx context.Context, name string, v *vault.Vault) error {
	s.vaults = append(s.vaults, v)
	lineages, err := s.survey(v)
	if err != nil {
		return err
	}
	if name == VaultName {
		s.own = v
	}
	if name == VaultName && !s.LeavesVault {
		s.kept, s.ends = v, shipping.Ends{}
		for _, l := range lineages {
			s.ends[l.ID] = s.heads[held{v, l.ID}].Shown
		}
	}
	for i, l := range lineages {
		part := name
		if len(lineages) > 1 {
			part = PartName(name, l.ID)
		}
		if s.Discarded != nil && s.Discarded(part) {
			continue
		}
		c, err := s.lay(ctx, part, &source{vault: v, lineage: &l.ID})
		if err != nil { // one bad sector in an old lineage must not cost the whole vault
			s.Unread = i < len(lineages)-1
			return &Unreadable{Name: part, Err: err}
		}
		if c != nil {
			s.passed = append(s.passed, l.Earlier...)
		}
	}
	return nil
}

// survey lists a vault's lineages, and notes how far each goes. One listing may be out of date, so it takes two that agree.
func (s *Set) survey(v *vault.Vault) ([]vault.Lineage, error) {
	first, err := v.Lineages()
	if err != nil {
		return nil, err
	}
	lineages, err := v.Lineages()
	if err != nil {
		return nil, err
	} else if len(first) > 0 && !reflect.DeepEqual(first, lineages) {
		return nil, unsteady(v)
	}
	if s.heads == nil {
		s.heads = map[held]vault.Head{}
	}
	for _, l := range lineages {
		if s.heads[held{v, l.ID}], err = v.Head(l.ID); err != nil {
			return nil, err
		}
	}
	return lineages, nil
}

func unsteady(v *vault.Vault) error {
	return fmt.Errorf("%w: the listings of %s contradict each other", vault.ErrMayPass, v)
}

// Vaults lists the vaults that have been added, without the backups.
func (s *Set) Vaults() []*vault.Vault {
	return slices.DeleteFunc(slices.Clone(s.vaults), func(v *vault.Vault) bool { return v.Kind != vault.KindVault })
}

// CheckAnswered fails if the outpost's vault is empty, unless another vault has its data. An empty vault has not answered, since the outpost may have shipped elsewhere.
func (s *Set) CheckAnswered() error {
	for h := range s.heads {
		if h.vault.Kind == vault.KindVault {
			return nil
		}
	}
	if s.own == nil {
		return nil
	}
	return &Unreadable{Name: VaultName, Err: fmt.Errorf("the vault at %s is empty. If the outpost had another before, name that one's folder or bucket as a copy", s.own)}
}

// lay reads a lineage from a vault, and adds it in place of what was read of it before. It gives nil if damage leaves nothing to add.
func (s *Set) lay(ctx context.Context, name string, from *source) (*Copy, error) {
	at := held{from.vault, *from.lineage}
	reader := vault.Reader{Vault: from.vault, Spares: s.spares()}
	laid, err := s.read(ctx, reader, from)
	// An older snapshot may make a damaged file again. Failing that, it is better to lack part of an old file than any command.
	if from.whole && (errors.Is(err, disk.ErrCorrupt) || laid.FellBack && laid.Commit < laid.Shown) {
		reader.MayLack = true
		if err = s.FS.RemoveAll(from.dir); err == nil {
			laid, err = s.read(ctx, reader, from)
		}
	}
	if err != nil && !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, vault.ErrNoSnapshot) {
		return nil, err
	}
	s.All = slices.DeleteFunc(s.All, func(c *Copy) bool { return s.sources[c].vault == at.vault && *s.sources[c].lineage == at.lineage })
	s.gaps = slices.DeleteFunc(s.gaps, func(g gap) bool { return g.held == at })
	from.lacking = laid.Lacking
	// A vault that is read never shrinks, so the copy would end before the one that was chosen only because a listing is out of date.
	if before := s.heads[at]; laid.Shown < before.Shown || before.Restorable && errors.Is(err, vault.ErrNoSnapshot) {
		return nil, unsteady(from.vault)
	}
	s.heads[at] = vault.Head{Restorable: !errors.Is(err, vault.ErrNoSnapshot), Shown: laid.Shown}
	// A backup's description says how far it goes. Anything beyond that is from a run that was cut off.
	if (err != nil || laid.Shown > laid.Commit) && from.vault.Kind == vault.KindVault {
		s.gaps = append(s.gaps, gap{at, name + GapSuffix, laid.Shown, cmp.Or(err, cmp.Or(laid.Damage...)), from.spared || err != nil})
	}
	if err != nil {
		return nil, nil //nolint:nilerr // The gap stands for it.
	}
	c, err := Read(s.FS, from.dir, name, s.Home)
	if err == nil {
		s.add(c, from)
	}
	return c, err
}

// read lays a lineage out in a new folder.
func (s *Set) read(ctx context.Context, reader vault.Reader, from *source) (vault.Laid, error) {
	s.laid++
	switch from.dir = s.FS.PathJoin(s.Scratch, strconv.Itoa(s.laid)); {
	case from.hot:
		return reader.LayHot(ctx, *from.lineage, s.FS, from.dir)
	case from.whole && s.LeavesCold:
		return reader.LayWithout(ctx, *from.lineage, s.FS, from.dir, s.stored())
	case from.whole:
		return reader.Lay(ctx, *from.lineage, s.FS, from.dir)
	}
	return reader.LayLog(ctx, *from.lineage, s.FS, from.dir)
}

// bridgeGaps reads each log that has a gap again, since a copy that was added after it may have the missing entries.
func (s *Set) bridgeGaps(ctx context.Context) error {
	for _, g := range slices.Clone(s.gaps) {
		name := strings.TrimSuffix(g.name, GapSuffix)
		if g.lasting || len(s.All) < 2 || !slices.ContainsFunc(s.All, func(c *Copy) bool { return c.Name == name }) {
			continue
		}
		if _, err := s.lay(ctx, name, &source{vault: g.vault, lineage: &g.lineage, spared: true}); err != nil {
			return &Unreadable{Name: name, Err: err}
		}
	}
	return nil
}

// ErrNoCopy is the error of a choice among nothing.
var ErrNoCopy = errors.New("there is no copy to restore")

// LeavesNone reports whether there is known to be no copy but the genesis once a name is discarded.
func (s *Set) LeavesNone(name string) bool {
	return !s.Unread && !slices.ContainsFunc(s.All, func(c *Copy) bool { return c.Name != name && c.Last().Index > 0 })
}

// Choose is the function Choose, once it has all that it asks for. The chosen copy is then whole in its Folder.
func (s *Set) Choose(ctx context.Context) (Choice, error) {
	if err := s.bridgeGaps(ctx); err != nil {
		return Choice{}, err
	}
	for {
		if len(s.All) == 0 {
			return Choice{}, cmp.Or(s.checkGaps(Choice{}), ErrNoCopy)
		}
		choice, err := Choose(s.All)
		needed := []*Copy{choice.Copy}
		if conflict := new(Conflict); errors.As(err, &conflict) && len(conflict.Uncounted) > 0 {
			needed = conflict.Uncounted
		} else if err = cmp.Or(err, s.checkGaps(choice)); err != nil {
			return Choice{}, err
		}
		c := needed[0]
		switch from := s.sources[c]; {
		case from.vault != nil && (!from.whole || from.hot && choice.Copy == nil):
			// Its files may turn out to be damaged, so the choice is made again with what there really is.
			_, err = s.lay(ctx, c.Name, &source{vault: from.vault, lineage: from.lineage, spared: true, whole: true, hot: choice.Copy != nil && s.mayLeaveCold()})
			slices.SortStableFunc(s.All, func(a, b *Copy) int { return s.wholeFirst(a) - s.wholeFirst(b) })
		case choice.Copy != nil:
			choice.Lacking = from.lacking
			return choice, nil
		default:
			c.Held, err = s.Count(from.dir)
		}
		if err != nil {
			return Choice{}, &Unreadable{Name: c.Name, Err: err}
		}
	}
}

// mayLeaveCold reports whether every copy is in the vault that the outpost keeps. Damage to a cold file
// would then show only later, but no other copy could have been chosen in its place.
func (s *Set) mayLeaveCold() bool {
	for _, from := range s.sources {
		if from.dir != "" && from.vault != s.kept {
			return false
		}
	}
	return s.LeavesCold && s.kept != nil
}

// wholeFirst orders copies so that, of two that are equal, the one that has been read already is chosen, unless it lacks part of a file.
func (s *Set) wholeFirst(c *Copy) int {
	switch from := s.sources[c]; {
	case len(from.lacking) > 0:
		return 2
	case from.whole:
		return 0
	}
	return 1
}

// checkGaps fails if a vault shows commands to have been committed that the choice lacks, and that could have been kept.
func (s *Set) checkGaps(choice Choice) error {
	for _, g := range s.gaps {
		covered := g.shown == 0 || slices.Contains(s.passed, g.lineage) || s.Discarded != nil && s.Discarded(g.name)
		// A restore names its lineage after its life. For any other lineage, only a copy that has both can tell.
		life := entry.Incarnation(g.lineage)
		for _, c := range s.All {
			if lineage := s.sources[c].lineage; lineage != nil && *lineage == g.lineage {
				life, covered = c.Own.Life, covered || slices.Contains(choice.Earlier, c.Name)
			}
		}
		if c := choice.Copy; c != nil && c.Own.Life == life {
			covered = covered || c.Last().Index >= g.shown
		} else if from := choice.Standing; from != nil && from.Life == life {
			covered = covered || from.Index >= g.shown
		}
		if !covered {
			return &Unreadable{g.name, g.describe(), choice.Copy}
		}
	}
	return nil
}

// Sharing names the copies that have the same life as c, and so the same restores.
func (s *Set) Sharing(c *Copy) []string {
	return (&life{copies: slices.DeleteFunc(slices.Clone(s.All), func(other *Copy) bool { return other.Own.Life != c.Own.Life })}).names()
}

// Folder is where a chosen copy can be read. It is empty for the genesis.
func (s *Set) Folder(c *Copy) string { return s.sources[c].dir }

// Restore makes dir the data of the first replica of a new Raft group, whose log is the chosen one followed by the command.
// The set can't be used afterwards.
func (s *Set) Restore(choice Choice, dir string, slot network.Slot, listed network.SlotSet, restore ledger.Restore) error {
	restore.From, restore.Vault = choice.Standing, s.ends
	// The outpost's clock is not this machine's to set, so the command has no reading.
	command, err := (&ledger.Control{Restore: &restore}).Command(ledger.NewestFormat, 0)
	if err != nil {
		return err
	}
	from := s.sources[choice.Copy]
	spares := s.spares()
	err = raftgroup.Restore(s.FS, dir, raftgroup.Restoration{
		From: from.dir, Take: from.vault != nil, Slot: slot, Replicas: listed.End(), Vacant: ^listed, Lineage: uint64(restore.Life),
		Mark: ledger.TailMark(), Doubt: choice.Committed + 1, Entry: command, Sources: spares.Sources, Stored: s.stored(), MayLack: s.listed(),
	})
	if unanswered := spares.Unanswered(); err != nil && unanswered != nil {
		return unanswered
	}
	return err
}
