# X6: a flood of TLS handshakes held every tenant's missing-data alerts

## How it showed

One open connection with a `read` token spares its address from being throttled. 3,000 replayed handshakes from there held a tenant at another address: no page came in two minutes, where 10 s is usual.

## The cause

All handshakes waited in one line. When that was slow, any sender could be stuck in it, so the node reported that it might have missed anyone's.

## The fix

Addresses take turns, so a flood delays only its own. If the slow handshakes are all from addresses that are known to waste them, and that at most four tenants have used in 15 minutes, the node holds just those tenants. Such an address may also fill only half of the budget of connections.

In any other case all tenants are still held. A slow address that wastes nothing may be a real fleet behind NAT, with a tenant that this node has not seen yet, and holding too few would page falsely. Behind a load balancer that passes TLS through, nothing tells senders apart.

## The tests

`TestSlowHandshakesHoldOnlyTheFewTenantsOfAWastefulAddress` and `TestAFloodOfHandshakesDelaysOnlyItsOwnAddress` in `api/conntrack`. The first case is now the slow test `TestAFloodOfHandshakesHoldsNoTenantAtAnotherAddress`. It fails on the old program, and with the fix the page came after 9.6 s.

## What it cost

A node remembers up to five tenants for each address that has used TLS. As a flood begins, one heartbeat may be two seconds late.

## What failed first

Nothing.

## How it was attacked

We tried a load balancer's address and a rush behind NAT, which the test still does. With fifteen heavy tests on four cores, the node once reported that it might have missed anyone, three seconds into the flood. It had probably not yet signed enough handshakes to call the address wasteful. That held every tenant once, and the page came after 83 s. A tenant that floods with whole handshakes, each ending in its token, looks like that rush, and still holds everyone's missing-data alerts. So does a flood from very many addresses. [Known limits](../docs/known-limits.md) says so.

No second reader has attacked it yet.
