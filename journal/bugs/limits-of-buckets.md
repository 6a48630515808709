# Some S3 stores could not serve as a vault

**Found by** a model that reviewed the vault against its S3 library. None was seen on a real store.

| Fault | Outcome |
|---|---|
| A store that answers `If-None-Match` with 501 took no object | The condition is left out once a store has said so. Nothing rests on it. `vault.TestAServerWithNoConditionalWritesIsAStore` failed before |
| Each object took three requests in a row, so at 200 ms each a command could wait over a second | The look at the marker after one object also serves the next, if it is no older than a look takes. `vault.TestOneLookAtASlowStoresMarkerServesTwoObjects` failed before. By arithmetic, the second now holds up to about 300 ms |
| `AWS_SESSION_TOKEN` expires | A process's environment can't change, so the keys may now come from the file that `AWS_SHARED_CREDENTIALS_FILE` names. By its source, the library reads plain keys from that file for each request. It is given no chain of providers and no default path, so it asks no metadata service. `vault.TestABucketTakesUpARenewedSessionToken` uses a mock that ends a token |
| A bucket with versions frees nothing | Not changed. Its owner chose to keep what is deleted, and the bucket's own rules can expire that |

**Cost.** None. The look after each object, which decides whether it counts as stored, is as before.
