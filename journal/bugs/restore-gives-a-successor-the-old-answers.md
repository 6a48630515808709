# After a restore, a successor got the former bank's opening

A model found this as a tester of [the new rule for banks](../bank-is-its-name.md), on real processes, and fixed it. All of a bank's accounts went to another name, and the outpost was restored from an earlier backup. The successor's opening under the former bank's key and fields was a replay, and gave it the former bank's customer's account.

**Cause.** The stream had the handover, but the banks' part did not, so the successor got the former bank's ID. The check for inherited keys goes by a key's account, and an opening's key has none.

**Fix.** The check is also made with the account that was opened.

**Limit.** The successor still has that ID, so it gets `key_reused` for keys that would have been free without the restore.

**Test.** `positions.TestAfterARestoreASuccessorIsNotGivenTheFormerBanksOpening`.
