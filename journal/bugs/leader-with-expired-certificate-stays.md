# A leader whose certificate had expired went on leading

**Found by** a tester, which was a model. Raft's connections stayed open, but no caller or follower could connect to the leader's API, so no replica took a payment.

**Cause.** An expired certificate didn't count as sickness.

**Fix.** It counts as being blocked. Such a leader hands over at once, is nobody's successor, and is named. If all have expired, the lead stays.

**Test.** `TestLeaderWhoseCertificateHasExpiredHandsOver`, and the script on real certificates.

**Cost.** None. [A closed API port](leader-with-closed-api-port-stays.md) had the same effect.
