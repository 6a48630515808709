# Small faults of restores, vaults and the roster that are left

Testers, all models, noted these without a script. Another model went through them by reading, and ran none on real processes. Those that were fixed have files of their own.

| Fault | Outcome |
|---|---|
| After the sheet of `backup compare` has paid a row, a retry with a `payee_name` gets `key_reused` | [Fixed since](lost-row-forgets-name-and-wait.md) |
| For up to 10 s after a running outpost's vault is put back to an older copy, a cancellation answers `stored` | [Fixed since](put-back-vault-called-whole.md) |
| One flipped bit in a file that two snapshots share leaves neither whole | Left. The vault has one copy of those bytes, and the restore refuses rather than guess |
| A contact plan with no column of rates or delays is refused | The manual was unclear. The refusal keeps a column in other units from being ignored |
| `backup compare vault` compares the running lineage with itself once the earlier ones are pruned | Left. Only lineages of which nothing was dropped are pruned, so the answer is true |
| A site has no vault, so another admin folder keeps the old one after `outpost move --vault` | Not changed. A vault is a setting of the network file, and the steps of a move now say to copy it |
| Edits by hand to a moved outpost's addresses are overridden while the file has an older `edition` | [Refused since](edit-from-before-a-move-ignored.md) |
| An account that is opened under a lead is `unknown_payee` elsewhere for that long | Left, as is the same during a conjunction's promise. A payment must sort after its payee's opening, which is stamped ahead. No promise is broken: the refusal moves no money, its key keeps that answer, and [the manual](../../docs/waiting.md) says when to pay again |
