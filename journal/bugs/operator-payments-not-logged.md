# Payments made with an operator's token were not logged

**Found by** a model that followed the runbook for a leaked token.

**How it showed.** After two large payments from a holder's account, no log named the token.

**Cause.** Logging went by the kind of request, and not by who made it.

**Fix.** Each `Pay` and `PayBatch` of an operator's token gets a line with the ids that it made, in runs. If the outcome is not known, as when the caller
hangs up, the line has the payers. Reads get a line for each kind of call about once a minute, since the console polls every second.

The payments of a command that has the admin folder get that one line a minute too. Its token is never shown, so it can't leak, and the benchmarks pay with one: a line
for each call would have pushed revocations out of the log's buffer.

**Test.** `service.TestWhatAnOperatorsTokenDoesIsLogged`.

**Cost.** A line for each such call. A gateway's and a holder's payments are as before.
