# `token issue --out` left an empty file after a power cut

**Found by** a model that tested the operator's tools.

**Cause.** Neither the file nor its folder was synced.

**Fix.** The name is still claimed first, and the token is then written as every other secret is.

**Test.** `cli.TestATokensFileIsSyncedBeforeItIsReported`, under the `long` tag, since it needs strace.

**Cost.** Two syncs.
