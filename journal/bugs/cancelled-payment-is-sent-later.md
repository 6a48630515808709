# The Go client went on sending a payment after its context was cancelled

**Found by** a model that tested the API.

**How it showed.** A caller cancelled `Pay` during an outage. The client made 298 more attempts, and paid when the outpost came back.
The caller had been told `unknown`, though no attempt was in doubt.

**Cause.** Gathered payments were sent under a context of the client's, with the latest of their deadlines. Nothing looked at their callers again.

**Fix.** Each attempt is made of the payments whose callers still wait, and is given up when all have left. A payment with no time for
another attempt drops out, as a lone call does. A caller that leaves between attempts gets what they have come to, such as `no_majority`.

**Tests.** `client.TestACancelledPaymentIsNotSentAgain` and `TestACallerThatLeavesBetweenAttemptsIsToldWhy`. The first version of the
former passed without the fix: each of the four senders took one payment, and the rest were never gathered.

**Cost.** An uncontended lock for each payment and attempt ([costs.md](costs.md)).
