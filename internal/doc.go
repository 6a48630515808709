// Package internal is the map of Meridian's code. A folder imports only from itself and from
// those below it here, and nothing that a production replica runs imports lab.
//
//	cli       the commands
//	upkeep    backups and restores, and changes to replicas, outposts and keys
//	console   the web console
//	sheet     sheets of payments: reading them, paying them, and exporting
//	lab       the emulator, workloads, benchmarks, the promise checker and the simulator
//	service   the API: tokens, admission and fair shares
//	replica   one replica wired together, with its Raft group and its clock
//	link      datagrams between outposts: routing, lanes and the repair of loss
//	ledger    the replicated state machine: stamps, money, finality and recovery
//	storage   streams and keys on disk, and the codec
//	base      basic types and plumbing
//
// Read these packages to find where:
//
//   - a connection is served, and a request is admitted: service/front and service/admission
//   - a feed waits, and is woken: service/admission/wait.go and base/watch
//   - a stamp is chosen, and the frontier is found: ledger/order
//   - a batch is answered, and a key replays its first answer: ledger/paying and ledger/keying
//   - a debit is authorized, and a credit becomes spendable: ledger/money
//   - credits are summed for an outpost that is behind: ledger/advising
//   - dated payments wait, and are released: ledger/dating and storage/calendar
//   - holds end once, requests to pay are answered once, and refunds and returns are added up: ledger/holding
//   - details are saved, and their parcels made and committed: ledger/detailing and storage/detaillog
//   - a payment is found by its reference: ledger/finding
//   - accounts are closed, renamed and limited: ledger/managing
//   - a bank's position is summed, and a day is closed: ledger/positions, ledger/booking and ledger/paying/books.go
//   - an operator's change is approved, and recorded: service/oversight.go and ledger/oversight
//   - outposts join and leave: ledger/roster, ledger/enrolling, upkeep/sites and replica/registrar.go
//   - credits clear on arrival: ledger/arriving
//   - streams are merged into the final history: ledger/history
//   - a restore is agreed, and applied: ledger/closing and ledger/restoring
//   - a restore chooses its copy, and what it lost is listed: upkeep/backup and upkeep/lost
//   - ISO 20022 orders are read and answered: base/iso20022 and service/clearing
//   - a read is answered: ledger/query
//   - a command is replicated: replica/raftgroup
//   - one building takes over from another: replica/raftgroup/takeover and upkeep/members
//   - a snapshot is fetched, and a file is mended: replica/raftgroup/transfer
//   - a replica serves without its cold files: replica/raftgroup/cold, replica/raftgroup/holders.go and ledger/told
//   - old files leave a bounded disk: replica/vault/archivist.go, ledger/archiving and replica/raftgroup/archived.go
//   - the log and snapshots go to the vault: replica/vault and ledger/shipping
//   - keys are changed: upkeep/keys, base/keyring, replica/keys.go and link/notices.go
//   - a receipt is signed, and checked: replica/notary, ledger/signers and the public api/receipt
//   - an alarm is raised, and finality is estimated: replica/report and replica/outlook
//   - a sick replica is found: replica/health
//   - a lost datagram is repaired: link, link/erasure and link/kept. link/policy decides what a backlog sends
//   - entries are compressed and stored: storage/block and storage/streamstore
//   - the promises are checked: lab/check, which shares no logic with the ledger
//
// docs/architecture.md defines the design's words, and docs/formats/rules.md lists the rules that comments cite as
// R1, R2 and so on.
//
// Seven more words have one meaning each in the ledger. A cover is the entry that stands in for a lost credit. A tail
// is the end of a last disk's log, which may not have been committed. A lineage is an outpost's Raft log between two
// restores. A closing is the outposts' agreement on a restore, whereas an account ends with a closure.
// A plan is a planned conjunction, and a group is a link's unit of repair. "Contact plan" and "Raft group"
// are always written in full.
package internal
