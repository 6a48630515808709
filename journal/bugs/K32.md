# A rebuilt outpost accepted a neighbour's ended keys

A model listed this while it read the manual against the promises. An outpost that had lost every copy of a neighbour's `keys rotate --now` accepted the stolen keys until it heard that neighbour's notices.

## Cause

A new folder named every neighbour's first keys, even if the admin folder that wrote it had ended them.

## Fix

The admin folder now writes the card of each neighbour's last `--now`.

It is still open if another admin folder made that rotation, and no fix is possible there. The rebuilt outpost then holds exactly what it would hold had there been no rotation, and the thief has every secret that the neighbour had then.
So it can't refuse the thief without also refusing a sound neighbour that never rotated. The neighbour's first notice ends that.

## Test

`folder.TestARebuiltOutpostRefusesItsNeighboursEndedKeys` fails without the fix. `TestLimitARebuiltOutpostAcceptsKeysThatAnotherAdminFolderEnded` shows what is left.

## Cost

None.
