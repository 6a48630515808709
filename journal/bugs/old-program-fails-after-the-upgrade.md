# The sixth release's program fails on newer histories

**Found by** a tester, a model. A till's copy of 09e19816 stopped at the first payment with a reference, and an auditor's called a sound history broken.

**Cause.** That program refuses extra fields that it doesn't know, and takes an unknown kind of entry for a broken rule. The changelog had no step for such copies.

**What remains.** No code can mend a released program, so those copies still fail. The changelog now has the step: upgrade every other copy of `meridian`. The program of 46dfa334 knows those fields and kinds.

**Test.** None, since the fault is in a release that is no longer supported beside this one.
