# What if a link is cut?

Date: 2027-01-01. Status: current.

**The problem.** With the link between two nodes cut, every partition keeps a majority. Yet each end refused the writes whose leader was the other, until the link was mended. Those refusals held
the tenants' watermarks, and `tidemark status` showed nothing. Only heartbeats went round the cut, by a detour of their own.
A node that could not reach Alertmanager kept its partitions' pages to itself for as long as that lasted.

## Between nodes

**What won.** The RPC layer makes the connection through a third node, which only copies bytes. No protocol above it knows. The heartbeats' detour and its rule that only direct answers make a node ready are gone.

| Option | Why not |
|---|---|
| A detour in each protocol | Writes, queries, read indexes, watermarks, the catalog and Raft would each need one. |
| Move leadership to nodes that all can reach | With three nodes one would lead everything, and queries and the catalog would still need a detour. |
| Relay each call, not the connection | The relay would have to be trusted about who is calling, and would need its own queues, limits and cancellation. |

None of these was built.

**When to move.** A cut link, a paused node and a slow answer all begin as silence, and closing connections would harm the last two. So after 1 s of silence the peer is pinged, after 0.5 s more a relay is tried,
and only if that works and a direct connection then fails for 1 s do the connections move. That is 2.5 s. The limit was 3 s, since a partition takes an intake for lost at the fourth missed heartbeat.
The first version took a completed hello as proof of a direct path, and never moved when only the answers were dropped. It now sends a ping on the new connection.

**Why reads stay complete.** A read counts the answers of a majority of replicas, and rests on knowing which replica answered and that it answered after the read began. TLS and the hello run from end to end through the relay,
so both hold as they do across any router.

**Why splits are still seen.** An intake suspects a split when nodes that do not refuse connections, and answer by no path, hold half of some partition. It used to mean "neither directly nor through one other node", and still does.
A relay that refuses a connection is not taken to mean that the node behind it has stopped. A firewall that rejects packets on one link, which used to look like a dead node, is now routed round as well.

## To Alertmanager

**What won.** After a post fails, the node and four others post an empty list of alerts, and later posts go through the first that succeeds. Sending the real alerts through several nodes at once
would be quicker, but a slow copy could arrive after the resolution and page again. Giving up leadership would move every partition for the sake of one tenant's Alertmanager. Neither was built.

Two things went wrong on the way:

- The first version let other partitions post directly while one looked for a relay, and each lost another 10 s timeout. The slowest page took 37.9 s.
- Deliveries were recorded under the hash of Alertmanager's URL. Once the fault test gave each node a URL of its own, a new leader sent as firing what the last had resolved: 2 double pages in a rolling restart,
  and up to 134 in a mixed run. The cluster's Alertmanagers are now known by their place in `--alertmanager`.

## Measurements

Seconds from a window's end to its page. Good health gives 16 to 17.

| Fault | Simulation, one seed, p50/p99/max | Three real nodes behind HAProxy, six pages |
|---|---|---|
| A link is cut | 16.6/16.6/16.7 | 16.2 to 16.3. No write failed, and every node had taken one 2.5 s after the cut. Before, one end took none in 5 minutes. |
| Packets to Alertmanager are dropped | 16.6/26.7/26.8 | 16.3 to 27.5, with two nodes of three cut off. Before, their pages had not come after 5 minutes. |
