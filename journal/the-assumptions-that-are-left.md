# The assumptions that are left

Date: 2027-01-09. Status: current.

Area: Late data

[The promise about late data](../docs/watermark.md#what-the-promise-assumes) has ten assumptions. For each, here are two histories that leave Tidemark the same record and need different answers. In the first, data is only late, and nothing may page. In the second, a page must come. Tidemark answers both as it must the second.

A pair shows that some line must be drawn, and not that ours is in the best place. "Not settled" names what the pair leaves out.

## 1. A slow sender

1. A host that has been punctual sends its next points a minute late.
2. It has died.

When the lateness is over, neither has sent anything. The same goes for a sender that waits longer than the horizon after a failure.
Not settled: a Datadog Agent says what it is, so its backoff is known ([A24](bugs/a24-a-datadog-agent-pages-in-a-tenant.md)).

## 2. A sender that fails alone and unseen

1. One host's own link breaks, while the others of its source get through.
2. That host dies.

No packet of its reaches a node in either. The same holds where its tries go to a node that has ended ([P14](bugs/p14-sender-keeps-to-a-cut-off-node.md)), or to one that was cut off earlier and can tell nobody ([F17](bugs/f17-sender-keeps-to-a-lost-node-later.md)). It holds for ten hosts with ten addresses, whose switch has failed or whose rack has lost power.
Not settled: two relays without an address or a site label ([A20](bugs/a20-sites-behind-one-load-balancer-are-one.md)), a tenant's 1,025th source, a source that has just shrunk ([A27](bugs/a27-a-source-counts-as-getting-through-for.md)), and any case in which a node holds the sender's connection.

## 3. An unlucky sender

1. A node crashes every minute, each time with the sender's try unread.
2. The host died at the first crash.

An unread request dies with its process. Without a bound, the second never pages while the loop lasts ([F14](bugs/f14-failure-at-every-try.md)).

## 4. A source that stays away

1. A site is cut off for longer than the patience.
2. It is gone, and nobody acts on the notice.

Nothing arrives in either ([A30](bugs/a30-a-source-that-is-silent-for-over.md)). Where nodes were lost with the senders, Tidemark sees a cause that lasts, and chooses the other way: the dead hosts' pages wait for an operator ([A47](bugs/a47-series-that-fell-silent-with-a-dark.md)).
Not settled: why the same pair should have a timer in one case and none in the other.

## 5. A source without a rhythm

1. A new site writes for 15 s, and is cut off.
2. A job writes the same for 15 s, and ends.

See [P650](bugs/p650-a-site-cut-in-the-first-seconds-after-finalizing.md). Likewise a cut after two restarts is, at first, a job's third rest ([A26](bugs/a26-a-source-with-uneven-pauses-is-missed.md)). And a cut shorter than the lateness, followed by a long backoff, is the pause that one dead host leaves among few.
Not settled: a source that writes every hour has a rhythm, which is not learned. And a restart usually shows in a new start time or in reset counters.

## 6. A workload that moves to a silent source

1. A pod ends, and its successor starts in a site that is cut off.
2. It ends without a successor, while that site is cut off.

The successor has never been seen. To wait holds every aggregate of the tenant for the whole cut.
Not settled: recorded counts, and lost zones ([A28](bugs/a28-a-pod-that-moves-to-a-silent.md)).

## 7. A load balancer that is not named

1. It fails, with a source of one host behind it.
2. That host dies.

Nobody has an address to probe, and no other sender's silence goes with this one.
Not settled: its health checks stop too, if it makes any. Nor does the pair cover a load balancer that loses some nodes, or is down at finalizing.

## 8. A series that looks whole

1. A request that broke off unread had an extra point of the series.
2. It had only other hosts' points.

What was stored is the same ([F15](bugs/f15-series-not-tied-to-their-sender.md)).
Not settled: a failed request that was read, or whose headers name another sender.

## 9. Many things under one host's name

1. An exporter reports two cloud services as `name="a"` and `name="b"`, and is cut off.
2. A host reports two of its queues so, and dies.

The requests are the same bytes from one address. So they are for machines behind forwarded ports ([T722](bugs/t722-hosts-that-differ-only-in-port-and-job.md)). For the label `host`, Tidemark chooses the other way ([T861](bugs/t861-one-hosts-labels-pass-for-a-site.md)).

## 10. A queue that has yet to show

1. A tenant's request is in a gateway's queue, in which two other tenants have been seen to lag.
2. Those two have slow senders of their own, and this tenant's host has died.

See [T721](bugs/t721-a-queue-of-few-tenants-pages.md). With three that lag, the record stays the same until the tenant's own late request arrives, which in the second history is never. So that wait needs a bound ([T862](bugs/t862-three-lagging-tenants-hold-all-others.md)). And a delay that stays the same is also what clocks that were set back give.
Not settled: laggards with addresses of their own, which show that they share no gateway.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Pairs 1 to 10 hold for the narrow cases that they state, with the limits above. Pair 2 omits found sites that page all the same (T1142, T1144, T1148), 4 uses one pair for opposite answers, 7 covers the one-host source but not a balancer that loses some nodes or is down at finalizing, and 5, 8 and 10 need a "Not settled" for restarts that show, requests that were read, and addresses.

T1142, T1144 and T1148 have since been fixed, and the other points are under "Not settled".
