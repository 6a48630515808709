# A proxy's page made a restore drop the vault's log

A model that tested an operator's life found this, and another model fixed it. One listing got an HTML page with the status 200. The restore ended at log entry 0, and said that nothing was known to be lost.

**Cause.** The S3 client goes by the status alone, so any XML was an empty listing. A restore lists the log three times, and never compared the copy that it laid out with the one that it chose.

**Fix.** `ownAnswers` lists what S3 gives to each kind of request, and fails the rest: a listing's root element, an ETag and no body after a put, an ETag and no HTML with an object.
That also covers the cold start's check, and `Probe` and `Put`, which had called a write stored on a page. `copies.Set` remembers the most that each lineage has shown, and refuses a later reading that shows less. It lists the lineages twice.

**Wrong guesses.** An ETag alone seemed to tell an object from a page. A web server tags a page that it reads from a file. And SeaweedFS gives a bucket's region under another root element than S3 does, which only the long tests on that server showed.

**Tests.** `vault.TestAProxysPageIsNoAnswer`, and `sim.TestOneEmptyListingCostsARestoreNothing`, which empties each listing in turn.

**Cost.** A store that gives no ETag is refused. S3 always gives one.

**What is left.** A store whose listings all lag alike looks like a vault that is behind. A proxy's answer with an ETag that is not HTML passes for an object, and then fails its checksum, but passes a `Probe`.
