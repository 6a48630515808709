# A repeated `outpost add` set a running newcomer's data aside

**Found by** a tester, a model, which also wrote this and the fix. [The last fix](cut-add-never-writes-its-folders.md) had caused it.

A newcomer's token file was deleted, and `certs renew` replaced it. The add was run again before the sponsor had heard that the newcomer took payments.
Its data, with an acknowledged deposit, was set aside and formatted anew, and it no longer started. That needs its folders to be beside the admin folder, as they are under `up`.

**Cause.** A renewal can't tell a deleted token from an add that was cut off, and the add then set aside whatever data it found.

**Fix.** The add keeps data that has a log and the outpost's mark, which is written last. It sets aside only what an earlier attempt left unfinished.

**Test.** `folder.TestAnAddThatIsRunAgainKeepsWholeData`. **Cost.** None.
