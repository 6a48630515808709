# A token that a restore ended comes back if no report followed that restore

Still open. A model that tested [the fix](ended-tokens-revived-by-second-restore.md) found it. Its script is expected to fail.

The peers learn that a restore ended every token from the first report after its closing. If the links go dark before that, a second restore from the same backup with
`--keep-tokens` finds nothing amiss. The peers do hold the closing, so it could say that the tokens were ended.
