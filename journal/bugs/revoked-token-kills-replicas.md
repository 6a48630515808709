# A revoked operator's token could still kill replicas and black links out

**Found by** a model that tested the API. It needs an emulated network.

**How it showed.** A follower with a full disk took a revoked token for `kill`, and killed the leader.

**Cause.** The fault buttons passed only admission, which goes by what that replica has applied.

**Fix.** `kill` and `blackout` check the token behind a read barrier. A replica that can't is "misdirected", so the page asks the next.
`restart` and `restore` still need no majority, since an outage is what they are for.

**Test.** `console.TestOnlyATokenThatIsKnownToBeGoodCausesAFault`.

**Cost.** An outpost with no majority can cause no further faults from its page. `meridian fault` still can.
