# A slow vault lost seconds with no alarm (Q2, Q96)

A model that tested the known bugs showed this, and another model fixed it. At 0.7 s a call, a restore lost payments that were 2 s old, and the alarm never rose.

**Cause.** The shipper had one object on its way, so an entry waited for the put and the probe of the object before it. The alarm needed 3 s for 2 s, and each trough of the sawtooth began that wait again.

**Fix.** Up to eight objects are on their way at once. The alarm is up whenever a vault that was whole under this leader lags by over a second. After two such times within 5 s it stays up for 5 s.
In the script, the oldest lost payment is now 0.90 s old, and the alarm is up, since an entry is confirmed only after the probe.

**The design that was rejected.** Objects that follow each other can land out of order. A crash then leaves a gap in a healthy vault, which a restore can't tell from a lost object.
So each object begins right after what is confirmed, and repeats the entries of those on their way. The format always allowed overlaps, so the last release reads such a vault.

**A race that the new order showed.** An uploader could put a snapshot in a vault that had just been made again, before the leader had written the takeovers there. An upload now waits for the lineage's record.

**Tests.** `sim.TestASlowVaultLagsByOneCallAndNeverHasAGap`, `sim.TestOnePutThatHangsHoldsUpNoOther` and `sim.TestAVaultThatIsLateAgainAndAgainKeepsItsAlarmInBetween`.

**Cost.** A store that takes over 125 ms a call gets each entry more than once: about twice at 200 ms, and at most eight times. The objects on their way never pass 4 MiB together, so a backlog is sent once. That bound was [too loose for a narrow link](narrow-vault-never-catches-up.md).

**What is left.** No design keeps the second on a disk where one commit and one put take longer than that. The restore storms are unchanged, and would still fail on such a disk.
