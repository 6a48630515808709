# `replica restart` stopped a follower while the other was far behind

Found by a model that tested the operator's tools. See [rolling-restart-ignores-full-disk](rolling-restart-ignores-full-disk.md).
Its script waited 40 s for the first restart, and the command now waits longer than that for the follower. With `--timeout 15s` added, it holds, and still shows the bug on 3c9c54b.
