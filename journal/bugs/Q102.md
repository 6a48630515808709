# Three older failures on a busy machine

A model wrote this. None of the three was reproduced, and the product was not changed.

| Test | What is known | Change |
|---|---|---|
| `cli.TestSeparateMachines` found five ports in use | By reading, it did not hold its ports, so their reservation ran out after [a minute](ports-clash.md). Another network could then take several. Not shown to be that failure's cause. It passed six times, three of them on starved cores | It holds its ports |
| The script `vault` ran out of 4 s | The hung vault takes 2 of those. Not run again | None: it is a fault test's limit |
| `service.TestGoClientsWaitAtAnotherReplicaWhenOneIsFull` gave up | It observes what it waits for. Under the race detector on two cores, at a load of about 170, it passed twice, in 4 and 5 s. Why it once took over 140 s is still not traced | None |
