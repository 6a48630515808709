# Back signed the next person in

**Found by** a model that tested the console as a holder.

**How it showed.** The holder went to `/healthz` of the same replica, and then to another site. Pressing Back twice showed their account, and could pay.

**Cause.** The tab kept the token for any next page of the same origin, and took any arrival from there as having stayed.

**Fix.** Only a reload, or entering the same address again, counts as staying, both on leaving and on arriving.

**Test.** `console.TestBackFromAnotherPathSignsNobodyIn`.

**Cost.** Entering the replica's bare address, which leads to the console, now signs the holder out.
