package service

import (
	"time"

	"meridian.example/meridian/api"
)

// limits is what one token may take of a replica.
type limits struct {
	memory          [pools]int64
	scans           int
	inLine          int64
	idleConnections int
	// A batch goes into the log in parts of so many rows, or bytes of memos and names.
	partRows, partText int
	// public says that all of the token's work is paced. For staff, only waste and long scans are.
	public bool
}

// maxScans bounds the reads that may go to disk at length, which bounds their memory and leaves cores for payments.
const maxScans = 8

var (
	// A holder is a member of the public. It gets about 500 payments and 128 reads in progress.
	holderLimits = &limits{
		memory: [pools]int64{poolWrites: 12 << 20, poolReads: 3 << 20, poolPages: 8 << 20},
		scans:  1, inLine: 2, idleConnections: 128, partRows: api.BatchPart, partText: 32 << 10, public: true,
	}
	// The other roles (staff) act for the whole outpost, and may use all of its speed. Their limits only leave
	// room for other tokens, by keeping their writes just within the bounds of the replica's shared queue.
	staffLimits = &limits{
		memory: [pools]int64{poolWrites: 96 << 20, poolReads: 72 << 20, poolPages: 48 << 20},
		scans:  maxScans - 2, inLine: maxInLine / 2, idleConnections: 2048, partRows: api.MaxBatch, partText: 512 << 10,
	}
	// Callers who have shown no good token have one share between them.
	anonymousLimits = &limits{idleConnections: 1024, public: true}
)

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
	// maxHeldRejections is for each token. It leaves connections for the others.
	maxHeldRejections = 4096
)
