# `replica restart` stopped a follower while the other was far behind

Found by a model that tested the operator's tools. See [rolling-restart-ignores-full-disk](rolling-restart-ignores-full-disk.md).
