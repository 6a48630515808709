# An image from between a restore and its first start served while the vault hung

**Found by** a tester, a model, on real processes. [restore-outwaits-newer-vault](restore-outwaits-newer-vault.md) has the cause, the fix and the test.
An image of a restore that did without the vault can still serve while the vault is out of reach. The README's known issue on old disks covers that.
