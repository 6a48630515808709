# A restore takes a partial outage of its store for damage (open)

A model found this while testing [the rule for rotten objects](rotten-object-on-s3-is-never-mended.md). A proxy answered 500 for the newest log objects for a minute.
The restore refused within seconds, called them damaged, and offered `--discard vault-gap`, which would have lost acknowledged payments. With 503 it waited, and restored everything.
A real SeaweedFS that had lost a volume server made the restore wait.

**Cause.** An object counts as damaged after four failed reads, and a command doesn't wait for damage to pass.

**What was done.** The message now says to try again if part of the store is down. That is no fix.

**What is left to try.** A command could wait out its two minutes once before it believes such a failure. Every restore that meets real rot would then take that much longer.

**Test.** `vault.TestKnownIssueAPassingFailureOfOneObjectIsTakenForDamage`.
