# One hello from the third release lets another old machine vote

Still open. A model found it in the last minutes of testing [the guard against earlier releases](old-machine-old-program-votes.md), too late for a fix to be tested. Its script is expected to fail.

A replica was moved twice under the third release, and the outpost then reached format 4. Its first machine started with that release, only waited, and was stopped. A peer took that hello for a step back,
and lowered its guard. The second machine then voted, and elected a leader that lacked 20 acknowledged payments. With all three replicas back, the outpost took no payment.

No step back is possible once the outpost is in format 4, so a replica that knows that format to be committed should never lower the guard.
