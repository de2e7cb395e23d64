# When may a resharding begin?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** A series that resharding moves is made again in its new partition, and its old copy stays until it is idle. The balancer widened a tenant just when its nodes had reached 75% of their memory, where they
refuse new series. The tenant's running hosts then got 503 for up to half an hour ([E101](bugs/e101-an-automatic-resharding-shuts-out-running-series.md)), also if a neighbour had filled the nodes ([E102](bugs/e102-a-neighbours-burst-reshards-and-shuts-out-a-steady-tenant.md)).

**Invariant.** A resharding begins only where both copies fit, and then no limit refuses a moved series.

## The decision

1. **A forecast.** The leaders of the tenant's partitions route their active series by the proposed layout, and say how many would go where, and what one costs.
2. **A check.** Every node that gets series must stay under 75%. Otherwise the resharding waits, whoever asked for it, and `tidemark status` says why.
3. **Making room.** The partitions that it would add are moved off the nodes that lack room, if as many nodes as there are replicas are left.
4. **Keeping room.** Before the first fence, the nodes count the series that are to come as used. So a burst that starts a moment later cannot take their place.
5. **Letting them in.** After "no memory" the intake asks the former partition, and sends the series that are active there again, marked as moved. The leader takes back the blame for them, and refuses them only at 95%.
6. **Spreading the move.** If a node would get over 150,000 series, the span has a *spread*: a second for each 10,000, and ten minutes at most. Each target crosses at its own time within it. The first partition's fence fixes the spread, as it does the width.

The time comes from the low bits of the target's hash. The high bits pick its partitions, so they would have filled one partition after another. A fence still rejects the old layout from the span's start, and the span settles only after its end.

## What else was weighed

These were compared by argument, and not built.

| Option | Why not |
|---|---|
| Only let moved series in | From one partition to four on four nodes, a node at 75% gets about half as much again, and would pass its memory |
| Only check the room | A neighbour's burst can fill the node between the check and the next scrape |
| Free each old copy as its series moves | The old partition [holds the watermark for it](widening.md#when-the-old-partition-may-let-go) until the tenant has caught up, which is after the peak |
| Forecast an equal share for each partition | A target's series go to two partitions, so one large target puts half of its tenant in each |
| Wait for a silent node to say how full it is | One dead node would stop every resharding. It is taken to be like the node with the least room |
| Only wait, without step 3 | With 512 partitions on six nodes, nearly every new partition has a replica on one of the three full nodes. Adding nodes would then not end the wait |
| Widen by one partition at a time, with no new format | Each step moves most series again, and each copy stays for half an hour |
| A class of message for moved series | A moved series is live or a rule's output as well, so it is a flag of its batch |

## What it costs

- A tenant that has filled a cluster of fewer than six nodes is not resharded, and its new series get 503 until nodes are added. Resharding would not have made room there.
- A forecast goes through the tenant's series, every ten seconds while it waits.
- The room is kept in memory only. A node that restarts in that minute forgets it, and the bound of 95% is then what protects the node.
- New series of the tenant itself count towards the series that were to come. So its own burst in that minute can use up the room, with the same bound.
- Every step whose window reaches into the spread is evaluated from its points, as steps across a resharding always were. So a rule over five minutes is slow for the spread and five minutes.

The rate of 10,000 is a fifth of what [one widening of a million series](narrow-tenants.md) was seen to bear. **No resharding of millions has been run with it,** so E533's minutes of 503s are not shown to be gone.

## Tests

`TestAReshardingRefusesNoRunningSeriesAndNoEstimateRejectsANewOne` plays each random fleet with and without reshardings. `TestAnswersAcrossASpreadReshardingArePrometheuss`, the simulation's `TestSpreadReshardings` and the fault run `spread-widening` have spreads.
