# Fine print: how a node is shared

The constants and rare cases behind [the manual's page](../../docs/sharing.md), whose headings these follow.

## When the processors are short

Queries and groups are rounded up to one, and catching up to half a core. Writes that wait are not decoded, which costs little. From 32 ms on, rules look at their watermarks only every 5 seconds.

An intake that is slow to read its requests repeats its last heartbeat, so it goes on serving, and watermarks stay behind what it has yet to read. After 15 seconds it counts as lost.

## Between tenants

A tenant's *usual* rate is its average processor time over 20 seconds, and one that uses more than twice that is *surging*. If it has to wait meanwhile, it counts as surging for 20 seconds more, and for as long as its excess has to wait.
For 40 seconds after a start or a silence, and for as long as the backlog then keeps writes waiting, nobody has a usual rate yet, so all live writes are in the first class.
A surging tenant whose writes wait over a second is *throttled*. Its late writes then hold [its watermark](../../docs/watermark.md) as a refusal does, for all of its senders together, and for up to half of its retry horizon, or all of it after a slow answer.

**Who goes first.** Among queries and rules, the tenant that has lately used least. Once under way, dashboards take their turns before rules, though rules keep a fifth of the time.

Writes go in the order in which they came, except that each counts as half a second later for every tenfold
of its tenant's recent use. So a backlog delays large and small tenants about equally, and if some writes must be refused, they are those of the tenants that use the most.

**How much may be under way.** Each queue lets only so much work start, and tenants share that by the rule above. All backfill together leaves half to live writes.

| Queue | What may be under way |
|---|---|
| Writes | A sixteenth of `--memory`, and 256 MiB at most. |
| Writes that wait for a slow partition, or for one to record the intake's heartbeats | An eighth of `--memory`, and 1 GiB at most. From a quarter of that, the latter wait unread. When it is full, a write for a partition that has lagged for 3 s is refused. A partition lags if it takes half a second, and four times as long as the quickest quarter do. |
| Comparing retried points with the stored ones, at a leader | One batch for each 256 MiB of `--memory`, and at least three. As many again may wait for the bucket. |
| Early passes | 64, and 64 more that have waited an interval or belong to a group that is catching up. |
| Decoding writes | Two requests for each core, of which one tenant may have half. The tenant whose decoding has lately taken least goes first. |
| New series, at a partition's leader | 16,384. Further ones delay only their own sender. |
| The work of queries and rules | One turn of a millisecond on each core but one, so small queries do not wait for large ones. |
| [Queries](querying.md#when-there-are-too-many) | `max_concurrent_queries`, and only a few large ones for each tenant. |

**Who is refused.** A queue holds 8,192 requests, of which 2,048 may be one tenant's.
While a tenant's oldest write has nearly used up its time, its new ones are refused before their bodies are read.

A late answer to a query is worth little. So while 256 of a tenant's queries wait, and for 10 seconds after one has failed for waiting, its newest goes first, and those that have waited 2 seconds are refused.

A write has its answer within 9 seconds of its body's arrival, or 10 if [a 503 is kept back](sharing.md#senders-that-retry-too-fast).

## Floods

A tenant that suddenly uses far more processor time is *paced*: it is slowed down to what the node can spare. Its writes, its queries and its rules are each paced separately.
That begins well before the node is full, and goes by the *pressure*, `tidemark_processor_pressure`: the fraction of the time in which work has to wait for a processor at all.

- A tenant may always use twice its usual processor time, or a quarter of what all the others use.
- Beyond that it has a burst of 100 ms for each core. Then it gets a 64th of the node's cores (a 192nd for writes), divided by the pressure. That is all of an idle node, and very little of a busy one.
- A third of the cores is divided between the tenants' dashboards, in proportion to their series on the node. No tenant's dashboards are paced below that part, even just after a start, or together with those of others.
- A tenant whose writes return after 10 seconds of silence, or first come after a start, has 40 seconds to show what is usual for it. Meanwhile it may use twice what was usual before, if that was within the hour, or its part of a third of the cores by the series that it had when it returned. That is its share of the node's series, or of the cluster's if that is larger and at least 1%.
- All large queries together are paced like four tenants, and so are all alerts that are posted to pagers. The queries have the largest tenant's part on top of that.
- A tenant that has a node to itself is not paced.

A flood that is being paced becomes the tenant's usual rate only over minutes, and never while it saturates the node. [The journal](../scheduler.md) has the measurements.

## Senders that retry too fast

A saturated node varies `Retry-After` among the senders that it refuses for `overload` or `unavailable`, so that about 250 a second come back for each of its cores.

Some senders ignore that header, and could become a load of their own. So a node gives a tenant only 50 prompt refusals a second, with a burst of 500, and a body counts once more for each 64 KiB.
Beyond that it keeps each 503 back for up to a second.
While the senders that it has refused are due back over 10 seconds ahead, it also answers no `overload` sooner than 4 seconds after the request came, whoever's it is.

## Memory

What it counts as in use is what it can't do without: the program, its live heap, and its series and newest points.

Work under way takes its memory from pools, which tenants share by the rule above. Each pool is a fixed share of `--memory` until the node uses half of its memory, and then shrinks with what is free.

| Pool | Share | When it is used up |
|---|---|---|
| Bodies of writes, as they arrive | an eighth | 503 `memory` |
| Decoded writes | a quarter | 503 `memory` |
| Writes that a partition's leader is replicating | a sixteenth | The node that took them sends them again. |
| Queries, rules and their sandboxes | a quarter | A query gets 422 `memory`. A rule starts again in a reserve, one at a time, which may take what is free. |
| [Answers kept for a refresh](../../docs/querying.md#refreshed-panels) | a 64th | The answer is not kept. |
| A [pager's](../../docs/pager.md) notifications under way | a 16th, and a 32nd for those that have failed before | The notification waits a second. |

The pools of writes never shrink below a sixteenth of their size, so points of existing series have a way in, in small requests. From 90%, a tenant waits while its unsaved points, beyond 80 bytes a series, take 1% of `--memory`. What its rules write never waits. [Connections](../../docs/sharing.md#connections) are also bounded by what is free, and the log's entries under way by an eighth of `--memory`.

What tenants keep beside their series is bounded for all of them together. Exemplars, descriptions of metrics, dashboards, and the pagers' alerts, silences and notification logs each have a 16th of `--memory`.
Of each a tenant may keep as much as it leaves free, up to its own limit, and always 16 KiB ([a pager has more](../../docs/pager.md#limits)). Beyond that its oldest exemplars and descriptions make room, and the others are refused.

Pending and firing alerts have an eighth, kept selections a 64th, and parsed rules two fifths. All of these shares are ceilings, and nothing is set aside for them, so they add up to more than `--memory`.

A new series counts as 1,000 bytes, or more if its labels are long or few other series share them. That excess counts once for each replica, until the series exists.
Once it exists, it counts as what it takes, and 112 bytes for its unsaved points count as taken even while they are free.

From 75%, a tenant holds *little beside the largest* if it has under an eighth as much, and no more than half of what is left below 90%. At 90% a tenant may grow to half of the largest, and that falls to nothing at 95%.
Those under a 200th of `--memory` go on at any level, until together they hold a 16th. A leader knows how full its followers are, but judges tenants by what they hold on its own node.

After a burst of new series, their memory comes back 20 to 30 minutes after they fall idle.

## Connections

The clients of a node have a *budget* of files and of memory. They may have three quarters of the process's limit on open files, less the node's own files, and always an eighth of that limit.
They may hold as much memory as is free, and a third of `--memory` at most.

| A connection is charged | For |
|---|---|
| 32 KiB, and as much again with TLS | being open |
| 16 bytes | each byte of headers that are not finished yet |
| 4 bytes | each byte of a query's or a deletion's parameters |
| 1 MiB | an answer that its client is not reading |

A connection belongs to the tenant that last used it. Until then it is anonymous, and anonymous clients are told apart by address.

- **From four fifths of the budget**, the answers to tenants with many connections say `Connection: close`, so any number of agents can take turns. While more than 32 anonymous clients are connected, each gets one answer, and their headers beyond 8 KiB are read slowly.
- **A request whose URL is over 8 KiB** is the last on its connection, since an idle connection would keep it in memory.
- **At the budget** the node goes on accepting, and closes other connections. Tenants lose some only while they hold over seven eighths together, and anonymous clients keep the rest. Within each class the client that holds the most loses
  first, beginning with its costliest and longest silent connections. A new connection has 250 ms to send its request, unless the accept queue is filling up.
- **A write that has reached the machine is never dropped unseen.** Its connection is closed only once its tenant is known, and that tenant's watermark then waits for the retry. No other tenant's does.
- **If the kernel's accept queue is half full**, senders may be turned away where the node cannot see them. When one tenant opens those connections, its [alerts wait](../../docs/on-call.md). When many do, or clients without a token, every tenant's alerts wait.
  If it stays full for three heartbeats, whoever fills it, every tenant's alerts about missing data wait.
  When anonymous clients do, no alerts wait: see [security](../../docs/security.md#limits-of-all-this).

With TLS, handshakes take turns on half of the processors. Those that have begun go first, and then the others, one address after another: in order while few wait or the node can sign them all within a second, and else the newest first. One that has not begun after 8 seconds is closed, and so is one whose client has gone.
So a fleet that reconnects all at once gets in as fast as the node can sign, though some of its agents need several attempts.

A request's headers may have 256 KiB, or an 8,192nd of a `--memory` under 2 GiB, and always 32 KiB. They must arrive within 10 seconds, and its body within a minute.
The peer port keeps at most 256 connections that have not finished their handshake, each for 3 seconds at most. [The journal](../connections.md) has the measurements.
