# A frozen account was reported as not frozen, and was told that it could spend

**Found by** a model that tested the clients.

**How it showed.** `balance --json` had `"frozen": false` away from the account's home and with `--as-of`. The holder's page gave a time for spending incoming money.

**Cause.** The command printed a flag that it didn't know, and the page's estimate never looked at the flag.

**Fix.** `frozen` is printed only beside `available_minor`. The page says that incoming money can't be spent while the account is frozen.

**Tests.** `console.TestAFrozenAccountIsNotToldThatItCanSpend`, and the script `pay` of the command line's tests.

**Cost.** A program that read `frozen` elsewhere now finds no field.
