# Every outgoing call goes by HTTP/1.1

Date: 2027-01-10. Status: current.

Six places made an HTTP client, and most took HTTP/2 over TLS. A timeout there cancels a stream and leaves the connection in the pool. So one connection that died without a reset stopped all pages for 965 s, a standby for 941 s, and every watermark for 238 s (E401, E403, E407).
The same faults cost 19 to 33 s, 9 s and nothing with HTTP/2 turned off at the server.

| Option | Outcome |
|---|---|
| HTTP/2 with pings | Ruled out by argument. The probes of the load balancer would still fail for some seconds, which holds every tenant. A lost ping also fails a post with a new kind of error, after which the post may still arrive, and the dispatcher knows only timeouts as such |
| HTTP/1.1 alone | A timeout closes its connection. But a pool may have 32 dead ones, and each costs a retry |
| HTTP/1.1, and TCP's probes every 5 s | Chosen. The kernel closes all idle dead connections within 20 s |
| TCP's user timeout as well | Not taken. Linux also applies it to a server that is alive and slow to read, as under a large import |

`internal/outbound` makes the transport, and a test of the layout refuses any other. The four runs that showed these bugs and E404 pass.

## The cost

Calls that overlap need a connection each. A server that speaks only HTTP/2 cannot be called. A break of over 20 s ends a call that is waiting for its answer.
