# The gateway could not close after a restore lost one of two like orders

The first fix of [gateway-calls-paid-order-invalid](gateway-calls-paid-order-invalid.md) caused this, and that file has the account.
