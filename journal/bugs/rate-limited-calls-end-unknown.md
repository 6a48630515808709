# Rate-limited calls ended as unknown

A tester, a model that had not written the code, saw 144 of 300 calls of the Go client end so, with `NoBatching` and a small share. Nothing was lost, but each caller had a payment to settle.

## Cause

A replica holds the calls of a token that is past its share, for a second or more. The client began a further attempt with as little as 20 ms left, and the deadline cut it short.

## Fix

An attempt is begun only if there is time for the longest that this call has been held. With 300 calls at once, a share of 5 a second and deadlines of 3 and 8 s, 275 and 224 were unknown before, and none after.

## Test

`client.TestARateLimitedCallBeginsNoAttemptThatItHasNoTimeFor` fails without the fix.

## What failed, and what is left

Going by the last attempt alone left many unknown at 8 s, since a quick rejection may be followed by a slow one.
A call that is held for longer than it has been so far can still end as unknown, as most do whose whole deadline is a second.

## Cost

Such a call gives up sooner, by as long as it was held.
