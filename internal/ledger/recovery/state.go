package recovery

import (
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/revoking"
	"meridian.example/meridian/internal/ledger/streams"
)

// State is the replicated state of forks, restores and closings (R5, R14).
// The other packages ask it whether the outpost may serve, and the Restorer moves it on.
type State struct {
	streams.Membership `json:"-"`
	format             *formats.Current

	// Fork stops finalization (R5), until the outposts at fault have been restored.
	Fork string
	// Halted means that the outpost must not extend its own stream.
	Halted bool
	// Closings is those that this outpost knows to be decided.
	Closings closing.Closings `json:"Lineage,omitempty"`
	LifeState
	// The keeper of tokens has two pieces of state here, because the order of these fields is part of the digest.
	revoking.Lives
	// V1Restores holds each stream's latest restore by format 1, or is nil if none is known.
	V1Restores []V1Restore `json:"Eras,omitempty"`
	// KeysUpTo is the length of the own stream in the backup last restored.
	KeysUpTo     entry.Number  `json:",omitempty"`
	Restorations []Restoration `json:",omitempty"`
	// NumberedTo is where automatic numbering stands, or 0 if no restore since Format4 has moved it.
	NumberedTo uint32 `json:",omitempty"`
	// LastNumber is as far as it may go, or 0 if there has been no restore since Format6.
	LastNumber uint32 `json:",omitempty"`
	// Reopened lists the own accounts that have been opened as entry.UnclaimedName.
	Reopened ReopenedAccounts `json:",omitzero"`
	TailState
	revoking.Tallies
	// Needed has an item for each closing since Format8 that this outpost has outlived.
	Needed []Needed `json:",omitempty"`
}

// Needed is the stamp of the last own entry that a closing needs. Commands compare stamps with it, since that entry may be cold (R28).
type Needed struct {
	Closing uint64
	Stamp   entry.Stamp
}

// NeededUpTo gives that stamp, if it is known.
func (s *State) NeededUpTo(c *closing.Closing) (_ entry.Stamp, known bool) {
	for _, n := range s.Needed {
		if n.Closing == c.ID {
			return n.Stamp, true
		}
	}
	return 0, false
}

// LifeState is the part of the recovery state that a restore starts afresh.
type LifeState struct {
	Closing closing.State `json:",omitzero"`
	// Rank orders this outpost's lives for its peers. It decides nothing but whose reports they read.
	Rank uint64 `json:",omitempty"`
	// From is that of the Restore.
	From *Standing `json:",omitempty"`
	// Excused has the bystanders that an operator has told this restore to go on without, from Format7 on.
	Excused entry.Outposts `json:",omitempty"`
	// Pinned is the frontier at which finality stopped, while Closing is frozen.
	Pinned entry.Stamp `json:",omitempty"`
	// HeldAtPromise is the length of each stream at a recovering outpost's last promise, from Format4 on.
	HeldAtPromise []entry.Number `json:",omitempty"`
	// Shown is how far the final history must reach before a reopened outpost serves again, or 0.
	Shown entry.Stamp `json:",omitempty"`
	// Summing means that a reopened outpost may have spent credits on arrival, and has yet to count them again (R21).
	Summing bool `json:",omitempty"`
	// CoveredBy is the stamp by which a closing has made up for the lost credits of an advice that was relied on.
	CoveredBy entry.Stamp `json:",omitempty"`
	// Unchecked is by stream: the entries from the backup that the peers have not
	// confirmed yet. Doubts counts the times that format 2 dropped some of them.
	Unchecked []entry.Number `json:",omitempty"`
	Doubts    int            `json:",omitempty"`
	// Suspects has a bit for each outpost that is blamed for a fork.
	Suspects uint64 `json:",omitempty"`
	// SkippedTo is the highest account number that a lost opening is taken to have had, before Format4.
	SkippedTo uint32 `json:",omitempty"`
}

// NewState is the state of an outpost that has had no part in any fork or restore.
func NewState(m streams.Membership, format *formats.Current) *State {
	return &State{Membership: m, format: format}
}

// Load takes the state from a snapshot.
func (s *State) Load(saved State) {
	saved.Membership, saved.format = s.Membership, s.format
	*s = saved
}

// Recovering reports whether the outpost is waiting for its peers to send its
// own stream back. It adds nothing to the stream meanwhile.
func (s *State) Recovering() bool {
	return s.Closing.Recovering || s.format.Get() == formats.V1 && s.V1Restore(s.Home).Recovering()
}

// Unfit reports whether an answer from this outpost could leave out what it has acknowledged or shown.
func (s *State) Unfit() bool {
	return s.Recovering() || s.CatchingUp() || s.Halted || s.Roster.Joining()
}

// CatchingUp reports whether the outpost has yet to show again all that it may have shown before its restore.
func (s *State) CatchingUp() bool { return s.Shown != 0 || s.Summing || s.Tail != nil }

// CurrentRank is the rank of the outpost's life, whichever format restored it.
func (s *State) CurrentRank() uint64 { return max(s.Rank, s.V1Restore(s.Home).ID) }

// Frontier is the order's frontier, except that a closing holds it still.
func (s *State) Frontier(o *order.State) (entry.Stamp, entry.Outpost) {
	lowest, by := order.Frontier(s.Roster.Bounds(o.Usable(s.Home)))
	if ceiling := s.Roster.Ceiling(s.Home, s.Genesis); ceiling < lowest {
		lowest, by = ceiling, s.Home
	}
	if s.Closing.Frozen() {
		return s.Pinned, by
	}
	return lowest, by
}

// MayCut reports whether the closing under way may drop a stream's entry, given the last final stamp.
func (s *State) MayCut(stream entry.Outpost, stamp, final entry.Stamp) bool {
	return s.Restoring(stream) && stamp > max(s.Pinned, final)
}

// Restoring reports whether the closing under way is to cut a stream, which need not be in the roster.
func (s *State) Restoring(stream entry.Outpost) bool {
	lives := s.Closing.Promised.Lives
	return s.Closing.HasPromised() && int(stream) < len(lives) && lives[stream] != 0
}

// UncheckedOf is how many of a stream's entries come from the backup, and are not confirmed by a peer.
func (s *State) UncheckedOf(stream entry.Outpost) entry.Number {
	if s.Unchecked == nil {
		return 0
	}
	return s.Unchecked[stream]
}

// SetUnchecked changes that count.
func (s *State) SetUnchecked(stream entry.Outpost, count entry.Number) {
	if s.UncheckedOf(stream) != count {
		s.Unchecked = slices.Clone(s.Unchecked)
		s.Unchecked[stream] = count
	}
}

// Restoration is what one restore cost this outpost.
type Restoration struct {
	// Ended is the outpost's clock when it learned of the cut.
	Ended entry.Time
	// Proposed dates it alike for every later life. It is 0 before Format4.
	Proposed entry.Time `json:",omitempty"`
	// Entries after Backup, up to Recovered, came back from peers without their keys.
	Backup, Recovered entry.Number
	// KeysUnknown means that only a life which has since been lost knew its Backup, which is then given as Recovered.
	KeysUnknown bool `json:",omitempty"`
	// Entries after Recovered, up to Issued, are known to have been acknowledged
	// and are lost. So are any later ones, of which no peer had heard.
	Issued entry.Number
	// Remade counts the entries after Recovered that were made again from a last disk's tail, under new ids.
	Remade entry.Number `json:",omitempty"`
}

// Standing places a copy of an outpost's data among that outpost's restores (R20).
type Standing struct {
	// Closings has the ids of the closings that have cut the outpost's stream, oldest first.
	Closings []uint64 `json:",omitempty"`
	// Tentative means that the last of those was accepted, and is not known to be decided.
	Tentative bool `json:",omitempty"`
	// Life names the restore that began the copy's log, or is 0 if the genesis did. Later lives have a higher Rank.
	Life entry.Incarnation `json:",omitempty"`
	Rank uint64            `json:",omitempty"`
	// Term and Index are those of the last entry of that life's log.
	Term  uint64 `json:",omitempty"`
	Index uint64 `json:",omitempty"`
	// Outline has the term, last index and checksum of each of that log's committed terms. It is nil before Format6.
	Outline [][3]uint64 `json:",omitempty"`
}

// RankAfter gives a life at least the rank that it asks for, and more than the last life's. Two restores at one instant must not have one rank.
func RankAfter(last uint64, life entry.Incarnation, asked uint64) uint64 {
	return max(asked, last+1) + uint64(life)%(1<<20)
}

// Widen follows a roster that has grown.
func (s *State) Widen(outposts int) {
	s.Closings, s.Closing = s.Closings.Widened(outposts), s.Closing.Widened(outposts)
	s.V1Restores, s.RevokedAt = entry.Fit(s.V1Restores, outposts), entry.Fit(s.RevokedAt, outposts)
	s.HeldAtPromise, s.Unchecked = entry.Fit(s.HeldAtPromise, outposts), entry.Fit(s.Unchecked, outposts)
}
