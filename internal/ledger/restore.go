package ledger

import (
	"log/slog"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/order"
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
	// Revoke lists tokens that were revoked after the backup was made.
	Revoke []TokenID `json:",omitempty"`
	// Operator, from Format4 on, is the record of the token that is written with the restore.
	Operator *Token `json:",omitempty"`
	// From is the standing of the copy that the restore begins with.
	From *Standing `json:",omitempty"`
	// V1ID is set in place of Life by format 1.
	V1ID uint64 `json:"Era,omitempty"`
}

// recoverer applies restores and the moves of a closing (R14). It is the only part
// that takes entries back, so it reaches into most of the others. It runs between
// steps, and takes the lock only around the changes that readers could see.
type recoverer struct {
	membership
	mu     *sync.RWMutex
	log    *slog.Logger
	format *currentFormat
	state  *recoveryState

	order    *order.State
	accounts *money.Accounts
	tokens   *tokens.Table
	keeper   *tokenKeeper
	keys     *keyIndex
	own      *ownStream
	streams  *streams
	adviser  *adviser
	work     *int
}

func (rc *recoverer) restore(r *Restore) error {
	if err := rc.setTailAside(); err != nil {
		return err
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	s := rc.state
	// From Format4 on, what lies behind a gap stays, since it may be the last copy.
	for stream := entry.Outpost(0); int(stream) < rc.outposts && rc.format.get() < Format4; stream++ {
		if err := rc.streams.store.DiscardParked(stream, 0, rc.accounts.Unpend); err != nil {
			return err
		}
	}
	rc.streams.view = rc.streams.store.View()
	if !rc.state.recovering() { // a backup made during a recovery lacks the same keys as the one before
		s.KeysUpTo = rc.streams.ownCount()
	}
	// A plan may have been cancelled since, and its promise could not be taken back.
	rc.order.ForgetUnpromised()
	rc.streams.linkCursor = nil
	rc.keeper.doubtTokens(r.Life, r.KeepTokens)
	for _, id := range r.Revoke {
		rc.keeper.revoke(id)
	}
	if r.Life == 0 {
		s.beginV1Restore(r.V1ID)
		return nil
	}
	rc.beginLife(r.Life, r.Rank)
	s.From = r.From
	rc.keeper.restoreTokens(r.Life, r.KeepTokens, r.Operator)
	rc.keeper.countKept()
	return nil
}

// beginLife forgets every promise, watermark and advice of the life that the state comes from. It needs the lock.
func (rc *recoverer) beginLife(life entry.Incarnation, rank uint64) {
	s := rc.state
	s.lifeState = lifeState{Closing: closing.State{Life: life, Recovering: true}, Rank: rankAfter(s.rank(), life, rank)}
	for stream := range entry.Outpost(rc.outposts) {
		s.Unchecked = append(s.Unchecked, rc.streams.view.Count(stream))
	}
	rc.accounts.ForgetAdvices()
	rc.order.Heard, s.Halted, s.Fork = make([]order.Heard, rc.outposts), false, ""
}

// putBack extends the own stream with entries that have their stamps, and that no client's key leads to. It needs the lock.
func (rc *recoverer) putBack(entries []entry.Entry) {
	rc.streams.store.Append(rc.home, entries)
	rc.streams.view = rc.streams.store.View()
	for i := range entries {
		rc.accounts.Pend(&entries[i])
		rc.own.book(&entries[i])
	}
}
