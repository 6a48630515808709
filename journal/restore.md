# Restoring an outpost

## The problem

A restored outpost is behind what it has sent. If it simply carries on, it gives a number out twice,
and its peers stop finalizing for good. Peers don't hold just a prefix either: the live lane delivers
out of order, so they hold pieces behind gaps that may never be filled, and relay them to each other.

## What 858b617 did, and why it had to go

It gave lost numbers out again, and kept the lost entries away by fencing their *senders*: gather,
wait for the links to drain, seal, wait again. It was patched four times.

| Wrong guess | What broke it |
|---|---|
| Waiting a drain time is enough | A paused leader woke after the stream had reopened. 1 of 28 random runs forked |
| A fence can end with its era | A follower that slept through one restore lent its lost entries during the next |
| Admit senders that cleared the last era | A relay that was itself restored had cleared nothing, so the restore waited for ever |
| A peer's own fence protects it | A peer restored from an older backup had none, and finalized 50 lost entries |
| The rest needs a frozen leader or a replay | Restoring an older backup and then a newer one forked, with no other fault |

Each patch described who might still hold bad data. The last row has no sender at all: the bad data
is in the backup. So the data itself needs a name that goes stale.

## The design

An entry is (stream, incarnation, number). An incarnation is a random number drawn at the restore.
Where the old one ends is decided by Paxos, with every outpost as the quorum. `internal/ledger/closing` is
the protocol, and [closing-model.md](closing-model.md) says what Spin made of it.

These choices were weighed on paper, and only the last of each group was built.

| Question | Option | Verdict |
|---|---|---|
| One ballot for what? | Each stream | Two outposts that are lost together need cuts that fit each other, so their ballots would have to be tied together anyway |
| | **The whole network** | One closer holds every stream, plays the merge forward, and cuts each lost stream before its first overdraft. One pass is exact, since a credit sorts before its spending |
| What does a freeze stop? | Intake of the lost stream | A survivor could not relay to the closer what it may not take in. And a joint cut can lie below what a survivor holds, so it needs truncation in any case |
| | **Finality** | A cut need only cover what is final, and that now stands still. Survivors take in anything, and drop the excess when they learn the cut. The price: under a promise they could have kept finalizing, and now wait for two round trips |
| How to drop entries? | Rebuild from the genesis | Simple, but an hour and twice the disk for a year of history |
| | **Undo them** | Costs what is dropped |
| What labels a parcel? | The id of the sender's last closing | Every stream's live traffic is refused until the receiver has heard of it |
| | **Each restored stream's incarnation** | Only the reopened stream waits. About 10 bytes a parcel for each |
| May an older label bring entries below the cut? | Yes, they are valid by name | But a forked outpost's are not, and they would raise the alarm again after its rebuild |
| | **No** | The sender learns of the closing soon, and sends them again |
| Messages? | Requests and replies | They would need their own retransmission |
| | **Each outpost's committed state, in the note that is flooded anyway** | Loss, delay and replay all become "an old state", which the model covers in one rule |

Names can't tell two copies of one incarnation apart. Those come from disks that were put back by hand, and from backups
older than a restore by format 1. So a recovering outpost compares chains with its peers, and sends nothing from its backup
until they bear it out.

## Wrong guesses

The first draft was sent to the model before any of it ran. These did not survive.

| Guess | Counterexample | Now |
|---|---|---|
| A recovering outpost can follow any ballot | The promises may be older than its loss, and miss a credit that it had since spent | A ballot names the lives that it opens |
| Adopt the highest accepted value, as Paxos does | It can need entries that died with the closer, so nobody can ever accept it | With everyone in the quorum, one outpost that remembers and hasn't accepted proves that it wasn't decided |
| Any outpost that isn't recovering remembers | An old copy that still runs says that it never accepted | Not if the value cuts its stream |
| The floor need only cover watermarks that were heard | The lost outpost showed entries as final on one that nobody heard, and new entries sorted among them | The floor also covers the lowest survivor's watermark |
| There is only one lineage | After every outpost has been lost twice, backups know of different ones | The closing stops until the operator has chosen one, as below |

Ordering reports by (closings known, life) looked neat, and would have hidden a restored outpost's
report behind its predecessor's just when it needs to be taught. So reports keep a rank of their own.
Peers echo it, and an outpost that hears a higher one raises its own. It affects only who is heard.
The model had no ranks at first, and random restores found what it missed. In 1% of seeds, two restored outposts each
ignored the other's echo, having heard a dead life of higher rank. Echoes are now read from any report, and passed on.

A reading of the finished code found four more, all outside what the model describes.

| Guess | Counterexample | Now |
|---|---|---|
| Peers may send the backlog as soon as they hear of the restore | They promise seconds later, and only then label parcels. The whole backlog was refused, and came again a round trip later | They wait until they have promised |
| An outpost that lacks a closing will be taught it | Peers ignore the reports of rolled-back disks, so it was neither taught nor compared, and went on accepting payments | It halts at a closing that it never accepted, and compares its own stream with peers that are ahead |
| A replica that was never heard may run the old release | One dead replica at a restarted survivor held up every restore | An outpost in format 2 says that it reads format 2 |
| Every rank that a peer goes by came with a note | After a restart it comes from the links' cursor. It was not echoed, so a restore with a slow clock was never heard | It is echoed too |

## A last disk's tail

A disk hears of a commit only after the leader has answered. So the end of its log may have been acknowledged, or may be a deposed
leader's leftovers, whose ids the other two gave to other payments. The disk is the same in both cases. 3bbeb9b kept that tail in
the stream and looked for contradictions, which failed in three ways. Each was reproduced in the simulator first.

| Case | What happened | Test |
|---|---|---|
| The disk is restored within a round trip | Reports from before the restore confirmed the tail. No closing could be accepted, and finality stopped everywhere | `TestALastDiskIsRestoredWithinARoundTrip` |
| The links were dark | Nothing contradicted the tail, so it became final under an acknowledged payment's id | `TestAnUncommittedPaymentNeverTakesALostOnesID` |
| A peer is backed up in mid-closing, and all are lost again | Its copy of the tail passed for committed, and being longer it displaced the acknowledged payments | `TestABackupMadeInMidClosingDisplacesNoPayment` |

The second has no contradiction to stop at. The wrong assumption was that an entry may keep an id that nobody knows to be its own.
Only the last option was built.

| Option | Verdict |
|---|---|
| Drop the tail | Loses acknowledged payments whenever a dark outpost fails under load |
| Sync the commit index before answering | A second sync on every payment's path, and the last disk may be the third replica's anyway |
| Put the Raft term in ids | Every election would change the shape of ids, and links and history would have to carry it |
| Keep the entries, and let the cut rename them | A new field in closings, so a restore would wait for every outpost's upgrade. And the doubt would have to travel with each copy of the tail |
| Apply the tail's requests again after the closing | A refusal could turn into a payment, and `allow_duplicate` could pay twice |
| **Take its entries out of the stream, and make them again in the new incarnation** | Nothing new crosses links, and no copy ever holds an uncommitted entry, as the Spin model had always assumed |

What the peers give back was committed, and keeps its id. The rest is made again only if the stream ends exactly where it did on the disk,
since anything else there proves that the tail was never committed, and may be a retry of it. It waits until the history has caught up, because
it may spend credits. Its numbers don't change, so its keys come back by undoing their drop. It is made in a step, and never by the
command that ends one: a backup's restore would otherwise make it with other stamps than the running outpost did, under the same ids.

The price is that an acknowledged payment can change its id, which is why this was rejected the first time. It takes the loss of two
disks of three, and touches only what came after the last commit index that was written and reached no peer. In 204 random runs,
30 remade an acknowledged payment. The old id must not say `lost` at home, or a clerk would pay again under a new key.
Home forgets that too if it is later restored from an older copy, so no message about an ended id says that it moved no money.
The checker at first excused any remade id after a salvage. It now fails one that a survivor held.

## When backups contradict each other

3bbeb9b mended every contradiction by itself. Each rule was a guess at which side was right, and dropped acknowledged payments when it was wrong.

| Contradiction | Its rule | What that took |
|---|---|---|
| Two copies of a stream differ | The worse claim gives way: survivors first, then what the last closing kept, then copies away from the home, then the longer | The loser dropped 16 entries, then 256 and so on, a round trip and their keys each time, since a chain doesn't say where streams part |
| Backups know of different closings | The branch that was extended last by the wall clock stands. At first the higher random ID did, and the newer branch lost half the time | Three more rules, against late notes and outposts that taught each other back, and a Spin model of their own |

With tails gone, both take a fork by hand or two losses of every outpost. So the closing now stops, the alarm names the
other side, and the operator restores one side again. The repairs remain only to replay logs of format 2, whose digests
`TestFormat2sRepairsReplayAsTheyDid` holds. Three rules are left.

| Rule | Without it |
|---|---|
| A report counts only if it echoes the new life's rank | One that predates the restore confirms a backup that the peer is about to contradict. The echo comes with the promise, so a restore still takes two round trips, but what only the backup has leaves up to a round trip later |
| A piece that doesn't fit is reported | The shorter side can't compare chains, and would say "gathering" for ever |
| A closing is learned from a backup only if no other backup knows of a rival | An outpost restored from its peers would take a side, perhaps the one that the operator is giving up |

Late datagrams of a lost life may contradict a forked copy after it was confirmed. A conflict in a stream that is being closed, or at a
recovering outpost, only marks a suspect. Ignoring it would be wrong, since the closing that is decided may be an earlier one that doesn't
cut that stream. The fork is raised then. The entries can also arrive before the ballot does, as one seed in about 4,000 showed,
so a survivor's promise turns that fork back into a suspicion.

## An opening that is cut after it was paid

A joint cut ends a stream before its first overdraft, and so drops any opening after that. A survivor may have
heard of the opening and paid the account, and its payment must stand. One of 300 random runs ended with such an account.

The guess was that the money could wait there, since automatic numbering passes over it. `TestMoneyPaidToALostOpening` showed four faults.
No balance showed the money. Opening that number by name gave it to whoever that was. `verify` failed for good. And a later
restore of the payer was stuck, since its rehearsal cut a payment that was final elsewhere.

| Option | Verdict |
|---|---|
| Keep the opening, and drop only the overdraft | A stream is a chain, so it has no holes |
| Send the money back | The payment was acknowledged, and may have bought something |
| Refuse to open the number without a flag | Needs a new reason and flag, and reads for an account that doesn't exist |
| Open it again under its old name | Its home may never get the dropped entry |
| **Open it again, empty, under a fixed name** | One ordinary entry. Reads, payments and the holder's token work as they are, and the name marks it for an alarm and for `verify` |

That entry can be lost in its turn, so a rehearsal also leaves alone the payments that the last closing kept.

## Tokens and numbers that outlive the disks

The guess was that naming revoked tokens with `--revoke` is enough, and spares the holders. On real processes, a revoked
token paid again after a plain restore. And a lost account's number went to the next customer, who got its payers'
money, and whose balance the first holder's token could spend.

| Option | Verdict |
|---|---|
| Send revocations to peers | One made in a blackout is still lost |
| Change the signing key | It is in every replica's folder and the admin folder, and no holder could be spared |
| End tokens by their time of issue | Safety would rest on clocks |
| Ask for a record of every token | A follower that lags would refuse a new token |
| **Put the latest restore's name in each token, and ask only older ones for a record** | The restore drops or revokes the records, unless told `--keep-tokens`. Dropping an opening drops its holders' too |

The admin folder's tokens were spared at first, since they are needed to watch the restore. So one that had been revoked paid again, and issued
operators' tokens that outlived its second revocation. The restore knew them by their label, which any operator could give to a token.

| Option | Verdict |
|---|---|
| Have the admin folder list what it revoked | It is not on the replica's machine, and hears nothing of a revocation through the API |
| Spare only the folder's newest token, by a flag in its record | That may be the one that was revoked |
| End them all, and have the operator carry a new one to the admin folder | `status` would fail until then, in the middle of a disaster |
| **End them all, and let whoever holds the key sign a token that is never stored** | The restore drops every record, whatever its label. A token with no record must name that restore |

What makes a token unsafe after a restore is that a copy may exist. The command line's `direct` token has none, and its signer could sign any other anyway.
The same settles `Vouch`: a waiting replica can never know of every revocation, so it takes only a direct token.
A replica that starts on a backup lets calls in before it has applied the restore, so a write that came that early is checked again at the leader.

Nobody knows how many openings were lost, so numbering skips a million. It does so once for each restore so far,
or two restores from one backup would skip to the same number.

## How long it takes

Mars was restored from its peers on the reference network: `meridian up` at 60x, 15 processes, on 32
cores at a load average of about 40. Mars and Earth-1 each paid a sheet of 150,000 rows. Once those were
final, Mars's three disks were wiped. The time runs from `fault restart mars` until a payment there
was accepted, tried every 12 mission seconds or so. Each figure is one run, in mission time.

| Design | Entries to fetch | Time |
|---|---|---|
| Eras, from a backup | 117,554 | 2 h 38 min |
| Closings, with the first backlog refused | 300,000 | 2 h 7 min |
| **Closings** | 300,000 | **1 h 29 min** |

Two round trips to the farthest outposts are 1 h 28 min. An outpost that must first learn of an earlier
closing needs a third: 2.9 round trips in the simulator, against 2.0. Putting the whole lineage in every
note would save it, but would cost every link for ever. `TestARestoreTakesTwoRoundTrips` holds both counts.

A batch of 2,500 fresh random restores found two more faults. A leader could miss its wake-up when a follower's digest came
before its own, and never step again. And a refusal that was recorded on an abandoned branch was replayed for a key
that the standing branch had paid. Both are fixed, so that batch must be run again.

## Smaller decisions

| Question | Answer |
|---|---|
| How long is a life's name? | 48 bits. It is in ids, and a hundred restores collide once in 10^10 |
| When does it serve again? | Once its final history reaches the lowest survivor's watermark at the promise. No frontier that it ever had can be higher |
| What is left of eras? | Their replay, since a log or backup of format 1 may hold one, and a constant number that old receivers expect in each parcel |
| Links relay along the quickest paths *from* a stream's home | While the home recovers, every link offers all that its far end lacks |
