# A replica that was shut out never heard of the rotation

**Found by** a model, when `cli.TestProductionStolenDisk` failed on four crowded cores. A replica that was down during `keys rotate --now`, and started late, went on with the ended keys.

**Cause.** Its peers refuse it, so only a neighbour's notice can tell it. Once the link was up again, notices went to one address, and a replica passes on only a notice that is new to it.

**Fix.** The notices that follow a rotation go to each of the far end's addresses. Where no link leads back, the last relay does that, and for the urgent notices too, since it can't tell them apart.
The first fix left relayed notices out, which a model noticed by reading. That mattered only while the last relay had not itself heard of the rotation, since its own notices went to every address.

**Test.** `cli.TestAReplicaThatIsShutOutHearsOfTheRotationHoweverLateItStarts`, on real processes. `link.TestARelayedNoticeGoesToEveryAddressOfItsReceiver` fails without the second fix, which was not run on real processes.

**Cost.** After a rotation, notices take up to 0.02% of a link for each address, where they took that in all. While a rotation lasts, a relayed notice takes up to 0.5% of the last link for each address.
