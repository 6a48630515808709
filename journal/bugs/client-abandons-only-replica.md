# The Go client gave a payment up at an outpost's only replica

**Found by** a model that looked into why `TestAnOperatorSetsAShare` failed on a busy host.

**How it showed.** A replica answered a probe during a call and then stalled for over a second. The call ended as `unknown`, with
"another replica has the lead". There was no other.

**Cause.** The client left a silent replica if any probe had been answered since the attempt began, and the replica's own earlier answer counted.
Every abandoned attempt got the same words.

**Fix.** Another replica must have answered a probe that was sent after the target fell silent. So a stall of the client's own machine
doesn't count either. Whoever abandons an attempt gives the reason.

**Test.** `client.TestWaitsForAnOnlyReplicaThatStalls`.

**Cost.** A silent leader that the others still name is left one survey later, which is about 40 ms.

## The other test that failed on a busy host

`service.TestAHolderHasSoManyFeeds` waited for 128 feeds, and never opened one again that had ended as `unavailable`, as a pause may
rightly make it. Now it does. It still requires that 128 are held and that one more is turned away, and it fails if one more is let in while none has ended.
