# Fine print: known limits

The constants and rare cases behind [the manual's page](../../docs/known-limits.md), whose headings these follow.

## Pages

- Alerts whose own series have arrived page on time during a fault, but [others can be late](../measuring-page-delay.md). `absent` and wide aggregates wait up to two minutes after a node fails, and about five while a node keeps crashing. Those that a silent source or a lost zone could change [wait longer](../../docs/watermark.md#how-long-silent-senders-are-awaited). With dozens of senders stuck at once, or one that can't be told from a dead host, they wait as long as those do. While one sender is stuck or behind, or its only node is away, its tenant's wide aggregates and absences [wait until that is mended](../../docs/on-call.md#how-the-waiting-works). If a cluster of one node grows, and a node is removed within minutes, series that ended meanwhile can hold their tenant for 12 minutes.
- While a tenant is [throttled](../../docs/sharing.md#when-the-processors-are-short) and any of its writes is late, its watermark stands still, even if only a slow clock makes them late. Its `absent` alerts and wide aggregates wait until the throttling ends.
- Once other tenants have filled a node's memory for pagers, a newcomer's has [an eighth of an equal share](../fourth-attack.md#two-that-we-left), and fires `TidemarkPagerFull` beyond it. The processor time of sending notifications is bounded only by the 64 that a tenant may have under way.
- One of Tidemark's own alerts that is raised while no log works is only in memory. It resolves if no node can repeat it for an hour, and then pages again. It also fires for that hour if it ends while all its partition's replicas restart. For `TidemarkAlertsDelayed` from a node that reaches no majority, the hour is 10 minutes. That alert [can page twice](../../docs/pager.md#when-a-node-fails) while the pager's partition has no majority. While one of a tenant's Alertmanagers is down, a former leader that is cut off can resolve one of these alerts early there.
- A window that a recording rule [owes](../../docs/rules.md#deferred-evaluations) and can never finish holds its readers until someone corrects its expression or skips it. A rule that catches up can see newer values than it would have on time, if groups read each other or it reads its own group with a negative `offset`. Holes that were left at cluster version 8 can still page falsely or lose a page, until their readers' ranges have passed them.
- Points that `recover` has lost can end an alert, which then pages again, or restart its `for`. An alert that fired at a `--reset` gets no resolution if its points are all lost, or its replay ends over a day before the recovery. It fires until it lapses.

## Size and load

- The memory for checking retried points against stored ones is in no budget.
- Twelve machines of 8 cores [carried 100 million series and 5.4 million points a second](../../docs/capacity.md#harborlight) for 30 minutes, with a dashboard p99 of 134 to 213 ms. While one was dead it was 217 to 399. They could not carry half as much again: a node that is too busy to read its requests holds every tenant, and evaluating the rules early then keeps the cluster full. [A node of 48 takes about 70%](../scale.md#figures-for-6-to-48-nodes) of the writes that a node of six does.
- 400,000 small rules take 2.5 cores, where we aim for 2. Each node has its own results cache.
- With 30,000 tenants, [a lost zone](../thirty-thousand-tenants.md#results) takes dashboard p99 to 0.1 s at 48% busy, and to 0.6 s on nodes of one core at 72%. A node with over 1,500 tenants' rules sees the end of a hold up to 5 s late, and in an overload up to 30 s. Nothing steers writes away from a slow node. A tenant's first flood of points can double its neighbours' write p99.
- During [a flood of TLS handshakes](../second-attack.md#handshakes), every tenant's alerts about missing data wait ([X6](../bugs/x6-handshake-flood-holds-all.md)). Only on Linux is a query's sandbox limited in memory.

## Storage

- A leader writes 4.6 to 6.4 bytes for each one that it keeps, besides its log. Listing a month's metric names takes 4 ms, [where VictoriaMetrics takes 1](../label-listings.md).
- An upgraded partition gets its head only once its deletions are purged. Until then a replaced block can stay in the bucket for good, and after a recovery or [a wrong `--bucket`](../bugs/d330-a-list-of-version-8-keeps-a-copys-block.md) its answers can be marked until you give up a block.
- What a cluster of version 1 has left in its bucket [does not say](../../docs/backup.md#from-a-clusters-bucket) which tenant of a name it belongs to.
- After going back to 0.2.0, a node's peers file is as old as the upgrade, so it guards less against an empty or old disk.
