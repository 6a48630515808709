# At a follower, one rate-limited token made every other token's writes wait

**Found by** a model that tested the API.

**How it showed.** Beside a gateway with 3,500 calls in progress, a holder's median payment at the same follower went from 7 ms to 946 ms.

**Cause.** The leader slows a careless token by holding its calls, and each held call kept one of the follower's 1,024 connections.

**Fix.** A token may take one more of those while it has fewer than are free. So one token gets half, and several still leave some. Its other calls wait in
order, and an operator's commands have a few connections beyond. The leader could instead have answered forwarded calls at once, but any caller can send that header.

**Test.** `service.TestOneTokenTakesOnlyHalfOfAFollowersWayToTheLeader`.

**Cost.** A lone gateway has 500 calls on their way through a follower, where it had 1,024 ([costs.md](costs.md)).
