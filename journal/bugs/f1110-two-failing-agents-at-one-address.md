# F1110: of several failing Datadog Agents at one address, only the first was awaited

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open again.** A review of the documents found that what is left of it had been written down as a limit.

## Known issue

If several Datadog Agents share an address, and their uploads break off before the host's name is read, they are awaited as one Agent, and all but the first page.

## What has been tried for that

`TestTwoDatadogAgentsThatFailBeforeTheirHostsAreReadAreBothAwaited` shows it, and is marked. Each single failure fits both a second Agent that fails and a host that dies while the first Agent goes on failing. Their rate could tell, since a new backoff begins short. But an Agent backs off for each endpoint by itself, so one can look like two, and would then hold the page of every host that dies. That was not built.

## How it showed

The simulation of [Datadog's forwarder](../agents.md#datadogs-forwarder) had only one Agent fail at a time. We added four stories, in which Agents behind one address fail for three to four minutes. The bug was in no release.

| Story | Seeds of 10 that failed before | After |
|---|---|---|
| Two are over the series limit | 7, with false pages | 0 |
| The uploads of two break off | 7, likewise | 0 |
| Many are over the series limit | 6, and 1 with an early watermark | 0 |
| Many have their uploads break off | 10 | 0 |

## The cause

A sender's queue was known by its address alone. So the second Agent's failures prolonged the first one's trouble, which names the first one's host. The tenant's watermark stood, but early passes took the second host's silence for real after a horizon.
Merging beyond 64 troubles could also forget that one stood for a queue.

## The fix

A queue is known by its address and its `host` label. A failure that shows no host prolongs all the queues of its address. A merged trouble is prolonged by every queue that it could have taken in. The partitions do the last two from cluster version 9 on.

We did not widen one shared trouble with each failure, since a single failing Agent would then hold the page of every host that dies meanwhile.

With the fix, one seed no longer replayed exactly. An intake listed its holds in a map's order, which decides what is merged. It now lists them as they came.

**The price:** a trouble that was merged from several addresses lasts until none of the tenant's Agents has failed for a horizon.
**What is left:** Agents at one address whose uploads all break off before any host can be read still share one trouble. No story has that.
