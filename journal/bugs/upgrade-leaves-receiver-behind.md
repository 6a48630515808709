# The steps for upgrading from the fourth release left each receiver behind

**Found by** a tester, which was a model. After those steps, the receiver could not read a network file with `vault`. It ignored a replaced machine, `status` blamed that machine, and the receiver exited at its next start.

**Cause.** The changelog's steps restarted only replicas. And a receiver refused any key that it didn't know, although it needs only addresses.

**Fix.** The steps now upgrade the receiver too. A receiver of this release passes over unknown keys, so a later release's file can't strand it. The fifth release's receiver needs neither, since this release adds no key to the file.

**Test.** `cli.TestAReceiverThatWasLeftBehindReadsALaterReleasesFile` fails without the change to the code. The tester's script follows the changelog's steps, and holds.

**Cost.** A receiver no longer reports a misspelt key. Replicas and commands still do.

**Not done.** `status` doesn't show a receiver's release.
