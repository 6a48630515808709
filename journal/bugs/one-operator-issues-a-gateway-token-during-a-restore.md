# One operator could issue a gateway's token during a restore

A model found this as a tester, on real processes, and another model fixed it. The copy was older than the rule of two people, which came back only at the closing. The token went on paying after that.

**Cause.** Until the closing, commands were judged by the copy's rule.

**Fix.** Until the closing, every command that the rule would guard gets `halted`, whatever the copy says. An excuse is the exception, since the closing may wait for it.
My first plan put this in the ledger, under format 8. But a restored outpost stays in its copy's format until all its replicas are back, which is just when the check is needed. So it is in the service's only way to the log.

**Cost.** Tokens that pay wait for the closing, and so do banks' limits. Each guarded command takes one more read barrier.

**Test.** `service.TestNoRoleGetsPastTheRuleAtRestOrDuringARestore`, which tries every call with every role.
