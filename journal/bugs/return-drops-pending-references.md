# A return dropped its payment's pending references

A second model, which checked a record of requests against the promises, found [the same bug](return-loses-its-references.md) in ordinary traffic. That page has the cause, the fix and the test. A model wrote this.
