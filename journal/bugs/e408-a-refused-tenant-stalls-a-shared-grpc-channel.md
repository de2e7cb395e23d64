# E408: a tenant over its rate stalls its neighbours on a shared gRPC connection

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

A tenant over its rate stalls its neighbours on a shared gRPC connection. No test shows it yet.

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

`windowBytes` in internal/api/h2/conn.go is both a stream's window and the connection's, so one unread body takes it all. `Intake.accept` sleeps for `TarpitDelay` in `reportLate`, and `exchange.drain` reads the refused body only afterwards. Sure of the window and the sleep, by reading and by the two controls.

RFC 9113, 5.2, has two windows so that one blocked stream does not stop the others.

## The same mistake elsewhere

By reading, every wait before the body does this: `keepBack`, `awaitUnread`, a new tenant in `findTenant`, and an unknown token. Give a stream only a part of the connection's window until its handler reads, or drop a refused body before the sleep.
