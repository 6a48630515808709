# The admin folder's token could expire with no alarm

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** With a token that had ten days left, `status` gave no alarm and said `730d`. The manual promised an alarm 30 days before.

**Cause.** The alarm went by certificates alone. A replaced replica gets a new one, so the token ends first once all three have been replaced.

**Fix.** `status` raises the alarm for the folder's own token.

**Wrong guesses.** Ending each new certificate with the token would let the replicas raise it, and page. But it would turn a token that one command renews, offline, into an outage.

**Test.** `cli.TestStatusWarnsBeforeTheAdminFoldersTokenExpires` failed before.

**Cost.** None. Prometheus still doesn't see it.
