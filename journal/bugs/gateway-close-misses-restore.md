# After a restore, the guide's gateway could not close a quiet day

A tester, a model, found that every close failed until some new payment was made. `close` read the feed only while an entry was missing, so it never saw `taken_back`.
It now always posts one page. [gateway-calls-paid-order-invalid](gateway-calls-paid-order-invalid.md) has the account and the test.
