# A token that revoked itself was never told that the vault lacked the revocation

**Found by** a tester, a model. With the vault behind, a bank revoked its own token. The command said that the token "may still work: token_revoked", and never named the vault.

**Cause.** The clients repeat a pending call. The repeat bore the revoked token, and its error replaced `vault_pending`.

**Fix.** The Go client keeps `vault_pending` when a repeat is refused as `token_revoked`. The command says to repeat it with an operator's token.

**Test.** The script `vault.txtar`.

**Cost.** None. The revoked token still can't learn when the vault has the revocation.

**Python and TypeScript** needed the same change, and one more. Their first attempt gave up after 2 s, just before the pending answer. A revocation's first attempt now gets 5 s,
so a paused replica delays a revocation by 3 s more. Each package has a test of a token that revokes itself, which fails without the fix.
