# Host tags are a join

Date: 2027-01-10. Status: current.

## The problem

A Datadog Agent announces its host's tags apart from its series. Release 0.4.0 *stamped* them: it added them to each series at the intake, by a table in the catalog.
So a series' identity depended on the catalog at the time of the write. Four open bugs came of that, and three earlier fixes had been undone:
two series became one ([T1323](bugs/t1323-host-tags-merge-two-series.md)), a change of tags doubled sums ([T1184](bugs/t1184-a-change-of-host-tags-doubled-sums.md)),
and a retry was stored twice ([T104](bugs/t104-datadog-host-tags-are-discarded.md), [T1421](bugs/t1421-a-restore-dates-host-tags-from-now.md)).

## The design

Series are stored as they are sent, and each announcement is a point of `datadog_host_info`. The catalog has only the tags' keys.
A query that names a key reads the announcements first, and sends the nodes a table of hosts. A node reads each series once for each set of tags that its host had, with the points of that time.

**The invariant:** what is stored does not depend on the order of flushes, announcements and restores, and each point is read under exactly one set of labels.

| Test | Its oracle |
|---|---|
| `TestAQueryReadsSeriesAsIfTheyHadBeenSentWithTheTagsThatItNames` | Prometheus's engine, on series that a model has given the tags point by point. 12 seeds and 24 expressions, as instants and as ranges, about half across a resharding |
| `TestListingsAndRemoteReadsKnowTheHostsTags` | The same model |
| `TestPointsAreStoredAlikeInEveryOrderOfFlushesAnnouncementsAndRestores` | The points that were sent, on real processes, for 8 seeds |
| `TestAnUpgradeRenamesNoDatadogSeriesAndWidensNoToken` | The series that the last release stored, through a roll forward, back, forward and the finalizing |

## The options

Only the chosen ones were built. The others lost on paper.

**Where the join is made.**

| Option | Outcome |
|---|---|
| Rewrite the PromQL into `group_left` joins | The first plan. Listings and remote read would need a second mechanism. An early pass compares the labels of lagging series with its rule's outputs, and those series would lack the tags, so it could page for a late one |
| Fetch raw points, and join on the coordinator | Loses aggregation on the nodes |
| In the nodes' cursor | Chosen. Pipelines, raw points, listings and the check for lagging series all pass through it |

**Where the tags are kept.**

| Option | Outcome |
|---|---|
| In the catalog alone | It holds 2 MiB and a day of history, and a query of last week needs more |
| An info series that is written with each flush | The intake must know each host's tags, so the catalog's table and its limit stay. The series can also be late, which rules must then wait for |
| A point for each announcement | Chosen. It is dated on arrival, and travels with backups. A query must read a day of them |

A reach of two hours would keep that read out of the bucket. But after a longer outage the backlog would have no tags, and absences would page. So it is a day.

The info series first had the labels `host` and the tags' own keys. Then deleting `{host="a"}` would take the host's tags too, and `sum({host="a"})` would count them. Hence `hostname` and `tag_KEY`.

**The upgrade.**

| Option | Outcome |
|---|---|
| Stop stamping at the finalizing, with stale markers | Renames every series, so each firing alert resolves and pages again |
| Stamp for good, and correct outdated stamps as they are read | A stamp looks like a series' own tag, so a change of the host's tag would change that too |
| Stamp a host until its tags change | Chosen. The last release would have renamed its series at that moment too |

So the code that stamps could not be deleted, and those hosts kept its faults until they were mended one by one ([U400](bugs/u400-tags-that-are-stored-in-series.md)).
It found a second use. A `keep` rule on `env` would drop all of a new host's series with 202, and a retention rule on `{env!="prod"}` would delete them. So a host is also stamped if a rule or a token already names one of its keys.

**Tokens.** A selector on stored labels alone lets `{env!="prod"}` see a new production host. One on joined labels alone lets `{env="prod"}` see series that it never could. So a series must pass both, and the answer warns.

## What it costs

`BenchmarkHostTags` has 2,000 hosts with a day of announcements, on three nodes in one process. It ran three times, on a busy machine.

| An instant `sum by` | Time |
|---|---|
| A stored label, in the same tenant | 2.3 to 2.5 ms |
| A host tag, at first | 28 to 30 ms |
| Once sorting compared labels only on a tie, and each host's list was allocated once | 21 to 22 ms |
| The same code, once the benchmark let each series go idle between its announcements, as it really does | 120 to 138 ms |
| With the older announcements kept on the node | 8.0 to 9.5 ms |

The first benchmark was too kind. A series that is idle for 20 minutes leaves memory, so a day has 48 incarnations of each host's series on disk.
We had meant to do without a cache, because a restore or a deletion would have to reach it. But the result cache has that problem too, and the nodes already say how far back a tenant's points have changed.
So a node keeps what is over ten minutes old, reads only the rest, and starts again if the nodes report an older change. A tenant that backfills all the time pays the full price.

Queries with host tags bypass the result cache and the batches of rules. A tenant without keys looks at an empty list.

The join brought back [T1480](bugs/t1480-the-end-of-expected-tags-doubled-a-sum.md), for Agents that set `expected_tags_duration`. We saw that only after the design was chosen. Such hosts are now stamped too.

## What a second tester found

On a real node, 18 kinds of expression, reads of three tenants at once, listings, a range query, an export with a matcher and the removal of a host's tags were all right.
Three things were not ([U311](bugs/u311-series-outlived-their-hosts-tags.md)), for one reason: a series' tags are now in other series, and each tool that moves or removes points must know that.

| What parted a series from its tags | The fix |
|---|---|
| An export and its import carried the announcements, but not the catalog's keys | The intake notes the keys of announcements that come as backfill |
| A retention rule for all but some metrics deleted the announcements of those that stayed | A rule spares them, unless it names their metric |
| After the restore of a backup that was about a day old, the announcements ran out before the Agents' next ones | The restore repeats each host's last one |

For the last, a longer reach would multiply the cold read of 130 ms, and still have an end. A note of the gap in the catalog would need a new format, and a second read in each query near it. Both lost on paper.
The repeat is a point that no Agent sent, but it says only what 0.4.0's catalog said: the last tags hold until the next.

A deletion that matches the announcements still takes them, since whoever deletes everything means the hosts' names too. A Telegraf series with a Datadog host's name gets that host's tags, as documented.
An import does not note the keys for which a series, and no host, has several values. Those come with the Agent's next flush. A query node that is cut off from the catalog was not tried.
