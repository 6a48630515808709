# Under load, some holders' batches got HTTP 500

**Found by** a tester, a model, as a lead: 40 of 6,000 batches, on a very busy host. It kept no messages, so we can't be sure that it saw this cause.

**How it showed.** With three replicas and the load on one core, 6,000 batches at a follower gave 4 answers of `unknown: no answer from ...: another replica has the lead`. The lead had never changed.
The same load at the leader gave none.

**Cause.** A follower that knows of no leader gives a forwarded call one more second. That second was counted from the start of the call. So a moment of missed heartbeats ended every call that was a second old.

**Fix.** It is counted from when the leader was last known.

**Test.** `service.TestASlowForwardOutlastsAMomentWithNoLeader` failed before.

**Cost.** When a leader goes silent and no other is elected, a forwarded call ends up to a second later. A write whose leader really is lost still ends `unknown`, which is HTTP 500.
