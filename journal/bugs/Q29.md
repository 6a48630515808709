# One account's feed left out pending entries that were overtaken

A model found this in a review of changed tests. [Q116](Q116.md) has the cause, the fix, the tests and what is left.
