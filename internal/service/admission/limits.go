package admission

import (
	"time"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/token"
	"meridian.example/meridian/internal/service/gate"
)

// kind is something that a token has in progress, and has a cap for.
type kind uint8

const (
	kindWrites kind = iota
	kindReads
	kindPages    // read from the ledger and not yet sent
	kindUrgent   // the calls of Urgent, which the token's reads can't shut out
	kindRefusals // held back before they are sent
	kinds
)

// limits is what one token may take of a replica.
type limits struct {
	// inProgress caps the token's slots, in bytes. Up to light of one kind, its short calls may use the lanes that are kept for them.
	inProgress      [kinds]int64
	light           int64
	scans           int
	inLine          int64
	idleConnections int
	// waiting caps its places in the lobby, and awake those of its reads that have been woken and are running.
	waiting, awake int
	// A batch goes into the log in parts of so many rows, or bytes of memos and names.
	partRows, partText int
	// public says that all of the token's work is paced. For staff, only waste and long scans are.
	public bool
}

func (l *limits) owner(id token.ID) gate.Owner {
	return gate.Owner{ID: uint64(id), Idle: l.idleConnections}
}

const (
	// maxScans reads that may go to disk at length fit in their lane, which leaves cores for payments.
	maxScans = 8
	// scanBytes is the longest page as the ledger gives it, before it has a slot.
	scanBytes = 7 << 20
)

var (
	// A holder is a member of the public. It gets about 500 payments and 128 reads in progress.
	holderLimits = &limits{
		inProgress: [kinds]int64{kindWrites: 12 << 20, kindReads: 3 << 20, kindPages: 8 << 20, kindUrgent: 32 * gate.Small},
		light:      4 * gate.Small, scans: 1, inLine: 2, idleConnections: 128, waiting: 128, awake: 2, partRows: api.BatchPart, partText: 32 << 10, public: true,
	}
	// Callers who have shown no good token have one share between them.
	anonymousLimits = &limits{public: true}
)

// staffLimits are for the other roles, which act for the whole outpost and may use all of its speed. Their caps only leave room for other tokens.
func (r *room) staffLimits() *limits {
	return &limits{
		inProgress: [kinds]int64{
			kindWrites: r.general.Most() * 3 / 4, kindReads: r.general.Most() / 2, kindPages: r.pages.Most() / 4, kindUrgent: 512 * gate.Small,
		},
		light: 16 * gate.Small, scans: maxScans - 2, inLine: 32, idleConnections: 2048, waiting: r.lobby.places * 2 / 3, awake: 16, partRows: api.MaxBatch, partText: 512 << 10,
	}
}

// What a token's work costs, in seconds of its allowance. The allowance is worth about a twentieth of a
// core, as measured in journal/shares.md. Recorded answers have a limit of their own, so their cost is
// waived, and a payroll within its burst is not held up.
const (
	callCost         = 1e-3
	recordedCallCost = 200e-6
	bodyByteCost     = 500e-9
	batchRowCost     = 200e-6
	pageRowCost      = 50e-6
	// scanCostFactor turns the processor time that a scan took into its cost.
	scanCostFactor = 10

	// Turning a call away is metered apart, so that it doesn't put off the time to retry.
	rejectionCost     = 10e-3
	discardedByteCost = 30e-9
	// maxDiscardCharged keeps one absurd Content-Length from slowing rejections for years.
	maxDiscardCharged = 256 << 20

	// pacedSubmissions is how many parts of batches a holder may have in the log at once.
	pacedSubmissions = 8
	// allowanceBurst is the work that a rested token may do at once.
	allowanceBurst = 2.0
	// maxHold is the longest that a call waits for its turn, or for its rejection.
	maxHold = time.Second
	// maxRefusals is the memory of the rejections that are held for one token. It leaves connections for the others.
	maxRefusals = 1024 * gate.Small
)
