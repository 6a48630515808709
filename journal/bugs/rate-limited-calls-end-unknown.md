# Rate-limited calls ended as unknown

A tester, a model that had not written the code, saw 144 of 300 calls of the Go client end so, with `NoBatching` and a small share. Nothing was lost, but each caller had a payment to settle.

## Cause

A replica holds the calls of a token that is past its share, for a second or more, and did not know how long their callers would wait. A write whose deadline passes is unknown to its caller.

## Fix

- The Go client says how long it will wait, and a follower passes that on. Connect's and gRPC's timeouts count too. A call that may yet be turned away is held for at most half of that:
  for its admission, for a connection to the leader, and before its rejection.
- The client begins a further attempt only if there is time for the longest that this call has been held.

## Tests

`service.TestAllOfACallsHoldsTogetherEndByTheMiddleOfItsCallersWait`, `service.TestTheLeaderLearnsHowLongTheGoClientWaits` and `client.TestARateLimitedCallBeginsNoAttemptThatItHasNoTimeFor`.
The first runs on a fake clock. It replaced a test on the real one, which a busy host could fail, and which therefore repeated its round until it passed.

## What failed

The second part alone came first. With 300 calls at once, a share of 5 a second and deadlines of 3 and 8 s, it took the unknown calls from 275 and 224 to none. Most whose whole deadline was a second stayed unknown.
Going by the last attempt alone left many unknown at 8 s, since a quick rejection may be followed by a slow one.

We did not send `Connect-Timeout-Ms` with writes. It starts a timer for each, and would change what older replicas do with them.

## Cost

A request is about 28 bytes longer. A call gives up sooner, by as long as it was held. A caller with a short deadline can be turned away more often in a second.

**Not tested.** A model that checked the tests took the limit out of two holds, for a full pool of forwards and for a large call in line, and no short test failed.
