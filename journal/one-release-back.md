# Only the previous release runs beside this one

A model wrote this entry.

## The problem

Four formats could run together, in one outpost and across links. That took a second trust protocol in the Raft group, two kinds of witness, two kinds of label on a payload, and a dozen gates in the link's sender.
Three known issues could only happen beside the third release. The gates also cost new networks: a link began in format 2, so an outpost that went dark before its first report got no groups and no advices.

## What was built

| Where | The rule now |
|---|---|
| Raft group | A process from before format 4 is ignored, and named in the log and in `status` |
| Links | They have no format of their own. They send all that format 4 has, and still read what the fourth release sends before it has heard everyone |
| Replica | It writes no command below format 4. `peerFormats` works out from reports what the other outposts read |
| Tests | Eight networks that the four releases stopped are kept as archives, of 1.4 MB in all. Only the fourth release is still built |

## What an outpost does while a peer may be older

| Option | Verdict |
|---|---|
| Refuse to start | Rejected. A network that was stopped whole could never hear that all is well, and an upgrade would stop payments |
| Go on, and trust that unknown data changes nothing | Rejected. Nobody has shown that for a partial group at the third release, or for entries that a restore in format 1 has lost |
| Mute only the link to that peer | Rejected. Entries are relayed, and finality waits for that peer anyway |
| Take payments and exchange reports, but take in no entries, send no backlog, and stay in format 4 | Built. It ends by itself once all have reported, and the outpost can still go back to the fourth release |

An outpost that was never heard counts as reading format 4, since it has reported nothing less. Otherwise a network that starts with Mars dark would wait for the whole blackout.

`reads_format` used to be the least that an outpost's replicas read. An outpost that waits would then have reported 5 while it could still go back, so it now reports the format that it is in.

A first form let a report overrule `--all-upgraded`. The emulator keeps datagrams in flight across a stop, as space does, so a report from before the upgrade can arrive after it. The operator's word now wins.

## Labels

Labelling every payload would have removed the last rule from format 1. We kept the rule. A group's bytes end with its labels, so the two releases would have made different groups of the same entries, and could not have shared a backlog or a cursor.

## Advices in a network that starts dark

Deleting the gate was not enough. An outpost was judged to be behind only by its report, and one that was never heard has none. It is now taken to hold just the openings.
`sim.TestAnOutpostThatWasNeverHeardGetsAdvices` fails without that. We have not shown that this was why wages once took 47 minutes to clear.

## What the gates had hidden

With groups on from the start, `link.TestSteadyEntriesTakeLittleMoreThanLightTime` failed at 16,000 entries a second. For its first light time a new network hears nothing, took that for an outage, and went round its backlog.

| Sender | p99 lateness after 5 minutes | After 8 |
|---|---|---|
| The fourth release | Within the limit of 15 s | 29.1 s |
| No gates | 27.1 s | 30.3 s |
| Silence casts no doubt before a first report could have come | 6.3 s | 30.1 s |
| Nor does the end of that silence | Within the limit | 22.5 s |

We did not look into the 22.5 s that remain at that rate.

## A replica that was down as a link went dark

[The bug](bugs/dark-link-names-well-replica-sick.md) needed the age of the last call in a report. A new record would have needed format 5 everywhere, since the fourth release drops a payload with an unknown tag.
A measurement had two fields that only the second release used, so the age takes one of them. A call carries it too, for when the far leader is cut off.

## The roster

The ledger's part is filled from the genesis's outposts as format 5 begins, with no command, so no leader's network file can decide it.
We considered letting a folder accept any file that extends its list, and leaving the refusal to the ledger. But a replica with no data, and the backup commands, would then have run on a wrong list. So each folder keeps a copy of the roster beside its identity.
An old folder's identity is kept word for word, since it names the witness, and the fourth release must still accept the folder after a step back. Only its comparison leaves the outposts out.

## Known issues about old data

| Issue | Outcome |
|---|---|
| An old cursor after a forgotten restore | Ended. This release always puts the cuts in a cursor. An older cursor is refused with what to do, which [is the only right answer](bugs/old-cursor-refused-after-forgotten-restore.md) |
| The third release's batch key | Kept then, and fixed since. Refusing whatever may be such a key [also refuses batches that are new](bugs/released-batch-key-pays-again.md) |
| A tail after the third release's restore | Kept. The two histories leave the same data, so a refusal would lose an acknowledged payment in one of them |

## What a tester tried

A model that had not written the code followed the changelog on production folders, with the programs of the first, third and fourth releases.

| Found | Now |
|---|---|
| An outpost whose format was held back, as by a dead replica, had a vault that got nothing, and no alarm | The alarm `vault` says so |
| An emulated network gave the word `--all-upgraded` at every restart of a replica. An outpost that was restarted beside the third release then moved to format 5 with no alarm | Only the start of the whole network gives that word. `cli.TestTheThirdReleaseIsMetWithTheStepToTake` |
| The changelog's `replica adopt` failed as written, and it allowed the old program to restore an outpost that had moved | Both steps are rewritten |
| A receiver still sent a second heartbeat, for the third release | Deleted |
| `TestKeysSayWhereTheyBelong` would have passed with no table, and no test cut a snapshot inside a tail. Real old backups were no longer harmed, nor young data swapped | All are tested again |

These held:

- Two storms under the independent recorder, from the fourth release. One had replicas going back and forth between the releases, and one had power cuts, snapshots and a restore. The recorder first had to learn extra fields, and that `as_of` leaves out its own time.
- Sheets, atomic batches, freezes and `clock accept` under a new leader with an old follower. Going back afterwards, also in a folder that the new `replica replace` wrote.
- A restore from the vault beside an outpost of the fourth release, which kept the keys and a sheet's references.
- A vouch after a power cut in the middle of an upgrade, and two old disks that came back on the old program.
- Logs of the first and third releases with 130,000 and 70,000 payments and no snapshot, killed as they were replayed and raised.
- Each edit of the roster or of `format`, in folders of both releases.
- A restore with the fourth release in a network that has moved to format 5. It stops at the first entry with extra fields, names the upgrade, and ends once that is done.

Four known issues ended: the two about old machines beside the third release, the upgrade that waited for a peer, and the old cursor. The last ended only for new cursors.
We looked again at refusing in the two cases that remain. `possible_duplicate` would be a true answer for the batch key, but format 4 didn't record which keys are older than itself.
So every upgraded outpost would search all accounts for each batch, and a holder's old key could stop a payroll. The tail needs an operator to say which history was true, in the middle of a closing, and no command does that.
