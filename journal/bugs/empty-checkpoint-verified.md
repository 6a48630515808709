# `verify --checkpoint ""` checked nothing, and said "Verified"

**Found by** a model that tested the command line.

**Cause.** An empty value passed for no flag. So did an empty `--results`, `--runs-dir` or `--token-file`, and the last then used the operator's token.

**Fix.** An empty checkpoint is bad usage, and so is an empty name of any file or folder, checked once for all commands. `verify` names the checkpoint that it compared. `history_hash.py` refuses an empty export.

**Test.** `cli.TestScripts/verify`.

**Cost.** A script that passed an empty name to mean none must leave the flag out.
