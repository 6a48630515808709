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
The file is not cold, so a restore reads all of it. Splitting it into files that can go cold is left until a trail is large enough to matter.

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
