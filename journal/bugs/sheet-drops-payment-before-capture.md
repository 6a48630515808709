# The sheet of lost payments left out a payment that came before a capture

**Found by** a model that reviewed the design, and showed it on real processes.

**How it showed.** A payment with a payee's name was said to have "no key of its own", if a shop's capture was the stream's next entry.

**Cause.** `KeysAfter` guessed that a key was an atomic batch's whenever a payment with no payer's key followed. It also left release times out of fingerprints, so dated payments met the same guess.

**Fix.** It goes by the mark that a batch's entries have since format 5. It guesses only for two plain payments of one payer that were accepted together, which is how an older batch begins. Fingerprints include the release time.

**Test.** `query.TestAKeyIsGivenWhateverFollowsItsPayment` failed without the fix.

**Cost.** None.
