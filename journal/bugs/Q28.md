# After a restore that lost details, a reference that matched nothing stayed in doubt for good

**Found by:** the model that wrote the search, which listed it as a limit. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** Every such return got `match_in_doubt`, since a search knew only which outposts may have lost details.

**Cause.** Nothing lists the credits whose details are lost.

**Fix.** A return by reference now names two accounts, so the search lists just their credits that lack details. If there is none, the answer is `not_found`. It is still `PDNG`, since the credit may be on its way, and nothing is recorded under the id.

**Test.** `detailing.TestASearchBetweenTwoAccountsListsJustTheirCreditsThatLackDetails`, `scheme_restore.txtar`.

**Cost.** The search gives up, with `match_in_doubt`, after 8,192 blocks or 10,000 payments between the two.
