# P16: the senders of a lone tenant page if they reach no node

Area: Checking the fixes

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). A whole source's silence is awaited without any other sign. The rest of this page is about version 8 and before.

**It stayed open, and no fix is possible for what is left.** The waits that ended after ten minutes are [fixed](f2-waits-ended-on-a-timer.md), and so are [two cases that leave a sign](h16-health-checks-that-stopped.md).

## How it shows

In the story `late-unreached`, a cluster has one tenant, no `--external-url` and no health checks. For a minute no sender reaches any node. A host that was only late paged 39 s into that.
The same happens with two tenants, and with health checks or probes that go on while the senders' own way is cut.

## The cause

An outage is noticed when probes fail, when health checks stop, or when three tenants fall silent together. Here the nodes get none of those signs.

## The test

`TestALoneTenantWhoseSendersReachNothingPagesNobody`, in the simulation, and the story itself.

## Why no fix is possible

Take two histories that are the same up to a time *t*.

- In the first, the hosts lose their power at *t*, for good.
- In the second, a firewall on their side rejects their packets from *t* until *t* + *d*. They go on measuring, and deliver everything afterwards.

Until *t* + *d*, every node gets the same packets in both: none from the senders, and the same probes, checks and heartbeats. Nor can a node ask, since senders listen on no port that it knows, and a packet sent down an old connection would go unanswered in both.
A node acts on nothing else, so it does the same in both until then.

In the first, the brief demands the page: heartbeats are there so that "no data arrived" can be told, and a page that never comes is a broken promise. Say that it comes at *t* + *w*. Then it comes in the second too, for any *d* above *w*, and is false there.
So each wait has an outage that beats it, and only a wait without end is never false.

That wait is what three tenants get when they fall silent together, since separate teams' hosts seldom die at one moment. One team's hosts do: they share a site, a relay or a deploy, and `absent` is written for that day.
Holding a lone tenant whenever all its senders stop would take that page from every small cluster, for good, on no evidence that any point exists. The simulation's `both-tenants-die` demands it on time. A fixed extra wait would be a timer that moves *w*, and a tenant can already have that.

## What an operator can set

Give the nodes an `--external-url` whose probes take the senders' way, which makes the two histories differ. Otherwise choose *w*, with `lateness_seconds` or a `for` in the alert.

## How it was attacked

A second reader looked for a packet that differs between the two histories, and found none. The proof holds.
