# The checker lacked rules for remade payments' refunds, rotations and changes of replicas

**Found by** a model that read the journal against the checker. [Another judged](review-of-changed-tests.md#three-earlier-easings) the excuses that the checker had gained around restores.

**Cause.** Refunds were summed by the id that they name, and a payment that a restore makes again has two. Rotations and changes of replicas make no entries, and the checker knew only answers and histories.

| Rule | Requires | Test |
|---|---|---|
| `refund` | If a remade payment is refunded under its new id, those refunds and the ones under its old id together don't pass it | `check.TestRefundsUnderAPaymentsOldAndNewIDsAddUp` |
| `rotation` | A replica uses only keys that a rotation asked for, so a plain rotation ends no token and none comes back. It never goes back, and once faults end it has every rotation that a majority took | `check.TestRotationsAndChangesOfReplicas` |
| `replicas` | Once a change is called over, every replica that has applied as much has the chosen members, but for the one that the next change adds or removes | The same |

The simulator shows the checker each running replica's keys and members every 150 ms of a storm, and at its end. The new rules found no breach in CI's seeds.

**What is left.** The trial on real processes neither rotates keys nor changes replicas. `verify` can't tell which entries were remade, so it doesn't add up their refunds.
