# `verify` called a statement with a payment to oneself broken

**Found by** a model that tested [the fix](doctored-statement-verified.md) that caused it.

**Cause.** A row's change was compared with its amount. A payment to oneself changes nothing.

**Fix.** Such a row must have a change of zero.

**Test.** `cli.TestScripts/verify`.

**Cost.** None.
