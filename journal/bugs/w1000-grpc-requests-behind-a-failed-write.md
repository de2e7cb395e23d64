# W1000: gRPC requests behind a failed write were never seen

Area: Late data

**This bug is fixed.** The watermark could pass a request that had reached the node. No false page was seen, and none was looked for.

## How it showed

A node was behind with reading a connection, whose client then reset it, as a load balancer does when it ends a session. The first thing that the node could not send, an answer or that to a ping, ended the reader.
The requests that still lay in the socket were dropped, so nothing told the heartbeats that their sender would be back. In the test, one of twenty was seen.

It was found by reading [the server of gRPC's port](../a-server-for-grpc.md), but is older. With `net/http` the same test also sees one of twenty.

## The fix

After a failed write nothing more is sent, and the reader goes on to the end of what has arrived. The requests' contexts are cancelled, so the intake reports them as abandoned and their tenants wait for the retry.
A client that is still there, and takes nothing for two minutes, loses its connection at once as before.

## The tests

`TestAStreamIsSeenThoughItsClientHasGoneAndCannotBeAnswered` in `internal/api/conntrack`, and `TestARequestThatCannotBeAnsweredIsCancelled` in `internal/api/h2`.
