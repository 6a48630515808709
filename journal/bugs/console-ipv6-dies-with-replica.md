# With IPv6 addresses, the console reached only its own replica

**Found by** a model that tested the clients.

**How it showed.** When the replica that served the page died, the page said that the outpost did not answer.

**Cause.** The grammar of a content security policy has no IPv6 literals, and no `_` in a host. The browser dropped those sources.

**Fix.** For such an address the policy names the scheme and the port. The page itself calls only its outpost's replicas.

**Test.** `console.TestThePolicyLetsThePageReachAnIPv6Address`.

**Cost.** In such a network the policy allows any host on that port.
