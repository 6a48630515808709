# After a restore, a payment that was once refused couldn't be made from the console

**Found by** a model that tested the console as a holder.

**How it showed.** The page gave an old refusal as today's. With another memo it showed a JavaScript error.

**Cause.** After a restore, a look-up doesn't show a refusal that may have been paid elsewhere, though its key is still used. The page took
"no answer" for "free", and chose that key every time.

**Fix.** If a key proves to have an answer that a look-up doesn't show, the page starts again from the next key, with the same checks for like payments.
A replayed refusal that the look-up does show was recorded since the key was chosen, and is shown.

**Test.** `console.TestAPaymentThatWasRefusedBeforeARestoreCanBeMade`.

**Cost.** A few more calls for each such key.
