# `verify` called an outpost broken that was behind the checkpoint

Found by a model that tested the command line. See [verify-interrupted-says-verified](verify-interrupted-says-verified.md).
