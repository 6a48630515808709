# Rules of the recorded release check were changed with no review

**Found by** a model that read [the check's account](../release-check.md): five rules were changed after storms had failed them.

A tester, a model that had written none of them, judged each against its promise. That check's program is not in the repository, so the tester went by the account, and tried each promise with another recorder on 9b13d523.
**One change had hidden a bug, and three allowed more than they needed to.**

| The change allowed | Verdict | With the strict rule |
|---|---|---|
| An outpost to deny a newcomer's name until the join is final there | Too wide. A newcomer pays once all have heard of it, which can be much sooner | It holds if denials must end with the newcomer's first accepted request |
| A newcomer's opening balances to count as its bank's deposits | Right, by the manual | Tried only at a founder |
| A leaver to unfreeze accounts | Too wide, unless the account is closed and has no open hold | It holds |
| A leaver's holds to end as `released` | Right | It held in 16 retirements |
| A closed account's feed to give dated credits early | **It hid [a bug](retire-shows-dated-as-spendable.md)** | It failed ten times on e175e0c4, and never on the fixed code |
| Any `paid_today_minor` for a closed account | Too wide. Forwarding is a payment, so the figure is known | It holds. Forwarding passes a daily limit |
| A bank to be refused after a restore until it gets a limit | Right, by the manual | It holds for a vault, a last disk and peers |
| Mission time to stand still from `down` to `up` | Right, by the manual | Only read |
| A first rotation to end the admin folder's old token | Right, but only once, and after an upgrade from the fourth release | Only read |

## The other recorder's excuses

The tester judged those too.

- Three covered bugs that have been fixed. They are gone, and the rules hold.
- Two were too wide: for feeds while dates are in doubt, and for the fourth release's `as_of`. They were narrowed, and the rules hold.
- One covered [an early `spendable_by`](spendable-by-before-release.md), which has been fixed since.
- One hid a bug that no list had, `spendable-before-stamp`.
- With rotations, that recorder still passes any `unauthenticated`. So it doesn't check that issued tokens outlast a rotation.
