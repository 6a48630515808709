package arriving

import (
	"io"

	"meridian.example/meridian/internal/ledger/money"
	"meridian.example/meridian/internal/ledger/part"
)

// SumsPart puts the arrived credits of the outpost's own accounts in snapshots and digests, before format 7.
var SumsPart = part.Define[Sums, struct{}]("arrived")

// Sums stands for the arrived credits, which the accounts keep. Accounts is nil where a snapshot is only surveyed.
type Sums struct{ Accounts *money.Accounts }

// Apply implements part.State.
func (*Sums) Apply(part.Env, *struct{}) error { return errNoCommands }

// Restore implements part.State. Clearer.Forget has emptied the sums by then.
func (*Sums) Restore(part.Env) {}

// Hash implements part.Spilling.
func (s *Sums) Hash() uint64 {
	if s.Accounts == nil {
		return 0
	}
	return s.Accounts.ArrivedHash()
}

// Freeze implements part.Spilling.
func (s *Sums) Freeze() (write func(io.Writer) error, thaw func()) { return s.Accounts.FreezeArrived() }

// Load implements part.Spilling.
func (s *Sums) Load(data []byte) error {
	if s.Accounts == nil {
		return nil
	}
	return s.Accounts.LoadArrived(data)
}
