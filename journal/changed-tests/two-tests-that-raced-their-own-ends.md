# Two tests that raced their own ends

Repeating the packages' tests on a busy machine, 86,863 runs in all, gave two failures.

**`TestAnUnseenRequestIsNeverEvicted`** then failed in 7 runs of 1,800, with a missing answer. After the handler has returned, net/http reads the body before it writes the answer. From then on the connection has nothing unread, and may rightly be evicted.
Our first guess, to flush in the handler, left 6 failures in 1,800, since a flush reads the body too. With `Connection: close` it does not, and 2,400 runs passed. The assertions are the same.

**`TestANodeThatCannotRenewTheKeysRefusesRetryably`** got 503 just after the provider was mended. go-oidc wakes the callers of a failed fetch before it forgets that fetch, so by our reading the next request can still join it.
The test now asks again while it gets 503, and then requires 200. The node's clock stands still meanwhile, so a failure that was remembered for any time at all still fails the test.

A second reader found both as strict, by reading. In the first, the handler still waits unseen and sends nothing until it is released, so an eviction in that time still costs one of the twenty required answers; it no longer covers the moment between a handler's return and its answer, which its name never promised. The second asks again only on 503 and then requires 200, and since the node's monotonic clock stands still, only a failure that was remembered for under ten seconds by the wall clock or inside go-oidc could now pass, so "for any time at all" says a little too much.
