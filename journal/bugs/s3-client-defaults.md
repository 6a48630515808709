# The S3 client chose its own host, gave up on a conflict, and could send unsigned

A model found the first, third and fourth faults by reading minio-go 7.4.1. The model that fixed them confirmed each with a transport that records requests and sends nothing. No request has been sent to AWS.

## Cause

| Fault | In the library |
|---|---|
| `s3.eu-west-1.amazonaws.com` became `s3.dualstack.eu-west-1.amazonaws.com` | `New` turns dual-stack on for every AWS endpoint |
| With another region set, or one that the library doesn't know, requests went to that region or to us-east-1 | `makeTargetURL` picks the host from a table, by region |
| A 409 failed a put, although AWS's reference says to try it again | Neither the status nor `ConditionalRequestConflict` is in its lists of what to retry |
| A profile with no keys sent requests unsigned | The file's reader gives empty keys without an error, and the signer skips those |
| A `credential_process` that hung held every request after the first | It runs without a context, under the lock that later requests need. Our first test made one request and passed without a fix, and our first fix waited on a context that never ends |
| A missing file of keys was taken for a missing vault or object, and a delete then counted as done | Its error is `os.ErrNotExist`, which we passed on |

## Fix

Dual-stack is on only if the endpoint's name says so. The transport refuses a host outside the endpoint's region. It compares the end of the host's name, since a reviewing model got past a search for the region with a bucket named `vaults-eu-west-1`. `s3.amazonaws.com` names no region, and still leads to the bucket's own.
A put is tried three times on a 409. The profile's keys must come within five seconds and must not be empty, and their errors are not wrapped.

## Test

Each test in `replica/vault/s3_client_test.go` fails without its fix.

## Cost

An AWS endpoint that contradicts `region` or `AWS_REGION` used to work, and is now refused. So is an AWS region that is newer than the library, which never worked.
