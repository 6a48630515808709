# Over a round trip of more than a second, the Go client never connected

**Found by** a tester, a model, with real packets delayed by 0.55 s each way. Every command called a healthy outpost unreachable, whatever its `--timeout`, while curl got an answer in 3.3 s. 3c9c54b does the same.

**Cause.** TCP and TLS take two round trips, and had 2 s together on every attempt.

**Fix.** Within one call, a dial that runs out gives the next twice as long, up to 8 s. A replica's forwarding keeps 2 s, since that is how it finds a leader that it can't reach.

**Test.** `client.TestAFarClientConnects` failed before. The tester's script holds.

**Cost.** If no replica answered for over 2 s because packets were dropped, a call can notice their return a few seconds later, as TCP backs off. We reasoned that, and didn't measure it.

**The note that the outpost "is not answering".** A command's probe had 2 s, in which a far outpost and a dead one look alike. Now attempts that fail still count after 2 s, but silence gets five of the command's quickest answers more,
and 30 s if nothing has answered yet. `cli.TestAFarOutpostIsNotSaidToBeSilent` is the test. The cost is a later note about an outpost that was silent from the start.
