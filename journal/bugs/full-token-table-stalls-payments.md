# With a full table of tokens, each rejected `IssueToken` stalled payments

**Found by** a model that tested [the fix](used-links-fill-token-table.md) that caused it. A holder's payments took about 800 ms.

**Cause.** Each call copied the whole table under the ledger's lock, although nothing had expired.

**Fix.** A bucket knows its earliest expiry, revoked tokens included, and is passed over until then.

**Test.** `tokens.TestForgettingNothingCopiesNothing`.

**Cost.** 24 bytes a bucket.
