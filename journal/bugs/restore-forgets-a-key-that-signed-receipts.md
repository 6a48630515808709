# A restore forgets a key that signed receipts

**Found by** a tester, a model. **It is open.** In a blackout, Mars rotated its keys, signed, and rotated again. After a restore from an earlier backup, those true receipts and checkpoints failed for good. The limit of the key before also moved to the end of the restore, so a disk from before the first rotation could vouch for dates up to then.

**Cause.** A generation's warrant and limit are only in the ledger's list of signers, and a folder has warrants only for the first and the newest. The notary signs before any other outpost or the vault has the key's record.

**Not fixed.** Giving folders every warrant would also certify generations that the sixth release made, and the lost limits would still be unknown. An old disk could then [sign for later dates](disk-from-before-an-old-rotation-signs-for-later-dates.md).
The likely fix is to sign only once the record has a second copy, which stops receipts after a rotation in a blackout with no vault. That was not tried.

**Test.** `sim.TestKnownIssueARestoreForgetsAKeyThatSignedInTheDark`, which is expected to fail.
