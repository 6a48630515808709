# After a replica moved, the console's failover was broken until the others restarted

**Found by** a model that tested the clients.

**How it showed.** A page that the new replica served could call no other, and stopped when that one died.

**Cause.** The allowed origins, the content security policy and the chart were worked out once, at the start. Open pages also went on sending their token to the old address.

**Fix.** All three follow the addresses that the replica has now. An open page stops calling a replica that has moved. Its policy was fixed when it loaded, so it calls the new address after a reload.

**Test.** `console.TestTheConsoleFollowsAReplicaThatMoves`. No test covers the open page.

**Cost.** None to speak of.
