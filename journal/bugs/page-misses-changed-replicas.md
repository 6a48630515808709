# An open console lost an outpost whose replicas had changed

A tester, a model, found this in Chromium. A page never called an added replica, and was out of contact for good once its own replica was removed.

**Cause.** A page's content security policy names the replicas that there were as it loaded. The replicas also refused calls from a removed replica's origin.

**Fix.** A page reloads itself when that would reach a new replica, once nobody has touched it for a minute. The tab keeps its token and any payment in doubt.
A removed replica's origin stays allowed. That gives its next owner nothing, since every call needs a token that only the tab has.
If the page's own replica goes before it could reload, and no other that it knows answers, it names the new addresses. A policy that allowed any host was rejected.

**Test.** `console.TestAnOpenPageFollowsTheReplicas`.

**Cost.** A half-typed form that is left alone is emptied when a replica is added.
