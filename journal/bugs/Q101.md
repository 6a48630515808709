# A storm once got a 400 for a sound payment

A model wrote this. Nothing in the product or the tests changed.

[An earlier fix](../single-payments.md#a-400-for-a-sound-payment) showed a cause on real processes: net/http's wait for headers ended during a pause, in the middle of a request's first line. It gave 151 to 193 such answers in 300 before the fix, and none after.
`front.TestARequestThatStallsInTheMiddleOfALineIsNotCalledMalformed` is its test. journal/ci.md still called the cause not established, and now points here.

**Not established.** The storm's own 400 left too little to prove that it had this cause. It fits, since it came as a paused replica resumed.
