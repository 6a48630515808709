# A leader whose API port was closed kept the lead, and nobody could pay

**Found by** a model that tested the runbook in production mode. The journal had admitted it in one line.

**How it showed.** A firewall closed the leader's `api` port and left `raft` open. Both followers answered every payment with `no_majority`, with no alarm.

**Cause.** Health went only by what crosses Raft's ports. A follower that could not pass a write on told nobody.

**Fix.** Each replica connects to the others' APIs once a second, and says in its heartbeats which have failed three times in a row. One of which all the others say so counts as blocked.
It hands over, is nobody's successor, and is named. Only a failure to connect counts, so a slow answer moves nothing.

**Wrong guess.** Watching the forwarded writes would cost nothing while all is well. But a follower with no callers would then have no opinion, and the evidence would end with the hand-over.
The first fix also made its check on a pooled connection. A tester showed that this hides a firewall which refuses only new ones, and that each dead one in the pool passed for a slow answer. The check now dials each time.

**Tests.** `service.TestALeaderWhoseAPICannotBeReachedHandsOver` and `TestAnOpenConnectionDoesNotShowThatAPortCanBeReached` failed before. The three scripts hold.

**Cost.** A new connection and a health check a second between each two replicas. Payments stop for 3 to 13 s before the lead moves. The lead stays if one follower can still connect, or runs an earlier release.
