# Requests that a starved node has not read

Date: 2027-01-01. Status: current, but the immediate silence of a node that cannot catch up [has been replaced](admission.md), and so has [the poll of every connection](resting-connections.md).

**Problem.** A heartbeat says that every request before its time is stored or held. A request was held from the moment that its handler ran. On a node that is short of processor time, that can be many
seconds after it reached the machine, and the heartbeat does not wait its turn: Go runs a timer's goroutine next, and puts those that the network wakes at the back of the queue. One fault test had hinted at this, but its
record could not say whether the requests had waited in the client.

**It was real.** A throw-away probe ran three nodes, one of them an intake confined to one core, with some thousands of connections asking it for `/metrics` without pause. Eight senders noted the time *after* their
request had left them, and a healthy node was asked for the watermark ten times a second. Lateness was 1 s; 35 s a run, on a shared machine.

| Busy connections | Readings past an unanswered request, before | By up to | After |
|---|---|---|---|
| 2,000 | 86 of 332 | 7.7 s | 0 of 329 |
| 4,000 | 111 of 331 | 10.7 s | 0 of 331 |
| 8,000 | 145 of 323, and 121 of 332 | 10.7 s | 0 of 325, and 0 of 332 |

**Options**, of which only the last was built.

1. *Subtract the scheduler's measured lag.* An estimate, and a request takes several turns.
2. *Send a canary through the listener.* It proves that the accept queue has moved, but nothing about other connections, since the scheduler is not fair.
3. *Ask the kernel what is unread.* It misses the likeliest place to be preempted: just after the read.
4. *Ask the kernel, and have each connection mark itself before it reads.* The mark is cleared when it next finds its socket empty, or its request is under a hold. That leaves no place between.

So a heartbeat first notes the time, then waits until `api/inbox` finds the accept queue empty and every connection clear, and only then collects its holds. It replaces a guess, a sleep of 250 ms after a pause.

**A node that cannot catch up** in 3 s sends no beat, and from there fares like one that is cut off: it is lost, watermarks freeze, its roll is called, and it tells its load balancer. That is what happened in all the
runs above, so they traded false pages for delayed ones. It also covers a node without file descriptors, whose accept queue never empties. That used to start freezes but no roll call.

**No client may cause that.** A half-sent header leaves the socket empty, so it counts as the sender's lateness. A client that reads no answers makes its socket unwritable, and is passed over. A handler
reports its request before it waits for anything, but for that second in which a write's token is looked up. And the server no longer offers HTTP/2, where a request changes goroutines twice out of sight.

**A second hole** showed in the simulation. Until its body is decoded, a request was assumed to hold points no older than its tenant's lateness, counted from when it was found. It is now counted from just after the last beat.

**Three more** were found by review, each with a test that failed first. All need a short lateness, or a retry in the last seconds of its horizon.

- A request was reported before its tenant was known, on the ground that a new tenant has no rules. But it may only be new to that node. With 1 s of lateness and a look-up of 6 s, the watermark went 4 s past its point.
  A look-up of over 250 ms now holds the tenant in every partition for as long as it lasts. A token that has to be looked up names no tenant, so the beat itself waits for it, a second at most, and starts a freeze if the request is then turned away.
- A refusal that is kept from its sender for up to a second, to slow its retries, was kept from the watermark too, and the last one's hold could run out meanwhile. It is now reported before that wait and after it.
- So could it while a retry waited for its turn to be read. Such a request now holds the watermark where it is, if the same intake has refused its tenant.

**The cost** is one `poll` of all connections a second: about 1.1 µs of processor time each (`BenchmarkCatchUpWith5000Connections`).
In `tidemark bench --scale 0.1 --nodes 3`, three alternating runs on eight crowded cores, it did not show: 1.61 to 1.72 cores before and 1.60 to 1.86 after, and windows were evaluated after 17.8 to 20.5 s at p99 before, and 16.8 to 18.7 s after.

**Since then** the accept queue need not become empty, and a token names its tenant. Both had let a stranger freeze every watermark: see [Whose connection is closed?](connections.md)
