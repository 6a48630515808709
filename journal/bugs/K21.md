# A cut uplink shows as up for a round trip

This is a limit, and no rule can fix it. A model [noted it](../link-states.md) while it wrote the states of links.

## Why no fix exists

Take two runs that differ only in that, from noon, one loses every datagram that Earth sends to Mars. The light time is 20 minutes. Mars receives the same in both until 12:20, and so sends the same.
Earth therefore receives the same until 12:40, and no relay is faster than light. Until then Earth must show the same state in both runs.

| Rule | Outcome |
|---|---|
| Call a link up only on news that is under a round trip old | Every far uplink is "not known" for ever, which hides a whole blackout too |
| Guess from the opposite link | It says nothing of a cut in one direction. It was once in use, and called working links dark |
| Give the receiver's last word, with its time | Kept |

## What was fixed

The API, the console and `status --json` gave that time, but the table of `status` said just `up`. It now has the column `AS OF`. `cli.TestALinkHasTheStateThatItsReceiverGives` failed before.
