# A search of the ledger for ignored errors and forgotten kinds

After [one ignored error forked a history](newcomer-forks-history.md), a model ran `errcheck` with `check-blank`, `nilerr` and `exhaustive` over `internal/ledger`, and listed every comparison of kinds. It judged the results by reading.

| Place | Verdict |
|---|---|
| `roster.EventOf`, `money.Settlement`, `managing.perDayOf` | Faults, fixed with that fork |
| `paying.formerBatch` | A fault, fixed in format 6. It forgot that an opening can be refused with `outpost_leaving`, so an atomic batch under that key got `key_reused`. No money moved. See `paying.TestAnOpeningThatALeaverRefusedLeavesItsKeyToABatch` |
| `restoring.mayRemakeBatch` | It took every batch for payments. See [retire-restore-drops-dates](retire-restore-drops-dates.md) |
| `closing.coverAsRehearsed` ignores a failure of `ParseMotion` | Sound. It reads the whole entry from the store, which now takes in no motion that can't be read |
| `doubts.State.Follow` ignores a failure of `entry.Parts` | Sound. The block decoder has written those bytes from fields that it had read |
| `Roster.Adopt` drops a site that it can't take | Sound. Such a site is stale or early, and neighbours send it for as long as it is lacked |
| `KeyLog.Add` drops a key that is out of order | We found no way for a serial to fall |
| `hasTerms`, `decideTerms`, `decodeOffered`, `Manager.Rewind`, `Request.Plain` and the queries order kinds with `<` and `>` | Right for today's 15 kinds. `TestStateDoesNotDependOnHowStreamsWereCut` fails until its workload has any new kind |
| The other ignored errors | Removals of scratch files, encodings of fixed size, and errors that a later call reports |
