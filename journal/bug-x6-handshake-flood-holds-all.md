# X6: a flood of TLS handshakes holds every tenant's missing-data alerts

**This bug is open.**

## How it shows

One open connection with a `read` token spares its address from being throttled. 3,000 replayed handshakes from there held a tenant at another address: no page came in two minutes, where 10 s is usual. Alerts whose series arrive still page on time.

## The cause

While handshakes are slow, any sender may be stuck among them, so the node reports that it may have missed anyone's.

## The test

`TestAFloodOfHandshakesHoldsNoTenantAtAnotherAddress`, a slow test in `test/cluster`, is the first case.

## What was tried

Addresses now take turns, so senders at other addresses get through a flood. That part stays, and `TestAFloodOfHandshakesDelaysOnlyItsOwnAddress` in `api/conntrack` covers it.

The node also held only the tenants that it had lately seen at a flooding address, if those were four or fewer. The page then came after 9.6 s. But a second reader showed that this paged falsely, which is [X16](bug-x16-unseen-tenant-behind-a-flood.md), and it was undone.

It had also been no defence against intent. The same token could end each handshake with a request, which looks like a fleet's rush, and still held everyone. And a starved node once held everyone as the flood began, before it had signed enough to call the address wasteful. That page came after 83 s.

## Why no rule on the node can mend it

Take this bug's test and X16's. In one the host has died, and in the other it is stuck in the flood. The node sees the same in both: the host's series stops, and there are more handshakes from one address than it can sign. Nothing in an unfinished handshake says whose it is. So it must page in both cases or in neither, and a page may be late but never false.

A fix needs evidence from outside, such as a list of each tenant's addresses. Until then, have a load balancer end TLS, and limit each client's rate of connections there.
