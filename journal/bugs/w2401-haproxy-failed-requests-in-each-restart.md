# W2401: the shipped HAProxy failed requests in each rolling restart

Area: Late data

## How it showed

The manual says that alerts stay on time in a rolling restart. Behind `deploy/haproxy.cfg`, [every one](../a-newcomers-walk.md) held the watermark for a retry horizon. No sample was lost, and nothing paged falsely.

## The cause

HAProxy drops a node after five failed checks, a second apart, and a stopping node serves for three seconds. So it went on sending to the node while it exited and started again. Some requests were refused. Others waited at the starting node, and were ended by `on-marked-down shutdown-sessions` when the fifth check failed.
The checkers have HAProxy configurations of their own, so no test restarted a node behind this one.

## What was tried

Each run restarted the three nodes of a new cluster in turn, under about five writes a second. HAProxy ended TLS, and in the third run also used it to the nodes.

| Configuration | Failed writes, of 117 to 159 | Runs with a hold |
|---|---|---|
| As it was | 2, 2, 2 | 3 of 3 |
| `option redispatch 1` | 1, 2, 0 | 2 of 3 |
| A check that drains a stopping node | 0, 0, 0 | 0 of 3 |

`redispatch` was the first guess, and passed a first run that had only a Prometheus's few writes. It cures the refusals and not the ended requests, and it also [hides a dark route from the probes](t1443-a-dark-way-still-pages.md).

Two more were rejected without a run. With `fastinter`, HAProxy drops the node while it still serves, which ends its requests. A weight of 0% from `/-/weight` does not work over TLS, and would stay after a rollback, since 0.4.0 gives no weight.

## The fix

A stopping node's 503 already has the header `X-Tidemark-Admits-Writes`, in 0.4.0 too. HAProxy now takes that answer as a conditional pass, so the node gets no new requests and keeps those that it has. A paused node is still dropped, after 9 s in one run.
An upgrade from 0.4.0, a rollback and a second upgrade under a real Prometheus then held nothing, and it retried no write.

## The test

`TestHAProxyAsShippedDrainsAStoppingNode`, in `test/e2e`, with the real HAProxy before stand-ins. It gets a 502 with the old file.
