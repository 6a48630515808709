# After a vouch under the fourth release, the absent replica was overwritten

**Found by** a model that reviewed [outlines](../outlines.md). It has now been shown on real processes: two old disks were vouched for under 6cd1a65, and after an upgrade the third replica rejoined and gave up the only copy of a payment.

**Cause.** That release's vouch makes no leap in terms, so the absent replica's last entries looked like a deposed leader's tail.

**Fix.** A log that was left in a format before 5, and has not grown since, is treated as if a leap followed it. It gives up only what the group shows that it has, and otherwise moves its data aside and raises `set_aside`.
This had been rejected because it would raise the alarm in rolling upgrades from the fourth release. That release no longer runs beside this one.

**Test.** `raftgroup.TestDataFromBeforeFormat5GivesUpNoEntryThatItsGroupLacks`, in place of the marked test. On real processes the replica now keeps the payment.

**Cost.** At its first start after format 4, a replica that has an uncommitted tail, or must be rebuilt, may set its data aside for nothing. That takes twice its disk until an operator removes the folder.
