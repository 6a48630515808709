# A token's long reads turned its requests to pay away

A model wrote this. **Found by** a tester, a model, before any release had it: while a gateway read six long statements, 37 of its 40 requests to pay got `overloaded`. Its payments all went through.

**Cause.** [An earlier fix](refused-requests-to-pay-make-a-restart-take-minutes.md) times a request's look-ups in a scan, and a scan is refused while its token's unsent pages fill their share.

**Fix.** The request needs only the time from that scan. If the scan has no room, the request counts as the costliest kind, so its token still has one such request in the log at once. Reading outside the gate would have left the look-ups uncharged.

**Test.** `service.TestARequestToPayNeedsNoRoomAmongItsTokensReads`.

**Cost.** While a token's reads are at their share, its requests to pay go one at a time, and each may first wait for the scan's turn. Captures and refunds need what their scan finds, so they are still turned away, as before.
