# E403: one lost connection stops a standby for a quarter of an hour, though the first cluster answers

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** hang, and so lost data if the first cluster then fails
- **Takes:** an ordinary fault: a connection between regions dies without a reset, and the first cluster's load balancer has TLS with HTTP/2
- **Promise:** A standby copies "a few seconds behind". "After a cut of any length, or a failure on either side, the standby catches up by itself" (docs/regions.md). That page says to use HTTPS.
- **Shown:** 3 of 3 runs. The control, with HTTP/2 off in nginx, passed 2 of 2.

A standby follows one tenant through nginx. The packets of its one open connection are dropped, as when a NAT forgets it or the load balancer fails over. Every new connection works.

With HTTP/1.1 it copies again after 9 s. With HTTP/2 it did so after 941 s, about when Linux gives up the connection. Two shorter runs had copied nothing after 90 s.
`status` says "the cluster that is followed does not answer", which is untrue, and invites a promotion.

## The cause

`NewFollower` in internal/regions/follower.go clones `http.DefaultTransport`, which takes HTTP/2 and sends no pings. `ask` cancels a request after 8 s without bytes, which leaves the connection in the pool.

A node with several shares uses up the connection's streams sooner, and then dials again. That was not measured.

## The fix

The transport comes from [package outbound](../outgoing-calls.md), which speaks HTTP/1.1. A call that is given up closes its connection, and the kernel closes the dead ones that are idle.

## The test

`TestTheCallAfterATimeoutLeavesADeadConnection`, and `TestEveryOutgoingTransportIsMadeInOnePlace`, which failed for this client. The run above now passes.
