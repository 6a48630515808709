# The page said "Not sent" of a payment that was made

**Found by** a model that tested the console as a holder.

**How it showed.** The connection was reset as the answer to `Pay` came back, and the next request got a 503. The page said that no money had moved.

**Cause.** Chromium sends a POST again by itself when a reused connection breaks, and `fetch` sees only the last answer. The page took
a 503 or a 401 as proof that the whole call had no effect.

**Fix.** Once a payment has left, only an error that every copy must have got settles it as not sent: a replica's 400, 403 or 409. Anything else is
doubt, which the page goes on to resolve. It keeps showing why the request was turned away.

**Test.** `console.TestTheBrowserSendsAPaymentTwice`. `TestAHolderPastTheirShareIsToldHowLongToWait` asserted "Not sent" after a 503, and now requires
the doubt, with the same reason and the same balance.

**Cost.** A payment that is turned away for a full disk or a spent share is "Not known", and needs "Send again" or "Set it aside".
