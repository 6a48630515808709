# A refund outlived its payment, so an order was refunded twice

**Found** by a tester (a model), on real processes. Luna paid a shop on Mars. The payment came ahead of a backlog, an advice made it spendable, and the shop refunded it.
Earth and Luna were then lost with their vaults. The payer's retry was paid under a new id, which could be refunded again, and the first refund's retry got `lost`.

**Cause.** A refund needed only a payment that was held and spendable. But a closing drops what lies behind a gap, and an atomic batch that is held only in part.
The service also looked the payment up before the refund's key.

**Fix.** From format 6 on, a payment from elsewhere is refunded only if it is final, or is held in a whole batch with no gap before it and no closing may cut it. Otherwise the
refund is refused with `not_spendable`. So an outpost that keeps its disks never has a refund without its payment.
If a restore has ended a payment's id and kept its refund, a retry takes the payment's fields from the refund's own entry, and is replayed.

**What is left.** If the shop's outpost is lost too, with every other holder of the payment, a third outpost may still hold the refund. That is [a spent credit of which no copy is left](K8.md).
A refused refund has no entry, so its retry gets `lost` once its payment is lost. It pays nothing either way.

**Tests.** `advising.TestNoPaymentIsRefundedThatARestoreElsewhereCouldDrop` and `service.TestARefundsRetryIsReplayedAfterARestoreHasEndedItsPaymentsID` failed before.
The tester's script required the first refund to be accepted. Its adapted copy also goes on after `not_spendable`, and then requires besides that the payment made again can be refunded. It still shows the bug on the fifth release.

**Cost.** After a blackout, a refund of a new payment from elsewhere waits for the backlog before it, as it does when no advice has cleared the payment. A plain payment back needs no wait.
