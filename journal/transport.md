# A transport of our own

Date: 2027-01-01. Status: current.

**Problem.** Votes, probes, points, large answers and files all travel between the same nodes. A probe that waits behind a 100 MB answer is a slow dashboard, and a vote that does is an election.

gRPC was the obvious library. It was not measured; it was passed over because of what would still have been left to write: a connection for each kind of traffic (HTTP/2 streams share one TCP window), a one-way send that never blocks and has a
bound, calls to oneself that skip the socket, and a handshake that checks cluster and node identity. The bodies are hand-encoded bytes anyway. What remained was framing and call numbers, about 200 lines of `internal/peer`. TLS is the standard library's.

Decisions inside it:

- **Five lanes**, dialled on first use and closed when idle, so a large cluster pays only for the pairs that talk.
- **`TCP_USER_TIMEOUT` of 5 s.** Left alone, the kernel backs off retransmission for minutes, and a healed network would stay unused that long.
- **A key derived from one secret** instead of a certificate authority. It cannot tell one node from another, but every node is trusted with all data anyway, and there is nothing to renew.
- **Injected faults hold bytes up; they do not drop frames.** The first sketch dropped frames. TCP never does that in the middle of a living connection, so it would have produced hangs that no real network can, and missed
  what real ones do produce: old messages that arrive after the network heals.
