# A follower with a full disk leaked the charges of the reads that it relayed

**Found by** a model that read the code. We reproduced it with uploads that are abandoned halfway.

**Cause.** The relay handed the metered body to an HTTP/2 transport, which reads on a goroutine of its own. A read that ended after the call charged the token and the replica again, and nothing gave that back.
Each took 24 KiB or more of the token's share, so about 128 would shut a holder out of reading at that replica.

**Fix.** The relay reads the whole request first. No other handler passes a body on.

**Test.** `service.TestARelayedCallThatIsAbandonedLeavesNoCharge`.

**Cost.** None: a read's request is small, and was charged for already.
