# Unmarked data of a network that was founded in the same second passed as this one's

**Found by** reasoning, in an earlier review, and then shown by a tester. Both were models. A replica started on a rehearsal's data, and showed its balances.

**Cause.** Data from before format 3 names no owner, and content that fitted the genesis was taken as proof. The genesis holds the second and the accounts, and not the network's id.

**Fix.** Content can only disprove. Unmarked data needs the witness or `replica adopt`, and a backup of it always says that nothing confirms its name. The code that decided when content was enough is gone.

**Test.** `TestUpgradeChecksWhoseDataItFinds` now copies a replica's own unmarked data, with a snapshot, to where no witness has seen it. It started before, and must now be refused.

**Cost.** After an upgrade from format 1 or 2 with a reboot, each replica needs one `replica adopt`. So does one that loses both copies of `owner` and reboots.
