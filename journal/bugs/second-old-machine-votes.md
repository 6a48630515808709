# One hello from the third release lets another old machine vote

Still open. A model found it in the last minutes of testing [the guard against earlier releases](old-machine-old-program-votes.md), too late for a fix to be tested. Its script is expected to fail.

A replica was moved twice under the third release, and the outpost then reached format 4. Its first machine started with that release, only waited, and was stopped. A peer took that hello for a step back,
and lowered its guard. The second machine then voted, and elected a leader that lacked 20 acknowledged payments. With all three replicas back, the outpost took no payment.

No step back is possible once the outpost is in format 4, so a replica that knows that format to be committed should never lower the guard.

Whether that leader wins again once the others are back is a matter of chance, so the script here ends at the vote.
It did in 20 of 34 runs. No payment was shown to be lost, but three runs that served again answered fewer than 20 of the look-ups, which was not explained.
