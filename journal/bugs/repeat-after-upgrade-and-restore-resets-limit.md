# After an upgrade and a restore, a repeated request put a bank's old limit back

**Found by** a tester, a model, on real processes. The fifth release issued a bank's token under a key. After the upgrade and a restore, an operator cut the limit to 0, and a repeat of the first command raised it again.

**Cause.** Format 5 recorded such a request only under an id that is derived from its sender and the outpost's life. A restore drops the sender's record, and begins another life.

**Fix.** The first restore in format 6 keeps the ids of the newest 128 operators' tokens, and the life that it ends. A keyed request for a bank is looked for under each.

**Test.** `cli.TestARepeatFromBeforeAnUpgradeResetsNoLimitAfterARestore` failed before.

**Cost.** Up to 3 kB of state.

**If the fifth release made the restore,** it has dropped the sender's record. We first thought that nothing could then tell the repeat from a new request. But the admin folder lists the id and life of each token that a command has replaced there. It [misses one that was overwritten by hand](moved-token-repeat-resets-limit.md).
The command now sends those as `former_senders`, and the outpost looks for the request under each. `cli.TestARepeatResetsNoLimitAfterTheFifthReleasesRestore` was the marked test.
A request that is sent again without the folder that first sent it comes from another caller, and format 5 kept each caller's keys apart.
