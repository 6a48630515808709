package formats

import (
	"fmt"

	"meridian.example/meridian/internal/base/disk"
	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/wire"
)

// The kinds of command.
const (
	BatchesCommand = iota + 1
	StepCommand
	ControlCommand
	TailCommand
	DeliveryCommand
)

// InDoubt is added to the kind of a command whose reading may be behind the true time, from V5 on.
const InDoubt = 0x80

// Told is added to the kind of a command of batches that begins with the leader's verdicts on cold data, from V7 on.
const Told = 0x40

// Header begins a command: its format, its kind and the leader's clock reading.
// It writes no format below Floor, so the first new command raises older data to that.
func Header(format Format, kind byte, reading entry.Time, size int) []byte {
	return wire.Int(append(make([]byte, 0, size+16), byte(max(format, Floor)), kind), reading.Reading())
}

// Unknown is the error of a command that only a later release can apply. The
// replica must stop, since those that can apply it will.
func Unknown(format string, args ...any) error {
	return fmt.Errorf("%w: upgrade needed: it has %s; run the release that wrote it, or a later one", disk.ErrVersion, fmt.Sprintf(format, args...))
}
