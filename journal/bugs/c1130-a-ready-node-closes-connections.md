# C1130: a node that had just said that it was ready still closed connections

Area: Checking the fixes

`TestAStoppingNodeKeepsIdleConnectionsDuringItsNotice` failed once in CI, before it had stopped anything. Its first check of a node that had just answered 200 came back with `Connection: close`.

A node that is not ready closes each connection, and goes by a look at its readiness that may be 100 ms old. But `/-/ready` took its status from a fresh look. So for up to 100 ms the two could disagree. 3650af9d has the same code.

A check now takes one look, for its status, its connection and the requests that follow. `TestOnlyANodeThatIsNotReadyClosesEachConnectionAfterItsAnswer` failed without that. The cluster's test is unchanged.
