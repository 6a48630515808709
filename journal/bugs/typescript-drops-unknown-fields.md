# The TypeScript client dropped fields that it didn't know

A tester, a model, refunded 1.00 with the amount spelled `amount_minor`, as the API's manual spells it. The whole payment was refunded. `tsc` checks for extra fields only in a literal argument.
A misspelled payee's name went unchecked in the same way, and an object given as a key became the text `[object Object]`.

**Cause.** The client left a request to protobuf-es, whose `create` copies only the fields that it knows, and whose writer converts values.

**Fix.** `requireExact` walks the request beside its schema first. It throws a `TypeError` for an unknown property, a null, a value of another type, or a number that may have been rounded. Python's client and the server already refused these.

**Test.** "a field that would be dropped or changed is refused", which fails without the fix.

**Cost.** One more pass over each request. Untyped code that passed extra properties, or an amount as text, now gets an error.
