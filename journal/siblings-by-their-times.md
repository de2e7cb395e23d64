# How does a series of a large metric find the one that it replaces?

Date: 2027-01-10. Status: current.

**Problem.** A pair's series that begins or ends [needs its siblings](a-pair-keeps-its-pace.md#a-change-of-label), if its target has no `up` or a half has just failed. Each series compared itself with each sibling, which is quadratic, so they were fetched only up to 256. Beyond that the series chose alone, and a sum could double with no word of it ([T730](bugs/t730-a-change-of-label-without-witnesses.md)). Series that a pair's own rules record have no `up`, so that needed no fault.

**The invariant.** A pair shows no series beside the one that replaces it for longer than one server would, or the answer says that it may.

**What won.** A series needs only its siblings' times, and those are the times of a few scrapes. So the fetch keeps one sibling of each pattern, and `pair.Siblings` links them once, by the scrapes that end one and begin another. A series then looks up its lineage by one of its own changes, whatever the size of the metric.
The only bound left is on the points that are fetched: about four million, which is 14,000 series of a pair for a rule, or 45,000 at a takeover. Beyond it the answer has the warning `overlap:`, and no series is owed, since its successor could not be held back.

`TestEachMemberOfALargeMetricHasOneRoleAtATime` is the oracle, with 300 members on one node, on six and across a resharding.

| Option | Why not |
|---|---|
| Raise the bound of 256 | The work grows with its square, and the fault only moves |
| No bound | A day's graph of one series could fetch a day of 100,000 |
| Owe nothing, so that no sibling is needed at a takeover | It brings back the lost page of [T824](bugs/t824-a-dead-half-hides-the-others-series.md) for every metric |
| Fail a rule beyond the bound | It would lose all of the rule's pages for as long as series come and go, to spare one interval's double count |

## What we had wrong

- **Sixteen witnesses on the node are not always enough.** With the bound gone, six nodes still showed two roles at 108 steps. The search had stopped at 16 that belong to the target, and those can be series that replace each other. It now stops only if none of them contradicts a label of the series.
- **A stamped series need not skip the wait.** Its first point used to be shown at once, since it is of no scrape, and its predecessor ended with either half's marker. But a predecessor with even stamps looks steady, and the other half is then not read. Both were shown for up to 15 s, where one server shows them for 2. A stamped point now goes by its half's next scrape, so it waits for the speaking half as any other does, and the special case is gone.

`BenchmarkChangingTargets` is as fast as on c8a3432e. In three alternating runs on a busy machine, the graph of a selector took 39 to 49 ms against 34 to 49 on one node, and 85 to 91 against 88 to 103 on six.
A metric of over 256 series without `up` is now fetched where it was not, once for each node of a query in which one of its series begins or ends. We did not measure that. Rules [have since learned to go beyond the bound](bugs/w601-a-pair-without-up-can-still-overlap.md).
