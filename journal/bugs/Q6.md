# Three of four with two old disks lose what the vault lacks (Q6)

**Found by** a model, while it checked the design in Spin. It is still open, and a model wrote this attempt.

**How it shows.** A1, A2 and B3 acknowledge a payment while B4 is down. A's storage is put back to a snapshot, and A1, A2 and B4 start. After 30 s they go on, without the payment unless the vault has it.

**No rule can avoid that, and still go on with three.** The three disks and the vault then hold exactly the bytes of a run in which the power failed at the moment of the snapshot. In that run three of four must go on, so they do in this one.

| Tried on paper | Why it fails |
|---|---|
| Have B4 remember how far its peers had come | It was down, so it heard nothing |
| Use the witness | A reboot empties it, and a power cut is the case that three of four is for |
| Compare the disks' ages with the clock | The other run may have been dark for as long |
| Acknowledge only what the vault has | Every payment would wait for the store, and the test puts the vault back too |
| Always wait for the fourth | It ends the promise that three of four come back by themselves. An operator would then vouch, with the same risk and no fence |

Two old disks of four are no minority. The fourth replica keeps its data for `backup compare`, as `cli.TestLimitThreeOfFourWithTwoOldDisksLoseWhatTheVaultLacks` shows.
