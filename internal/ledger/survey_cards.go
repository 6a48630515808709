package ledger

import (
	"meridian.example/meridian/internal/base/keyring"
	"meridian.example/meridian/internal/base/wire"
	"meridian.example/meridian/internal/ledger/cards"
	"meridian.example/meridian/internal/ledger/formats"
	"meridian.example/meridian/internal/ledger/part"
)

// LastCards finds what stored data knows of rotations of keys. Like the readers of survey.go, it opens no ledger.
type LastCards struct{ parts *part.Set }

// Snapshot comes before any command.
func (l *LastCards) Snapshot(snapshot *Snapshot) error {
	if l.parts = part.NewSet(parts); snapshot == nil {
		return nil
	}
	_, saved, err := readSaved(&wire.Reader{Rest: snapshot.State})
	if err != nil {
		return err
	}
	return l.parts.Load(saved.parts)
}

// Command takes in the next command. What a card says is true whether or not its command was committed.
func (l *LastCards) Command(_ uint64, data []byte) error {
	c, err := readHeader(data)
	if err != nil || c.kind != formats.ControlCommand {
		return err
	}
	control, err := readControl(c.body)
	if err != nil || control.Part == nil || control.Part.Name != cards.Part.Name() {
		return err
	}
	apply, err := l.parts.Decode(control.Part)
	if err != nil {
		return err
	}
	return apply(part.Env{})
}

// Known is as of the last command.
func (l *LastCards) Known() keyring.Known { return cards.Part.In(l.parts).Known }
