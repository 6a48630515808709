# `verify` said "Verified" of what it had not checked

**Found by** models that tested the command line.

**How it showed.** A false receipt passed if Ctrl-C, `--timeout` or an outage cut the look-ups short, or if its payer's home was not one that the auditor could call. A checkpoint that was merely ahead was called broken.

**Cause.** A receipt was "not final yet" whether it had been compared or not. The verdict had no place for "not finished".

**Fix.** The result lists what was asked for and not checked: an outpost that gave no answer, a receipt that no outpost could show, a checkpoint that none has reached. Any of them gives exit 3 and no "Verified".
A pending receipt is compared at any outpost that holds it. An id whose number is final under another id is false. A checkpoint is broken by length only if every outpost was checked.

**Tests.** `audit.TestAnAuditThatIsCutShortVerifiesNothing` interrupts after each call in turn. `audit.TestAudit` and `cli.TestScripts/verify` have the rest.
`TestAudit` and `TestScripts/timeout` expected the old verdicts, and now expect these.

**Cost.** With the operators' folder, `verify` exits 3 while any outpost is out of reach. To check one alone, give its token.
