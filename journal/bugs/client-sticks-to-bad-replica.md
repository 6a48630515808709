# After a failover, the Go client stayed on one bad address

**Found by** a model that tested the API.

**How it showed.** One address had gone to another HTTP service, or its certificate had expired. When the leader died the client
moved there, and called every payment `invalid` until it was restarted.

**Cause.** An `invalid` attempt ended the call before the client moved on, and it failed too quickly to start a survey.

**Fix.** A bad certificate, `bad_token` and any response that no replica wrote count against the address, in calls and in probes. The request is blamed only
when every address has been tried. If the outpost has ever answered the client, all must refuse, so an outage stays `unavailable`.
Otherwise one refusal is enough beside addresses that are down, so a wrong token or CA is still named at once.
A learned address that fails and is no longer listed is forgotten.

**Tests.** `client.TestLeavesAnAddressThatIsNoLongerAReplicas` and `TestABadTokenIsNamedThoughAReplicaIsDown`.

**Cost.** A wrong token takes one attempt at each address, and 5 s if one of them hangs.
