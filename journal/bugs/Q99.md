# Six tests that failed in a refused run of CI

A model wrote this. CI's messages for them were not at hand, so **no cause of those failures is established.** The product was not changed.

The six ran beside three others, on three cores of a machine with a load of 100 to 345.

| At once | Result |
|---|---|
| Up to 8 networks | Each passed two or three times, and none failed |
| About 30 networks | Stopped after four minutes, when none of the six had passed. `TestAShopsDayThroughARestore/last_disk` failed twice and `TestRunbookThreeDeadDisks/dark` once, each before its first fault, as a command's 10 s ran out. Three networks did not start in time |

So these tests fail on a host that is starved enough, since `operator.run` takes exit code 3, "not settled", for a failure. That fits a run of CI with 30 or more failures on half its cores.
A longer deadline would end it, but would also hide an outpost that stalls for 10 s. **It was left as it is.**

They were also read for guesses.

| Test | Found | Change |
|---|---|---|
| `TestAnOutpostThatHaltsOnAForkAcceptsNoPayment` | It wanted a replica's own alarm as soon as that replica had answered `halted`. A follower can pass on its leader's answer first. Not seen to fail | It waits for each replica's alarm |
| `TestRunbookThreeDeadDisks` | It kills a replica that may lead, and wants `backup restore` to see a majority. That command waits only so long for an election, and takes a slow replica for a silent one. Not seen to fail | None, since that wait is what it tests |
| The other four | Nothing but deadlines | None |
