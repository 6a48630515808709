# The guide's gateway believed its own table over the ledger

Testers, both models, found two bugs in `examples/gateway.py`.

- An order whose answer was lost, and which was sent again with a revoked token, was stored as `invalid` for good, although it was paid.
- An order that a restore had lost still read `accepted`, and was never paid.

**Cause.** The gateway took any outcome that it had once stored as final. But an error about a token speaks only of one attempt, and a restore can undo an acceptance.

**Fix.** Only an answer is stored, or an error about the order's own fields. Any other error leaves the order open, and doesn't hold up other orders.
An accepted order is sent again when it is repeated, and at a close if it has no posting. If that gives `possible_duplicate`, the gateway looks its old id up, and pays again only if that is `lost`.

**Wrong guesses.** The suggested fix was to clear an order's outcome on `taken_back`. That misses an order which was lost before the feed gave it, since nothing is then taken back.
Stopping at every error that isn't stored would let one order from a foreign account block all later ones. `close` also never read the feed on a day with no entries, so it could miss `taken_back`.
The first fix only looked for the order's id among the matches. A new tester, a model, showed that a lost order with a kept twin then failed every close (`gateway-never-closes-after-lost-twin`).

**Tests.** `cli.TestTheGatewayLeavesAnOrderOpenWhileItsTokenHasEnded` and `cli.TestTheGatewayPaysAgainOnlyTheOrdersThatARestoreLost`. Both fail on the old example.

**Cost.** A repeated order takes one call, and so needs the outpost. An order that the token may not pay stays open, and is reported by each command.
