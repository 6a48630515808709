# After a power cut, one unreadable sector kept all three replicas waiting

**Found by** a tester, which was a model. It rebooted an outpost with `EIO` in one replica's log. No payment was taken again.

**Cause.** The rebooted peers wait to hear from that replica. It said nothing until it gave up its data, and did that only once they were current.

**The first fix [lost payments](read-errors-let-old-copy-serve.md), and was undone.** Peers that only waited for it counted as well, so after five failed reads it told them that it was empty.

**What no rule could tell apart.** In one history the sector is bad for good and both peers are sound. In another the errors pass after an hour, one peer was down for the last payments, and the other is back on a copy from just before them.
The two differ only in where the unreadable log ends.

## The fix

That is now stored twice, as in Alagappan and others' protocol-aware recovery, which keeps the identifiers of entries apart from the entries. `state-of-log` has the term and the log's last entry, and is synced with each record before anything is answered.

A replica that can't be read answers a rebooted peer from that file, with the hello that it would have sent if it had been readable. It also stores the peer's new placement. It casts no vote and claims to be nothing but unsure.
So every run is one that was possible before: a sound replica sends that hello and then crashes. The peers' rule is untouched. They are current once their logs reach the end that it showed, and it then rebuilds as after any bad sector.

| Case | What happens |
|---|---|
| A crash between the two syncs | Either file may be a write ahead. Nobody has heard of that write |
| The file is damaged or unreadable too, or the disk was too full to make it | The replica is silent, as before |
| A step back, under which the file would go stale | Its name begins with `state-`, so earlier releases delete it as they start, before they write the log |
| The peer runs the third release | It reads the same hello |

**What stays, and must.** If the unreadable log is longer than both of the others, they wait until it can be read, its folder is emptied or an operator vouches. Its last entries may be unacknowledged, or may be the second history's.
The README lists that wait, with `TestLimitPeersWaitForAnUnreadableLogThatIsLongerThanTheirs`.

**What else was weighed.**

| Idea | Why not |
|---|---|
| The end in another sector of the same segment, under one sync | Cheaper, but no help if the whole file fails, as in the script. It would also change a format that the third release must read after a step back |
| Write the end only while a peer lags | One always lags by a moment, and an old copy may lack just that moment |
| An upper bound that is written ahead, now and then | No peer's log ever reaches it |
| Read the log around the bad sector | A power cut most likely spoils the sector that holds the end |

**Tests.** `TestRebootedPeersGoOnWithoutAnUnreadableLog` fails without the hello. `TestUnreadableReplicaShieldsWhatOnlyItHolds` cuts the power under load beside an old copy, and loses a value if the file is not synced or is one entry short.
`TestUnreadableReplicaKeepsPlacements` loses one if placements are not stored. `TestPassingReadErrorsDoNotLetAnOldCopyServe`, which the first fix failed, is unchanged.
`TestRebootedPeersWaitForAnUnreadableDiskUntilAVouch` now damages the new file too, and requires the same wait. `TestRandomFaults` passed 500 seeds, and the tester's script holds.

**Cost.** A second `fdatasync` with every write of the log, and so with every payment. The small file's write is started first, so that the two overlap. In a loop of 500 such writes on a busy virtual disk with ext4, the median went from 324 to 555 µs,
and to 637 without the overlap. Of five or more, a replica with read errors may also rebuild while another is down.
