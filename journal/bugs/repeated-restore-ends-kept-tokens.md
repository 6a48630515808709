# A restore that was run again with `--keep-tokens` ended every token

**Found by** a tester, a model, on real processes. The second run reported that it spared the tokens.

**Cause.** It began from the replica's own data, whose log ended in the first restore. That command ends every token when it is applied. The report went by the flag alone.

**Fix.** A copy now shows whether its unfinished restore has ended the tokens. `--keep-tokens` is then refused, with the `--discard` that gives that restore up.
Falling back on the underlying copy unasked was rejected, since that would silently drop the first run's `--revoke`.

**Test.** `cli.TestARestoreThatIsRunAgainKeepsTheTokensOrRefuses`.

**Cost.** None.
