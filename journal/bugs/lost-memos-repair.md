# Repairing what format 5 lost with its memos

A network that ran the fifth release may have [missed joins, leaves, renames, lifted limits and settled covers](newcomer-forks-history.md), and its snapshots keep the damage.

**Repair.** The streams are whole. As an outpost's format rises to 6, each replica searches them for those kinds, and gives each entry the effect that it should have had.
That happens at one index of the log, so the replicas agree, and those of the two releases agree until then. Refusals that the damage caused stay refusals, since their keys have answered so.

**A member that missed a join** has made entries final without the newcomer. With leads or planned conjunctions, their stamps can be days ahead of the newcomer's clock, and a welcome raises the newcomer only to the members' clocks.
So the member notes the frontier that it had, and goes on reporting that it lacks the join until the newcomer's watermark has passed that. A newcomer also stamps above the last entry of any outpost that has left, since it doesn't ask those.

| We also weighed | Why not |
|---|---|
| Raise every newcomer to the members' watermarks | An ordinary join beside a planned conjunction would then stamp weeks ahead |
| Report the missed frontier in the status | A newcomer of the fifth release would not read it |

**An outpost that has forked** finds out when the missed member's first entry arrives at or below that frontier. It raises `fork`, blames itself, and says to restore it from its own data.
The restore moves its final history back and merges again, keeps its entries with their ids and keys, and lifts the other outposts' alarms. We did not make that automatic: it takes back a history that clients have read as final,
and only a closing lifts a fork elsewhere.

**A wrong guess.** We feared that a newcomer with a replica down would copy the history in format 5, and made it begin in format 6. The test showed that a new outpost does nothing until all its replicas have started, so we took that out.

**Tests.** In `ledger`, each seen to fail without its part of the repair: `TestFormat6MendsWhatFormat5LostWithMemos`, `TestARefusalForALostNameStaysARefusal`, `TestANewcomerStampsAboveAllThatWasMadeFinalWithoutIt`,
`TestANewcomerStampsAboveALeaverThatMissedItsJoin` and `TestAnOutpostThatLacksAMembersEntriesSaysSoAndARestoreTakesThemIn`. They raise the format from a damaged snapshot.
In `cli`, the fifth release's own program does the damage: `TestUpgradeAndRestoreBringAForkedNewcomerBack`, `TestUpgradeEndsARestoreThatLostMemos` and `TestRollingUpgradeEndsAMissedJoinAndLeave`.
The tester's six scripts were also run on that release, and each network then upgraded. All were mended, as were a newcomer whose history had stopped at an overdraft, and a forked one of three replicas.

**Cost.**

- The outpost answers nothing while each replica reads its streams from disk, once. Only blocks with such entries are decoded. Searching 100 million entries that had none took 0.1 s from memory, on 4 cores. We did not time a cold disk.
- A member that had run ahead of a missed newcomer makes nothing more final, and the newcomer doesn't serve, until the newcomer's clock gets there. Its sponsor was waiting for that already.
- A forked outpost needs a restore, and finality stays stopped everywhere until then.

**Not repaired.** Entries that were made on wrong state stand, such as a payment to a leaver whose leave was missed. A member that had run ahead of a missed newcomer, and then loses every copy of its data, forgets how far it had run.
