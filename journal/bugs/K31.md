# Clients trusted a stolen disk's certificate for two years

A model listed this while it read the manual against the promises. After `keys rotate --now`, whoever could answer at the stolen replica's address got clients' tokens. The next `keys rotate` even sent the new keys there.

## Cause

Only replicas checked a certificate's generation.

## Fix

The rotation adds a line to the admin folder's `ca.crt`, which names the outpost and its first good generation. The commands and all three clients refuse earlier certificates. It is in that file so that there is nothing new to hand out, and other readers of PEM pass over it.

A revocation list would need every serial number, which no folder keeps. An outpost's own admin folder also could not sign one for certificates that the network's folder made.

Browsers and other TLS libraries don't read the line. That was fixed later, by [a root for each outpost](../roots-and-moved-keys.md), with `folder.TestAPlainTLSClientRefusesAnEndedCertificate`.

Three limits remain. A plain rotation still lets an old disk copy the tokens on record, since keeping tokens is its purpose. Link keys have no forward secrecy, and an admin folder's own keys can't change; both would be new features.

None has a line in the known issues, since they break no promise. The manual says that a plain rotation [leaves tokens copyable](../../docs/formats/rotation.md#tokens-and-certificates), and sends you to `--now` after a theft.
It says that an admin folder's keys [can't be changed](../../docs/operations.md#change-keys). It doesn't claim that recorded datagrams stay secret from whoever later takes a disk, which has the history anyway. No fix was tried for these three.

## Test

`cli.TestAStolenDiskGetsNoCallOnceItsKeysHaveEnded` fails without the fix. The Python and TypeScript packages each have such a test.

## Cost

Over TLS, another rotation no longer lets in a replica that `--now` shut out, since nothing tells it from the thief's. Its new files must be copied by hand.
