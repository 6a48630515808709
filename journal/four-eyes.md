# Four eyes, and the audit trail

A model wrote this.

## The problem

In a model's trial, one operator's token deposited 900,000,000.00 and debited a customer. The only record of who had done it was a line on one replica's standard error.

## What a person is

| Option | Why not |
|---|---|
| A token | Its holder issues a second |
| A name that any operator gives, with a second operator's approval | The asker receives the secret. Alice asks for Carol's token, Bob approves, and Alice is now two people |
| A token's chain of issuers, where two tokens differ if their chains don't meet | Every chain begins at the admin folder, so that needs an exception. With it, this is the next row with more state |
| **A name that only the admin folder gives, and that every token which it issues inherits** | Chosen. It is one claim, and holds whether or not the rule is on, so nobody can prepare a second name beforehand |

The admin folder itself is nobody, and can neither ask nor approve. Otherwise its keeper would approve its requests with their own token, without even meaning to cheat.
It can still name two people, and any folder with the token key can sign a gateway's token. Refusing tokens that have no record wouldn't help, since a replica's disk has the records too, and could copy one.

Tokens from before the rule are the other way round it. Operators' name nobody, so they lose their power. Gateways' and banks' are few, so the request for the rule must list each.
The ledger refuses that request if an operator has issued a token since the list was checked. Holders' tokens may number millions, and the manual says how to end them.

## Where the rule is enforced

| Option | Cost | |
|---|---|---|
| The service checks, and commits a record before and after the call | Three commits for each change | A crash parts a change from its record. The check races with the rule being turned on. The simulator has no service, so it would test none of it |
| **The call travels in each of its commands, and the ledger judges and records it** | No further commit | Chosen |

Both were weighed on paper, and only the second was built. One interceptor describes the call, and the handlers' only handle on the replica adds that to every command. So a handler has no way to forget.
Three features were written at the same time as this one. Their calls to return a payment and to close a day were guarded and recorded with no line changed, and closing a day was then listed as needing only one person.

## Who carries a request out

An approval could run the stored request. But a new token's secret would then go to the approver, and the answer would need a place to wait. So the asker sends the call again.
A request with a key acts once by that key, and its retries pass while the approval lasts. One with no key uses its approval up. A retry of rows that have answers passes at any time, since a key must always get its first answer.

A sheet's run sizes its batches by their timing, so a second run would not send what was approved. An operator's sheet is therefore refused before it begins. Approving a sheet by its hash would need the outpost to read sheets.

## Restores

A restore ends every approval, since its copy may be from before a request acted.

A copy may also be from before the rule was turned on. An entry in the history would bring the rule back, but needs a new kind, every outpost in format 7, and code in rewinding and remaking.
The tally of revocations already reaches the other outposts, and comes back in a closing. Its count's upper bits now count the rule's switches. That took 20 lines, and outposts of format 6 carry it unawares.

## The trail

It is one file of sealed pages. A snapshot holds only its last page, and each page begins with a record's number and time, so a search needs no index in memory. The whole of a waiting request is in the file too, and not in the state.
The file was not cold, so a restore read all of it. The review split it.

## What it costs

A holder's or a gateway's call meets one test of its role in the service, and one of a nil pointer in the ledger. The benchmarks pay with the admin folder's token, so their calls do get records.
These are rough local runs on a busy machine, taken alternately, with `go test ./internal/ledger -bench 'Payments$'` and then `-acts`:

| Nanoseconds a payment in the apply loop | No act | With an act and its record |
|---|---|---|
| Single payments | 3,217, 2,910, 3,206 | 4,247, 3,923, 4,427 |
| Batches of 1,000 | 1,534, 1,496, 1,593 | 1,679, 1,443, 1,522 |

So a record costs about a microsecond a call.

## What went wrong

- A batch is settled in parts. If its first part was all replays and its second needed approval, the caller got `unknown` for ever and no request was opened. Reading found that, and a test now has it.
- The Go client gathers concurrent payments into batches, which differ from one try to the next. It no longer does so for a token that names a person.

## Review

Another model reviewed this. Its labels are model-labelled.

| Found | Fix |
|---|---|
| **One operator could pay alone after a restore from a last disk.** A batch with no approval passed as a retry if each of its keys had a record. A refusal in that disk's tail has one. The look-up also moved the key past the refusal, so the key then counted as new, and paid any amount to any payee | A batch passes only if a look-up on a copy of its keys gives every row an answer |
| The retry of an atomic batch that had been paid was told that it needed approval, once the rule was on or its approval had expired | The same look-up |
| A restore read the whole trail, which grows by 165 bytes with each of an operator's single payments | Files of 64 MiB that are cold once full, in the type that details had. A search strides back from the newest page, since a binary search would fetch a file from the middle of the history to list today's requests |
| The record of a rotation, vouch or takeover was lost if its replica stopped before a majority returned, and a caller could avoid it by hanging up. Those calls are made when replicas are stopping | It waits in the replica's folder. That write came after the change, so a crash between them still lost it, as did an answer that could not be sent. Now it comes first, with an unknown outcome, and is replaced or deleted afterwards. A folder that can't be written doesn't stop a rescue |
| Requests for approval counted for nothing towards the next snapshot, so 140 MB of them stayed in the log, to be replayed by each restart and restore | Their bytes count as work |
| The console told a clerk to send a key that they had never seen | It names the request, and the same form then pays |

`bench capacity --outposts 1` ran on 32 cores, in turns, just before and at ff7b0efe. It pays with an operator's token. All runs verified.

| | Before | With the trail |
|---|---|---|
| Million a second, with `--payments 15000000` | 1.49, 1.46, 1.37 | 1.19, 1.49, 1.43 |
| Thousand a second, with `--batch 1 --payments 1000000` | 95, 97, 77 | **50, 63, 67** |
| CPU that the host withheld from both, s | 6, 4, 36 | 130, 39, 20 |

Batches lose nothing that shows, and memory is the same. Single payments lose 19% between the two runs with like withholding, and a third at the medians. That is more than the microsecond above explains, and was [traced later](single-payments.md).
The suspects are the log's commands, which are twice as long, and the page that the apply loop writes after every 25 records. Holders, gateways and banks make no such records, but no benchmark pays as they do.

Reading found no way round `oneIsEnough`, and none to use an approval twice or to confuse the tally's two counts. Not tried: a restore with a cold trail on real processes, and a restore from a copy in format 6 after the rule was turned on.
