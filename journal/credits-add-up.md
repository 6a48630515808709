# Advised and arrived credits add up

A model wrote this entry.

## The problem

An account could spend the greater of its advised and its arrived credits. Behind a backlog neither set includes the other. A fee of 30 arrived and was called `spendable`. An advice then
brought a wage of 100, the account had 100 and not 130, and the fee was `incoming` again. Two recorded storms failed on that.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Call an arrived credit spendable only once every stream has passed it | True for good, but with Ceres dark nothing would be called spendable, which is the case that the feature is for |
| Keep one set inside the other, by holding arrivals back until an advice includes them | Credits would wait up to 24 minutes longer, and for the whole backlog if a silent outpost stopped the advices |
| Keep every arrived credit's stamp | Memory would grow with entries |
| Keep one more sum with each advice: the arrived credits beyond it | Exact. It takes 16 bytes for each advised account, and reads again only the entries beyond an advice |

The sum for a new advice needs entries from disk, so an advice that arrivals have overtaken goes through the step's background work and takes effect a step later.

## What the rule needed besides

- **Chains.** Adding entries to an advice [once let a wage be spent twice](advices-carried-on.md#why-it-was-taken-out). An advice now has four bytes of each stream's chain, which adds 1.6% to a full chunk.
  A credit is added only if the receiver has the same chain and count at the advice's stamp. Anything else raises the fork alarm.
- **Reliance moves to the next advice.** An account spends 130 on an advice of 100 and an arrival of 30, and the next advice has both. A withdrawal would measure the 130 against the first advice, and call that a fork.
- **A withdrawal keeps the new sum** until the arrivals are withdrawn too. My first version dropped it, and a scripted test showed a balance of -30.

## The checks

| Check | Outcome |
|---|---|
| `model/sums.pml`: the sums themselves, with a forked stream | Holds in 7,572 states. Each of its three rules is needed |
| The closing model, where one debit spends both kinds and any one outpost is lost | Holds in 24.7 million states |
| The same, with both payers lost | Holds in 48.0 million states, once the fault below was mended |
| 45 seeds of `TestRandomLossesWhileAdvicesAreOvertaken`, 25 of each storm with credit on arrival, and 10 of two storms with backlogs | One failed, by the checker's fault |

The model's first failure with both payers lost needed no new rule to occur. When two debits had spent one lost credit, the model stamped the cover before the last of them. The ledger goes by the first, and now the model does too.

In seed 115 both of two outposts were lost with no backup. The checker saw a final position fall from 26 to 24, because nothing had told it of two lost `choice` entries. It now learns of them as it does of releases.

## What is left

Choosing `final` again still takes back unspent credits, as a restore does. Stopping the cursors where they are would keep the promise whole, but an operator who ends the choice wants the risk to end too.

## What a second model tried

In 18 simulated runs an account had advised and arrived credits behind a stalled stream, and in half of them had spent some of each kind. Then a payer or the payee's home got old disks or
was restored, or the choice was switched to and fro, while the payers retried. No credit was counted twice. With no vault, the home's own old disks forget the spending, which is a fork.
