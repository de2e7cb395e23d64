# X16: a sender that was stuck in another tenant's flood of handshakes was paged for

Area: Tenants, strangers and overload

## How it showed

A second reader found this in the first fix of [X6](x6-handshake-flood-holds-all.md), before any release had it. One tenant flooded a real node with TLS handshakes. Another tenant's host then tried every second to send from the same address, as it would behind NAT. Its writes failed, and `absent_over_time` fired for it, in an answer that was marked complete.

## The cause

The node held only the tenants that it had seen at a flooding address in the last 15 minutes. It also closed that address's new connections once half of the budget was used, because "its tenants are held already". But a node has seen nobody after a restart, nor senders that come over from another node, nor those that send seldom or whose address has changed.

## The fix

That part of X6's fix is undone. While handshakes are slow every tenant is held, as before, and no address is cut off at half of the budget. Addresses still take turns.

Asking the other nodes whom they have seen at the address would have covered a restart and a failover. It would not cover an address that is new to the tenant, and no memory could.

## The tests

`TestASenderThatIsStuckInAFloodOfHandshakesIsNotPagedFor`, a slow test in `test/cluster`, is the first case. It failed with X6's first fix, and passes now, as it does on the program from before that fix. `TestSlowHandshakesHoldEveryTenant` in `api/conntrack` checks the hold itself.

## What it cost

X6 is open again.

## What failed first

Nothing.

## How it was attacked

We repeated the case with a stranger in the flooding tenant's place. That showed [X17](x17-throttled-with-a-stranger.md).

A second reader read the change of its tests, and ran the test of the hold five times, but tried no new flood.
