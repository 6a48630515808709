# A return with no RtrId was made once by reference and again by id

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** The second had another reason code, and 80.00 went back for a return of 40.00.

**Cause.** The two ways had two keys, and a look-up tried to join them.

**Fix.** A search only gives the id, so both ways have one key, and the ledger settles races. A payment that has partly gone back needs an `RtrId` unless the key replays, which covers a restore that changed the id. The last release's other key is still read, so its returns and refusals keep their answers.

**Test.** `clearing.TestAReturnWithNoIDIsMadeOnceForEachPayment`, `TestAReturnOfTheLastReleaseKeepsItsAnswer`, `TestAReturnIsMadeOnceThoughItsPaymentIsRemade`. Its script sent a return with no accounts, so a copy that names both was run.

**Cost.** A second partial return needs an `RtrId`. A repeat with none, of a remade credit, is `PDNG` where it used to replay.
