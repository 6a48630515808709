# `verify` passed false receipts of other outposts' payments

Found by a model that tested the clients. See [verify-interrupted-says-verified](verify-interrupted-says-verified.md).
