package restoring

import (
	"log/slog"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/advising"
	"meridian.example/meridian/internal/ledger/arriving"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/keying"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
	"meridian.example/meridian/internal/ledger/oversight"
	"meridian.example/meridian/internal/ledger/paying"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/revoking"
	"meridian.example/meridian/internal/ledger/shipping"
	"meridian.example/meridian/internal/ledger/streams"
	"meridian.example/meridian/internal/ledger/tokens"
)

// Restore is the first command of an outpost that was restored, from a backup or from the genesis.
type Restore struct {
	// Life is random, and not 0. It names the incarnation that the outpost will open.
	Life entry.Incarnation `json:",omitempty"`
	// Rank should exceed that of every earlier restore. If a peer knows better, the leader raises it.
	Rank uint64 `json:",omitempty"`
	// KeepTokens leaves the tokens working that the backup has as issued. The operator vouches that Revoke is complete,
	// and from Format4 on the closing ends them if a peer knows better.
	KeepTokens bool `json:",omitempty"`
	// DropUnissued forgets the tokens that admin folders and earlier restores signed, since every restore ends those. Earlier releases went on listing them.
	DropUnissued bool `json:",omitempty"`
	// Revoke lists tokens that were revoked after the backup was made.
	Revoke []tokens.ID `json:",omitempty"`
	// Operator, from Format4 on, is the record of the token that is written with the restore.
	Operator *tokens.Token `json:",omitempty"`
	// From is the standing of the copy that the restore begins with.
	From *recovery.Standing `json:",omitempty"`
	// Vault, from Format6 on, is how far the outpost's vault went when the restore read it. It is nil if the restore did without.
	Vault shipping.Ends `json:",omitzero"`
	// Moved, from Format6 on, says that the outpost has a new site, to which its planned conjunctions and contacts don't apply.
	Moved bool `json:",omitempty"`
	// Ruling settles the entries of a tail that a restore by format 3 may or may not have had.
	Ruling recovery.Ruling `json:",omitempty"`
	// V1ID is set in place of Life by format 1.
	V1ID uint64 `json:"Era,omitempty"`
}

// Restorer applies restores and the moves of a closing (R14). Nothing else
// takes entries back, so it reaches into most of the ledger. It runs between
// steps, and takes the lock only around the changes that readers could see.
type Restorer struct {
	streams.Membership
	Mu     *sync.RWMutex
	Log    *slog.Logger
	Format *formats.Current
	State  *recovery.State
	// OnGivenUp, if set, is told of other outposts' entries before a closing drops them.
	OnGivenUp func(GivenUp)

	Order    *order.State
	Accounts *money.Accounts
	Tokens   *tokens.Table
	Keeper   *revoking.Keeper
	Keys     *keying.Index
	Own      *paying.OwnStream
	Streams  *streams.Held
	Adviser  *advising.Adviser
	Clearer  *arriving.Clearer
	Staged   *closing.Staged
	Trail    *oversight.State
	Work     *int
}

// Restore begins a recovery.
func (rc *Restorer) Restore(r *Restore) error {
	rc.Mu.Lock()
	rc.Clearer.Forget() // before the final history can move back
	rc.Mu.Unlock()
	if err := rc.setTailAside(); err != nil {
		return err
	}
	rc.Mu.Lock()
	defer rc.Mu.Unlock()
	s := rc.State
	// From Format4 on, what lies behind a gap stays, since it may be the last copy.
	for stream := entry.Outpost(0); int(stream) < rc.Outposts && rc.Format.Get() < formats.V4; stream++ {
		if err := rc.Streams.Store.DiscardParked(stream, 0, rc.Accounts.Unpend); err != nil {
			return err
		}
	}
	rc.Streams.View = rc.Streams.Store.View()
	if !rc.State.Recovering() { // a backup made during a recovery lacks the same keys as the one before
		s.KeysUpTo = rc.Streams.OwnCount()
	}
	if r.Moved || rc.Format.Get() < formats.V6 {
		rc.Order.ForgetUnpromised()
	} else {
		rc.Order.MarkRestored()
	}
	rc.Streams.LinkCursor = nil
	rc.Keeper.NoteFormer()
	rc.Keeper.Doubt(r.Life, r.KeepTokens)
	for _, id := range r.Revoke {
		rc.Keeper.Revoke(id, false)
	}
	if r.Life == 0 {
		s.BeginV1Restore(r.V1ID)
		return nil
	}
	rc.beginLife(r.Life, r.Rank)
	s.From, s.Ruling = r.From, r.Ruling
	rc.followRuling()
	if r.DropUnissued {
		rc.Tokens.Drop(rc.Tokens.Oldest(func(t *tokens.Token) bool { return !t.IssuedHere() }))
	}
	rc.Keeper.Restore(r.Life, r.KeepTokens, r.Operator)
	rc.Keeper.CountKept()
	return nil
}

// beginLife forgets every promise, watermark and advice of the life that the state comes from. It needs the lock.
func (rc *Restorer) beginLife(life entry.Incarnation, rank uint64) {
	s := rc.State
	s.LifeState = recovery.LifeState{Closing: closing.State{Life: life, Recovering: true}, Rank: recovery.RankAfter(s.CurrentRank(), life, rank)}
	for stream := range entry.Outpost(rc.Outposts) {
		s.Unchecked = append(s.Unchecked, rc.Streams.View.Count(stream))
	}
	rc.Accounts.ForgetAdvices()
	rc.Order.Heard, s.Halted, s.Fork = make([]order.Heard, rc.Outposts), false, ""
}

// putBack extends the own stream with entries that have their stamps, and that no client's key leads to. It needs the lock.
func (rc *Restorer) putBack(entries []entry.Entry) {
	rc.Streams.Doubts.Follow(rc.Home, rc.Streams.OwnCount()+1, entry.Packed{}.Append(rc.Home, entries))
	for i := range entries {
		rc.Clearer.State.Note(rc.Home, rc.Streams.OwnCount()+entry.Number(i+1), &entries[i])
	}
	first := rc.Streams.OwnCount() + 1
	rc.Streams.Store.Append(rc.Home, entries)
	rc.Streams.View = rc.Streams.Store.View()
	for i := range entries {
		rc.Accounts.Pend(&entries[i])
		rc.Own.Book(first+entry.Number(i), &entries[i])
	}
}
