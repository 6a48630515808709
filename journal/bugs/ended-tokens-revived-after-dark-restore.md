# A token that a restore ended came back if no report followed that restore

**Found by** a model that tested [the earlier fix](ended-tokens-revived-by-second-restore.md), on real processes. It restored Mars, cut its links as the closing was decided, and restored the same backup with `--keep-tokens`.

**Cause.** The peers learned that a restore had ended tokens only from a report after its closing.

**Fix.** The closing says so itself. A recovering outpost's answer has its backup's tally if it keeps all of that backup's tokens. The closer marks the cut if that tally includes all that the peers remember.
A later restore learns every closing that its backup lacks, and keeps tokens only if each of its own cuts has the mark. Earlier releases make no mark, so their restores now count too.

**Wrong guesses.** A mark for the flag alone misses a restore that named a token with `--revoke`, and one that ended all after a mismatch. Ending tokens after any closing that the backup lacks needs no field, but an operator who starts a restore again would lose them.

**Test.** `sim.TestTokensThatARestoreEndedInTheDarkAreNotKeptByTheNext`, of which three cases failed before.

**Cost.** A byte in each answer and each cut. After a restore with `--revoke`, an older backup keeps no tokens, even if the same ones are named again.
