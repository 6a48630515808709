# The test of an excused newcomer skipped its checks by chance

**Found by** a model, in a review of changed tests. Another wrote this. The test was wrong, and the product was not changed.

**Cause.** `cli.TestARestoreWaitsForANewcomerUntilAnOperatorExcusesIt` needs an opening that is not final at Earth when Earth promises. Mars's entries can overtake its ballot, and the test then skipped its checks of `payee_in_doubt`.

**Change.** The network has a third outpost, which is dark from before the opening until Earth is seen to have promised. So the opening can't be final, and the checks always run. The other branch is deleted.

**Kept.** It still repeats a call that has a deadline of 2 s until that is answered. An accepted or refused payment fails it at once.
