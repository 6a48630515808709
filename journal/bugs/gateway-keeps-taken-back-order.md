# The guide's gateway kept an order that a restore had lost

This has one cause with [gateway-calls-paid-order-invalid](gateway-calls-paid-order-invalid.md), which has the account of both.
