package ledger

import (
	"cmp"
	"encoding/json"
	"slices"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/closing"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/part"
	"meridian.example/meridian/internal/ledger/recovery"
	"meridian.example/meridian/internal/ledger/shipping"
)

// Descent is what stored data shows of its outpost's restores.
type Descent struct {
	// Own is the standing of the data's own log. The ledger knows no terms, so it leaves Term and Index to the caller.
	Own Standing
	// Waiting means that the data ends in a restore whose closing can't have been decided.
	// Its log then grows whether or not it gains payments, so From, which the restore began with, counts in place of Own.
	// From is nil if a release before format 5 made the restore.
	Waiting bool
	From    *Standing
	// Restoring means that the data shows a restore that may not have ended. Only applying the log tells.
	Restoring bool
	// EndsTokens means that the restore which is Waiting has ended every token.
	EndsTokens bool
	// Halted means that the outpost had found that its own stream can't be trusted.
	Halted bool
}

// Survey follows stored data through its restores and closings, without opening a ledger on it.
// It is given the snapshot, which is nil at genesis, and then the commands that follow it.
type Survey struct {
	Home entry.Outpost
	// Reading is the outpost's clock at the last command.
	Reading entry.Time
	// Shipping is the vault's part of the snapshot.
	Shipping shipping.State

	life              entry.Incarnation
	rank              uint64
	from              *Standing
	closing           closing.State
	closings          closing.Closings
	restoring, halted bool
	endsTokens        bool
}

// Snapshot takes in the state that the commands follow.
func (s *Survey) Snapshot(snapshot *Snapshot) error {
	if snapshot == nil {
		return nil
	}
	_, saved, err := readSaved(&wire.Reader{Rest: snapshot.State})
	if err != nil {
		return err
	}
	set := part.NewSet(parts)
	if err := set.Load(saved.parts); err != nil {
		return err
	}
	s.Shipping = *shipping.Part.In(set)
	state, format1 := &saved.State, saved.State.V1Restore(s.Home).ID
	s.Reading = max(s.Reading, state.Reading)
	s.life, s.rank, s.from = cmp.Or(state.TokenLife, entry.Incarnation(format1)), max(state.Rank, format1), state.From
	s.closing, s.closings = state.Closing, state.Closings
	s.endsTokens = state.Restored != nil && !state.Restored.Kept
	s.restoring, s.halted = state.Closing.Recovering || state.CatchingUp(), state.Halted || s.Shipping.Halt != ""
	return nil
}

// Surveyed is what a command is to a comparison of logs.
type Surveyed struct {
	// Requested means that a client or an operator asked for it. The outpost makes all others again by itself.
	Requested bool
	// Marks means that it marks the log for the vault, and Restores that it begins a life, which forgets such marks.
	Marks, Restores bool
}

// Command takes in a command.
func (s *Survey) Command(data []byte) (Surveyed, error) {
	c, err := readHeader(data)
	s.Reading = max(s.Reading, c.reading)
	if err != nil || c.kind != formats.ControlCommand {
		return Surveyed{Requested: c.kind == formats.BatchesCommand}, err
	}
	control, err := readControl(c.body)
	if err != nil {
		return Surveyed{}, err
	}
	var shipped shipping.Command
	switch r := control.Restore; {
	case r != nil:
		s.endsTokens = !r.KeepTokens || s.endsTokens && s.closing.Recovering
		s.life, s.rank, s.from = cmp.Or(r.Life, entry.Incarnation(r.V1ID)), recovery.RankAfter(s.rank, r.Life, max(r.Rank, r.V1ID)), r.From
		s.closing, s.restoring, s.halted = closing.State{Life: r.Life, Recovering: r.Life != 0}, true, false
	case control.Move != nil:
		s.move(control.Move)
	case control.Fork != nil:
		s.halted = s.halted || control.Fork.Own && control.Fork.LastClosing == s.closings.ID() && !s.closing.Recovering
	case control.Part != nil && control.Part.Name == shipping.Part.Name():
		err = json.Unmarshal(control.Part.Body, &shipped)
		s.halted = s.halted || shipped.Halt != ""
	}
	requested := control.By != 0 || control.IssueToken != nil || control.RevokeToken != 0
	return Surveyed{requested, shipped.Mark != nil && !s.halted, control.Restore != nil}, err
}

// move keeps the part of Restorer.Move that a Descent depends on.
func (s *Survey) move(m *closing.Move) {
	switch {
	case s.halted || !s.closing.Allows(m, s.closings):
		return
	case m.Learn != nil:
		s.closing.Learn(m.Learn, s.Home)
		s.closings = append(slices.Clip(s.closings), *m.Learn)
	case m.Forget != 0:
		s.closing, s.closings = closing.State{Life: m.Forget, Recovering: true}, s.closings[:m.Shared]
	case m.Promise != nil:
		s.closing.Promised = *m.Promise
	case m.Accept != nil:
		s.closing.Accepted = m.Accept
	case m.Superseded || m.Missed != 0:
		s.halted = true
	}
	s.rank = max(s.rank, m.Rank)
}

// Recovering reports whether the data so far ends in a restore that has not been agreed.
func (s *Survey) Recovering() bool { return s.closing.Recovering }

// Descent describes the data as of the last command.
func (s *Survey) Descent() Descent {
	d := Descent{Own: Standing{Life: s.life, Rank: s.rank}, Waiting: s.closing.Recovering, Restoring: s.restoring, Halted: s.halted}
	var last closing.Cut
	for _, c := range s.closings {
		if cut, ok := c.Cut(s.Home); ok {
			d.Own.Closings, last = append(d.Own.Closings, c.ID), cut
		}
	}
	// No closing is decided before the restored outpost has accepted it.
	if p := s.closing.Accepted; d.Waiting && p != nil {
		if cut, ok := p.Cut(s.Home); ok && (cut.Opens == s.closing.Life || cut.Vacant()) {
			d.Own.Closings, d.Own.Tentative, last = append(d.Own.Closings, p.ID), true, cut
			d.Waiting = cut.Vacant()
		}
	}
	if d.EndsTokens = d.Waiting && s.endsTokens; !d.Waiting || s.from == nil {
		return d
	}
	// A cut that only holds the stream for the next closing ends the old log all the same.
	if d.From = new(*s.from); last.Vacant() {
		d.From.Closings, d.From.Tentative = d.Own.Closings, d.Own.Tentative
	}
	return d
}
