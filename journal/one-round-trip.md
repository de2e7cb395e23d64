# Can a small panel take one round trip?

Date: 2027-01-10. Status: current.

At [full size](where-the-time-goes.md) the median dashboard query spent 10 ms on its probe, 8 on its calls, and 0.4 scanning. With a zone dark that was 118, 40 and 0.8, and another 19 went on calls that were hedged. So the wait is round trips between busy nodes, and not work.

## Reading ahead

A query of under 3 ms now sends its scans with its probe. Each replica applies what it knows to be committed, and says how far that was. Once the probe has ended, a reply counts only if every one of its partitions had reached the read index. The rest is read again as before.
So [the promise](leaderless-reads.md) rests on what it always did, and a miss costs no more time than the two round trips that it had.

`tidemark-lab bench --rules 0 --nodes 6 --zones 3 --scenario zone`, old and new at the same time on one machine, where a round trip is a third of a millisecond. These are one host's panels, p50 / p99 in ms. No answer was wrong.

| | Healthy, before | After | Zone killed, before | After | Read again |
|---|---|---|---|---|---|
| 300 queries a second, the first version | 3.2 / 8.9 | 2.7 / 8.0 | 3.5 / 8.5 | 2.9 / 7.7 | 3% |
| 480 a second on four cores | 4.1 / 18.6 | 3.8 / 17.8 | 3.0 / 10.6 | 2.8 / 9.6 | 3% |
| The same, another seed | 2.7 / 10.6 | 2.5 / 10.2 | 2.8 / 10.3 | 2.5 / 8.6 | 2% |

A service's panels gained 0.3 ms at most, and their p99 was a little worse in four of these six. The nodes' cores did not change, since there are as many calls. The gain is one round trip, which is the floor. **It has not been measured at full size,** where that is 10 to 40 ms.

More replicas will be behind there. The probe may reach the other replicas later than the scan reached this one, and then counts commits that came after the query began. Commits come in bursts, eight a second, so we expect a query in three or four to miss.
A budget stops reading ahead beyond that, and `tidemark_query_reads_ahead_total` tells. Probing only one other replica would save calls, but miss more. A position for each tenant would miss far less, but every way in which a log can change an answer would have to move it.

The first version failed two old tests, and they were right.

- It read from any node against which nothing was known, so a node that had long been frozen cost the first query a hedge. A node must now have answered within the last second.
- It waited 20 ms for a replica to apply its log, and then tried the next one blindly. It now waits 2 ms, and leaves the rest to the probe, which knows who is ready.

A node or a zone that goes dark costs the queries of the next 10 ms one hedge, of under 15 ms on fake time. It is then avoided until it answers. A large read used to wait up to 20 ms for a dark node's probe every time, and no longer does.

## On real processes

The seeded test has no real leaders, so a second reader tried it with a throwaway client. Three writers counted up, and each acknowledgement was followed at once by a query at about half of the nodes.
Every five seconds or so one node was paused, killed, cut off wholly or in part, delayed, or had its disk stalled. Each row is one run of two minutes.

| | Changes of leader seen | Complete answers | Of those, short | Marked | Failed, as at a dead node |
|---|---|---|---|---|---|
| Three nodes | 120 | 5,075 | 0 | 45 | 174 |
| Six nodes | 97 | 11,951 | 0 | 195 | 242 |
| Three nodes, built without the comparison with the read index | 145 | 4,434 | 292 | 98 | 101 |

By the counters, which a kill resets, at least a third of the queries read ahead, and a tenth of those read again. The last row counts a short answer once for each writer that it lacks.
Reading the code found [V1201](bugs/v1201-small-panel-missed-new-tags.md).

## Slow beside the others

Our thresholds were made on an idle machine: a node had stalled after 8 ms, and was a suspect for three seconds after one answer of 25. At full size 1 to 4% of calls were hedged in health. With the zone dark it was 10%, which is the whole budget, so the slowest calls found none left.

The prober now follows the median round trip. Two of those are added to the waits before a hedge. A node is *silent* or *slow* beyond 10 ms and four of them. On an idle cluster nothing changes. This too has been tried only on fake time and one machine.

## Probes that overlap

A node was sent one probe at a time, so a query waited half a round trip for the one before its own. Up to four may now be out, at least 5 ms apart. With a round trip of 40 ms and a query every 7, the mean wait went from 59.9 to 46.8 ms on fake time. The floor is 40.
A cluster that answers within 5 ms sends no more probes than before. Probes were 1% of all processor time with the zone dark, and may now be twice that.

## Two smaller changes

- **Listings** first test each value's newest series, which is known without reading its list. The metric names of `go test ./internal/shard -bench LabelsOfDeadSeries` over 30 days went from 8.0, 7.9 and 8.1 ms to 0.20, 0.22 and 0.26. Over the last hour, when most are dead, they went only from 13.3, 11.5 and 12.8 to 12.2, 10.8 and 9.7.
- **No gzip under 16 KiB** (b6688c6f) came out again. Lists of a few hundred series are that small and shrink most, a test expects them to be compressed, and we had not measured the gain.
