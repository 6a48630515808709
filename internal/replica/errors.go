package replica

import (
	"errors"

	"meridian.example/meridian/internal/ledger"
	"meridian.example/meridian/internal/replica/raftgroup"
)

// These errors say why a request was not settled (R8). All but ErrUnknown mean that this attempt
// had no effect, which says nothing about earlier ones.
var (
	ErrNotLeader   = raftgroup.ErrNotLeader
	ErrNoMajority  = raftgroup.ErrNoMajority
	ErrOverloaded  = raftgroup.ErrOverloaded
	ErrUnknown     = raftgroup.ErrUnknown
	ErrDiskFull    = errors.New("too few replicas of this outpost have room on their disks")
	ErrHalted      = ledger.ErrHalted
	ErrRestored    = errors.New("the outpost has another incarnation than the batch names, so this attempt had no effect")
	ErrTooLate     = errors.New("the outpost's clock has passed the batch's not_after")
	ErrUnavailable = errors.New("this replica can't read its data just now")
)
