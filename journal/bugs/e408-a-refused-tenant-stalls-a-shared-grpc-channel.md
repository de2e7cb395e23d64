# E408: a tenant over its rate stalls its neighbours on a shared gRPC connection

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (isolation)
- **Takes:** a rare combination: tenants share a connection, as through a gateway or a proxy that speaks HTTP/2, and one is refused over 50 times a second
- **Promise:** "Each tenant has limits, so that its mistakes cost its neighbours nothing" (docs/limits.md). "No handler can hold up another's frames" (internal/api/h2).
- **Shown:** 2 of 2 runs with Node's client, and once by hand with gRPC's C core. The control, with a connection for each, passed 1 of 1.

A tenant is over `max_points_per_second`, and keeps ten exports of 4,000 points under way, each sent again at once. A neighbour without limits sends the same export.

| The neighbour's connection | Its export takes |
|---|---|
| Its own | 10 ms |
| Shared, Node | 3.7 s |
| Shared, C core | 0.4 to 2.7 s |

A Collector gives a gRPC export 5 s by default. With a pause of 3 s between retries the neighbour was not slowed.

## The cause

A stream's window was also the connection's, so one unread body took it all. A refusal that is kept back leaves its body unread meanwhile, and so does every other wait before the body.

## The fix

The connection's window has room for all 64 streams' windows, so no wait of any handler can stall another. A stream begins with 64 KiB, and gets 256 KiB once its handler is reading. Bodies that lie unread are charged to the connection's budget.

| Option | Verdict |
|---|---|
| Drop a refused body before the wait | On paper: it mends one wait of five |
| 4 KiB for a new stream, within the old 256 KiB | On paper: nearly every export would take a round trip more |
| **Room for all, and a charge** | Kept. An export of over 64 KiB takes one round trip more |

## The test

`TestBodiesThatLieUnreadKeepNoOtherWaitingAndAreCounted` in `internal/api/h2`. The outside test passes.
