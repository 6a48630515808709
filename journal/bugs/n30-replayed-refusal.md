# The command line's replayed refusal read like a new one

**Found by** use of the second release (3bbeb9b). It had been on the list of known bugs since.

**How it showed.** A payment was refused for want of money. Once the money had come, the same command with the same key printed the same words, as if the account were still short.

**Cause.** The receipt knew that the answer was a replay, and `--json` said so, but only an accepted payment's text used that.

**Fix.** A replayed refusal begins "already refused (replayed, not decided again)". If the command's own retry may have caused the replay, it says that in place of it.
Every command that takes a key shares the text.

**Test.** `cli.TestScripts/pay`, which failed before the fix.

**Cost.** None. The exit code and the JSON are as they were.
