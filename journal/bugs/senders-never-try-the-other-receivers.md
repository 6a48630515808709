# Senders tried only one of the buildings' receivers

**Found by** a tester, a model. Every replica had been renewed, unknown to the senders' files. One dead receiver then stopped finality, though two others ran.

**Cause.** A sender's addresses were the replicas that it knew of, and the receiver in the leader's building, or else the first.

**Fix.** Knocks and searches go to every receiver, and the round of addresses ends with the other buildings' receivers. An outpost that can't be heard at all still gives its senders no reason to move on.

**Test.** `link.TestASenderFindsTheOnlyReceiverThatWorks`. **Cost.** With three buildings, a search shares the link among six addresses in place of four.
