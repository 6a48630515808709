# A restore dropped a payment that had reached only a leaver

**Found** by a model that read the code (Q8), and shown by another. Ceres said that it had retired, took in one more payment from Mars, and was switched off as the manual says. Mars was then restored.

**Cause.** A leaver went on taking in entries after it had called its machines needless, and it said that without knowing that anyone else had its copies.

**Options.** The members can't confirm a retirement, since that closes their links, and the leaver's operator can't reach their APIs. Waiting until the members hold all that the leaver does never ends on a busy stream, unless the leaver stops taking in.

**Fix.** Once its last entry is final everywhere, a leaver takes in no more entries. It retires when all that it holds of each stream is at a member other than that stream's home. A restore elsewhere opens it again until the closing.

**What it doesn't do.** A payment that is made after that moment has one copy fewer, as it would have a round trip later anyway. If no other copy has it, it is lost with its home's disks and vault.

**Tests.** `sim.TestALeaverRetiresOnlyOnceItHasNoLastCopy` and `TestALeaverThatHasRetiredTakesInNoLastCopy`. Two older tests of the members' own wait needed a leaver that retires with a last copy, so they now order that, as a leaver on the previous release would.
The script waited for its payment to reach a leaver that had retired, which no longer happens. Its copy pays throughout the retirement, and requires the restore to keep all that the leaver ever held.

**Cost.** A retirement takes up to one more round trip.
