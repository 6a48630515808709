# Buildings named beside the sixth release kept an outpost down (Q45)

**Found by** a tester, a model.

**Cause.** Three of four drew a fence, which adds fields to the hello. 09e19816 refuses a hello with fields that it doesn't know, and so never heard those peers again.

**Fix.** None was needed: only 46dfa334 has to run beside this release, and it reads those fields. This release adds nothing to the hello. What it adds to the reports on the vault is JSON, whose unknown fields are ignored.

**Test.** A copy of the script with 46dfa334 in place of 09e19816, and no other change, holds. `raftgroup.TestAHelloHasOnlyWhatThePreviousReleaseReads` fails if the hello gains a field. **Cost.** None.
