# Old disks served beside a healthy bucket whose listing took over three seconds

**Found by** a model that reviewed the design, and then showed it on real processes with a mock bucket.

**Cause and fix.** The same three seconds as in [old-disks-serve-without-vault](old-disks-serve-without-vault.md), which has the fix and its cost. The case `slow` of its test covers this one.

The review named three more places where a bucket was treated as a folder.

| Before | Now | Test in `vault` |
|---|---|---|
| The client library reads any 404 as a missing key, so a proxy's error meant that the vault or an object was gone | A 404 with no S3 error in its body is a failure | `TestABucketsTroubleIsNeverTakenForAnAnswer` |
| An answer in chunks counted as damage, and a cut answer was not asked for again, so a restore advised discarding a sound vault | Chunks are read, and a cut answer gets three attempts | `TestAnAnswerInChunksOrCutOffOnceIsNoDamage` |
| A listing of many pages was one call, and was reported as hung after five seconds | A call lists at most 1,000 names | `TestABucketIsAStore` covers the paging, and not the report |

The first two fail on the fifth release.

**Left alone**, since none loses data or answers wrongly: a put takes three requests, `AWS_SESSION_TOKEN` is read once, a store must accept `If-None-Match`, and a versioned bucket frees nothing.
