package ledger

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
)

// ErrHalted is the error of a call at an outpost whose state can't be trusted yet, or any longer.
var ErrHalted = errors.New("this outpost is recovering from a backup, or has found a fork; see the alarms in `meridian status`")

// Restore is the first command of an outpost that was restored, from a backup or from the genesis.
type Restore struct {
	// Life is random, and not 0. It names the incarnation that the outpost will open.
	Life entry.Incarnation `json:",omitempty"`
	// Rank should exceed that of every earlier restore. If a peer knows better, the leader raises it.
	Rank uint64 `json:",omitempty"`
	// KeepTokens leaves the backup's tokens working. The operator vouches that Revoke is complete.
	KeepTokens bool `json:",omitempty"`
	// Revoke lists tokens that were revoked after the backup was made.
	Revoke []TokenID `json:",omitempty"`
	// V1ID is set in place of Life by format 1.
	V1ID uint64 `json:"Era,omitempty"`
}

// Restoration is what one restore cost this outpost.
type Restoration struct {
	// Ended is the outpost's clock when it learned of the cut.
	Ended entry.Time
	// Entries after Backup, up to Recovered, came back from peers without their keys.
	Backup, Recovered entry.Number
	// Entries after Recovered, up to Issued, are known to have been acknowledged
	// and are lost. So are any later ones, of which no peer had heard.
	Issued entry.Number
}

// recovery is the replicated state of restores and closings (R14).
type recovery struct {
	Closing closing.State `json:",omitzero"`
	// Rank orders this outpost's lives for its peers. It decides nothing but whose reports they read.
	Rank uint64 `json:",omitempty"`
	// Pinned is the frontier at which finality stopped, while Closing is frozen.
	Pinned entry.Stamp `json:",omitempty"`
	// Shown is how far the final history must reach before a reopened outpost serves again, or 0.
	Shown entry.Stamp `json:",omitempty"`
	// Unchecked is by stream: the entries from the backup that no witness has borne
	// out yet. Doubts counts the times that one has contradicted them.
	Unchecked []entry.Number `json:",omitempty"`
	Doubts    int            `json:",omitempty"`
	// Suspects has a bit for each outpost that a fork has been laid to.
	Suspects uint64 `json:",omitempty"`
	// TokenLife is the Life of the latest restore.
	TokenLife entry.Incarnation `json:",omitempty"`
	// SkippedTo is the highest account number that a lost opening is taken to have had.
	SkippedTo uint32 `json:",omitempty"`
}

// recovering reports whether the outpost's own stream is closed to it, and open to what its peers send back.
func (l *Ledger) recovering() bool {
	return l.state.Closing.Recovering || l.state.Format == Format1 && l.state.era(l.home).recovering()
}

// unfit reports whether an answer from this outpost could leave out what it has acknowledged or shown.
func (l *Ledger) unfit() bool { return l.recovering() || l.state.Shown != 0 || l.state.Halted }

// Serves reports whether reads and payments may be answered.
func (l *Ledger) Serves() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return !l.unfit()
}

// betweenSteps makes a change that needs the streams and the history to stand still, and publishes it at once.
func (l *Ledger) betweenSteps(index uint64, change func() error) error {
	if err := l.endStep(); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	l.publish(index)
	return nil
}

func (l *Ledger) restore(r *Restore) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.state
	for stream := range entry.Outpost(l.outposts) { // peers send again whatever is sound
		if err := l.store.DiscardParked(stream, l.accounts.unpend); err != nil {
			return err
		}
	}
	l.view = l.store.View()
	if !l.recovering() { // a backup made during a recovery lacks the same keys as the one before
		s.KeysUpTo = l.view.Count(l.home)
	}
	// A plan may have been cancelled since, and its promise could not be taken back.
	s.Plans = slices.DeleteFunc(slices.Clone(s.Plans), func(p Plan) bool { return !p.Promised })
	s.LinkCursor = nil
	for _, id := range r.Revoke {
		s.revoke(id)
	}
	if r.Life == 0 {
		s.beginEra(l.home, r.V1ID)
	} else {
		l.beginLife(r.Life, r.Rank)
		l.restoreTokens(r)
	}
	return nil
}

// beginLife forgets every promise and watermark of the life that the state comes from. It needs the lock.
func (l *Ledger) beginLife(life entry.Incarnation, rank uint64) {
	s := &l.state
	// Two restores at one instant must not have one rank.
	rank = max(rank, l.rank()+1) + uint64(life)%(1<<20)
	s.recovery = recovery{Closing: closing.State{Life: life, Recovering: true}, Rank: rank}
	for stream := range entry.Outpost(l.outposts) {
		s.Unchecked = append(s.Unchecked, l.view.Count(stream))
	}
	s.Marks, s.Halted, s.Fork = make([]marks, l.outposts), false, ""
}

func (l *Ledger) rank() uint64 { return max(l.state.Rank, l.state.era(l.home).ID) }
