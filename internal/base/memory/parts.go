package memory

// MiB is the unit of the table below.
const MiB = 1 << 20

// The least memory, which is 512 MiB, is divided so. journal/one-budget.md has the measurements behind every size in this file.
const (
	// ForParts is the budget.
	ForParts = 392 * MiB
	// ForRuntime is the collector's own tables, and the gaps in the heap.
	ForRuntime = 32 * MiB
	// ForGarbage is what can be allocated between two collections while the budget is all in use.
	ForGarbage = 32 * MiB
	// ForOvershoot is by how much the collector may miss its limit, which is the sum of the three above.
	ForOvershoot = 24 * MiB
	// ForProgram is the program's file.
	ForProgram = 32 * MiB
)

// ForCallers is what a replica with no memory setting has beyond those. Only callers may use it, so a replica that has few stays within the least.
// It is what 10,000 waiting holders need over HTTP/2 with TLS (journal/net-http.md).
const ForCallers = 1024 * MiB

// Rank says who is lent memory first. Its value is how much of the budget a borrower must leave for the ranks above it.
type Rank int64

// The ranks, from the first to be served to the last.
const (
	// Urgent is for the replica's own work, which is slowed or repeated if it lacks room. A queue may pass its limit by one item, which the margin is for.
	Urgent Rank = 4 * MiB
	// Reader is for reads that wait for news, and for pages.
	Reader Rank = 12 * MiB
	// Caller is for other calls.
	Caller Rank = 20 * MiB
	// Idle is for what is kept in case it is needed again. It leaves room for the largest call.
	Idle Rank = Caller + 66*MiB
	// Cache is for what is quick to make again.
	Cache Rank = Idle + 6*MiB
)

// Each says how many shares of a part a replica has.
type Each int

// A replica has one share of a part, unless the part names another of these.
const (
	Replica Each = iota
	Link
	PeerLane
	Account
)

// Part is one use of memory. The sizes are those of one share.
type Part struct {
	Name string
	Each Each
	// Least is never refused. A part with no Most borrows nothing, and keeps within its Least by a fixed bound in its own code.
	Least, Most int64
	// PerGiB is added to Most for each GiB of the memory setting above the least. It is zero where more would gain nothing.
	PerGiB int64
	Rank   Rank
	// ofCallers says that the part may use ForCallers.
	ofCallers bool
}

// Parts lists every part.
var Parts []*Part

func declare(p Part) *Part {
	Parts = append(Parts, &p)
	return &p
}

// callersLeast is what callers hold within ForParts, before they use ForCallers.
var callersLeast int64

// The ledger's parts.
var (
	// Accounts is 60 bytes for a row, and the rest for its advised and arrived credits, which take 8 to 16, and for the chunks of advices.
	Accounts = declare(Part{Name: "accounts", Each: Account, Least: 76})
	// Sums is the moves of both halves of two steps, with the slack of their slices, and the rows in which a small network sums them first.
	// It grows no further beyond mostSummed accounts.
	Sums = declare(Part{Name: "sums", Each: Account, Least: 220})
	// Terms is the rows of the accounts that have had a hold, a freeze, a closing or a limit. Its most has room for all four for 60,000 accounts.
	// No row is refused: up to that most they cost the other parts loans, and beyond it they count like accounts past the promise.
	Terms = declare(Part{Name: "terms", Most: 8 * MiB, Rank: Urgent})
	// Merge is the entries that the final history has decoded ahead, or has yet to hash.
	Merge = declare(Part{Name: "merge", Least: 20 * MiB})
	// Deliveries is the pieces of a step, with those that were delivered for it.
	Deliveries = declare(Part{Name: "deliveries", Least: 20 * MiB})
	// Tallies are the past balances of many accounts, between two pages of a list. Smaller ones take more passes over the entries.
	Tallies = declare(Part{Name: "tallies", Least: 1 * MiB, Most: 16 * MiB, Rank: Idle})
	// Rehearsal is held only by an outpost that is being restored, for its accounts and its covers. Nothing is refused, since
	// finality waits for it. Its most has room for 600,000 accounts.
	Rehearsal = declare(Part{Name: "rehearsal", Most: 32 * MiB, Rank: Urgent})
	Tokens    = declare(Part{Name: "tokens", Least: 16 * MiB})
)

const mostSummed = 600_000

// The parts of the stores of streams and keys.
var (
	// Decoding is halved between what a step has decoded, and what it has accepted and not yet sealed.
	Decoding = declare(Part{Name: "decoding", Least: 12 * MiB, Most: 48 * MiB, Rank: Caller})
	// Unsealed is the outpost's own full blocks that wait to be written.
	Unsealed = declare(Part{Name: "unsealed", Least: 4 * MiB, Most: 16 * MiB, Rank: Urgent})
	// Blocks keeps what one step ingests until the next has merged it.
	Blocks = declare(Part{Name: "blocks", Least: 8 * MiB, Most: 48 * MiB, Rank: Cache})
	// Stamps has the stamps of 32 blocks.
	Stamps  = declare(Part{Name: "stamps", Least: 1 * MiB})
	Trainer = declare(Part{Name: "trainer", Least: 45 * MiB})
	// StoredModels has room for six models with habits, and always for one.
	StoredModels = declare(Part{Name: "stored_models", Least: 8 * MiB, Most: 40 * MiB, PerGiB: 16 * MiB, Rank: Reader})
	// NewModels were trained ahead of their epochs, and are not on disk yet.
	NewModels = declare(Part{Name: "new_models", Least: 8 * MiB, Most: 24 * MiB, Rank: Urgent})
	// Memtables has room for four memtables of keys, and always for two.
	Memtables = declare(Part{Name: "memtables", Least: 16 * MiB, Most: 32 * MiB, Rank: Urgent})
	// Filters has room for the whole filters of 18 million keys. A new key costs more once they don't fit.
	Filters = declare(Part{Name: "filters", Least: 8 * MiB, Most: 32 * MiB, PerGiB: 85 * MiB, Rank: Idle})
)

// The parts of the links. What one of them drops is sent again.
var (
	// Inbox always has room for what waits for a step, the largest group, and what a step has taken.
	Inbox = declare(Part{Name: "inbox", Least: 16 * MiB, Most: 32 * MiB, Rank: Urgent})
	// Stripes lack shards, and Repairs are whole stripes that wait to be decoded.
	Stripes = declare(Part{Name: "stripes", Each: Link, Least: 2 * MiB, Most: 36 * MiB, Rank: Urgent})
	Repairs = declare(Part{Name: "repairs", Least: 2 * MiB, Most: 36 * MiB, Rank: Urgent})
	// Shards wait for the disk, and Unwritten for a disk that has failed to take them.
	Shards    = declare(Part{Name: "shards", Least: 4 * MiB, Most: 48 * MiB, Rank: Urgent})
	Unwritten = declare(Part{Name: "unwritten", Least: 6 * MiB, Most: 32 * MiB, Rank: Urgent})
	// Rebuilding is the buffers of the largest group at its receiver, and Surveying at its sender.
	Rebuilding = declare(Part{Name: "rebuilding", Least: 22 * MiB})
	Surveying  = declare(Part{Name: "surveying", Least: 6 * MiB})
	// Live is new entries that wait to be sent, and Weave the shards of a backlog that do.
	Live  = declare(Part{Name: "live", Each: Link, Least: 1 * MiB, Most: 8 * MiB, Rank: Urgent})
	Weave = declare(Part{Name: "weave", Each: Link, Least: 2 * MiB, Most: 24 * MiB, Rank: Urgent})
)

// The parts of the Raft group, and the vault.
var (
	// Log is the newest entries, and the buffer that they are written from.
	Log       = declare(Part{Name: "log", Least: 10 * MiB})
	Proposals = declare(Part{Name: "proposals", Least: 4 * MiB, Most: 32 * MiB, Rank: Urgent})
	// Inbound always has room for the largest atomic batch.
	Inbound = declare(Part{Name: "inbound", Least: 12 * MiB, Most: 32 * MiB, Rank: Urgent})
	// Outbound's most is above what Raft has in flight, so only a peer that has stopped reading loses messages.
	Outbound = declare(Part{Name: "outbound", Each: PeerLane, Least: 1 * MiB, Most: 24 * MiB, Rank: Urgent})
	Vault    = declare(Part{Name: "vault", Least: 24 * MiB})
)

// The callers' parts. Most of any added memory goes to holders that wait, with their connections.
var (
	// Connections always has room for a few hundred idle ones, and for those of the calls that are never refused.
	Connections = declare(Part{Name: "connections", Least: 24 * MiB, Most: 224 * MiB, PerGiB: 800 * MiB, Rank: Urgent})
	Waiting     = declare(Part{Name: "waiting", Least: 1 * MiB, Most: 76 * MiB, PerGiB: 250 * MiB, Rank: Reader})
	// Arrivals is requests that have yet to be admitted, while the connections have no room for them. Buffers only makes connections quicker.
	Arrivals = declare(Part{Name: "arrivals", Least: 4 * MiB})
	Buffers  = declare(Part{Name: "buffers", Most: 32 * MiB, Rank: Caller})
	// General takes any call, and always a full batch of ordinary payments.
	General = declare(Part{Name: "general", Least: 8 * MiB, Most: 128 * MiB, PerGiB: 16 * MiB, Rank: Caller})
	// Scans is pages as the ledger gives them, and Pages the same on their way to a caller. A full page of ordinary entries always fits.
	Scans = declare(Part{Name: "scans", Least: 7 * MiB, Most: 56 * MiB, Rank: Reader})
	Pages = declare(Part{Name: "pages", Least: 12 * MiB, Most: 72 * MiB, PerGiB: 8 * MiB, Rank: Reader})
	// Payments always has room for a second of the peak, which waits out an election.
	Payments = declare(Part{Name: "payments", Least: 10 * MiB, Most: 12 * MiB, Rank: Urgent})
	Reads    = declare(Part{Name: "reads", Least: 4 * MiB, Most: 8 * MiB, Rank: Urgent})
	Commands = declare(Part{Name: "commands", Least: 2 * MiB})
	// Tokenless is calls that need no token or are being refused, and Scrapes the copies of the metrics that they keep.
	Tokenless = declare(Part{Name: "tokenless", Least: 3 * MiB, Most: 9 * MiB, Rank: Urgent})
	Scrapes   = declare(Part{Name: "scrapes", Least: 1 * MiB, Most: 10 * MiB, Rank: Caller})
)

func init() {
	for _, p := range []*Part{Connections, Waiting, Arrivals, Buffers, General, Scans, Pages, Payments, Reads, Commands, Tokenless, Scrapes} {
		p.ofCallers, callersLeast = true, callersLeast+p.Least
	}
}

// Uncounted is by how much the heap, as measured, exceeds what the other parts hold. So a part that nobody declared costs loans, and not the promise.
var Uncounted = declare(Part{Name: "uncounted"})

// Needed is the sum of every part's least, for a replica with so many links each way, other replicas, and accounts.
func Needed(links, peers, accounts int) (bytes int64) {
	const lanes = 3
	for _, p := range Parts {
		shares := [...]int{Replica: 1, Link: links, PeerLane: peers * lanes, Account: accounts}[p.Each]
		if p == Sums {
			shares = min(shares, mostSummed)
		}
		bytes += int64(shares) * p.Least
	}
	return bytes
}
