# Old disks served, and spent the same money again, if the vault was silent for three seconds

**Found by** a tester, a model, on real processes. The manual had it as a limit (K6). Mars paid all of an account, its three disks were put back from copies, and its vault hung. Mars then paid the same money again, under the same id.

**Cause.** The check at a start gave up after three seconds. It also passed at once on a vault that was missing, another's or empty, and a replica could pass on a state that it had not finished replaying.

**Fix.** A process serves and sends nothing until one of these holds. None is a timeout.

- The vault has answered, and after a read barrier it shows nothing that the committed log lacks. A vault that reaches neither the confirmed mark nor the newest snapshot has been emptied, and has not answered. Nothing is sent to it meanwhile, or the next start would find it filled.
- A peer that has passed clears it. A waiting replica gossips a random ticket, and the peer repeats the ticket with its own lineage and applied index, which the replica must have reached. So restarts beside a replica that stayed up need no vault.
- An operator gives the vault up, with `replica vouch --discard vault`.
- The lineage has never shipped, as at a first start or after a restore that did without the vault. It still asks the vault, and goes on only if that fails or hangs.

A replica's pass lapses when a majority without it comes back with no witness. Otherwise a replica that had been cut off would have spoken for two old disks. `replica restart` waits for each replica to pass.
A waiting outpost says so in the `vault` alarm and in each replica's `why`. `/readyz` fails while it waits, and after a halt on old disks. A restore used `/readyz` to find a running majority, so that answer now has a header which says so.

**Wrong guesses.** The report proposed that a restart with its witness needs no wait. But the old machine of a move has a witness, and only the vault exposes it. The first rule for a lapse counted every peer that was not yet current, which made two ordinary restarts wait for the vault; its test caught that.

**Tests.** `sim.TestOldDisksServeNothingUntilTheVaultHasAnswered` and `sim.TestAReplicaThatWasCutOffDoesNotSpeakForTwoOldDisks` fail on the fifth release. `cold_start_test.go` also has the cases that must not wait, and the script `vault.txtar` runs a hung vault on real processes.
`TestAColdStartWaitsOnlySecondsForAVaultThatHangs` pinned the bug, and is gone. Four tests that need old disks to serve now give the operator's word first.

**Cost.** An outpost whose replicas have all restarted, or a majority of whose machines has rebooted, stays down while its vault does. So does one that is restarted whole onto a new vault, until an operator vouches. A replica of the fifth release clears nobody, so a rolling upgrade needs the vault.
A restarted replica sends no datagram until it has a leader. No stored format changes.

**What is left.** A vault lags, so it can't prove disks current. Old disks still serve if there is no vault, if it is as old as they are, or if they date from before the outpost first reached it and it is out of reach. [No fix exists](known-n18-old-disks.md#why-no-fix-exists-for-the-loss) for the first two. The third is the price of a first start that needs no vault.
`sim.TestLimitOldDisksServeIfTheVaultIsAsOld` shows the second.
