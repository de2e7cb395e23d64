# V102: tenants that flood a slow intake hold all others

Area: Late data

## How it showed

In `tidemark-lab bench --scenario ingest=1400000` 50 of 12,000 tenants flooded six nodes. No window was evaluated from 25 s into the flood, though the others' backlog stayed under 6 s.
An outside test of f5a61808 repeated it with 1,000 tenants on three nodes, and did not with 300.

## The causes

1. **Floods were evidence of a queue.** Two tenants that fall behind while an intake is slow are taken for a queue that any tenant may share (`heartbeat/queues.go`). It is as long as the second longest backlog, and a flood's keeps growing. From a thousand tenants on, one hold stands for all.
2. **Their backlogs were folded into the hold for all.** While that stood, even by a second, it took over any backlog's hold within it, and then lasted as long: up to 45 s. We found this only when the first fix left the watermark 60 s old.
3. **Their answers counted as the intake's.** A flood's large requests raised the mean, and every tenant waits for twenty answers.

## The fix

A *flood* is a tenant that the scheduler holds back for sending far more than usual, and that was on time when that began or has lost ground since (`heartbeat/floods.go`). Its lag is evidence of a queue only while another tenant shares its address and has not got past it. Its holds are not folded, nor are any that are fewer than 100, and its answers do not count.

| Option | Verdict |
|---|---|
| Leave out every tenant that is held back | On paper: a gateway that sends its backlog surges too, and a quiet tenant in it would be paged for |
| Leave out floods that have an address to themselves | On paper: behind a load balancer that names no sender, none has |
| A flood must have been on time when it was first held back | Built, and held all tenants in one run of three. The floods' first requests had stalled the nodes for seconds, so they were late from the start |
| Count from its first refusal, however long ago | Built. On reading it again, a gateway whose writes had failed while its queue grew passed for a flood as it drained. Refusals now count for one lateness |
| **That, or it has lost ground since. And nothing overtakes in one queue** | Kept |

Three nodes shared two cores, with 1,100 tenants and a flood of 700,000 points a second for 120 s. Each row is one run, and the host withheld 30 to 55% of the cores.

| | An ordinary tenant's watermark at most, s | Evaluation delay p99, s |
|---|---|---|
| 5805f5d4 | Over 102, and standing | 120 |
| The first cause mended | 64 | 69 |
| All three | 28 | 34 |

The outside test passes, in one run on a quiet host: the watermark stayed 17 s old at most. On 5805f5d4 it reached 71 and 76 s.

## What it costs

Behind a load balancer that names no sender, one quiet tenant may share a gateway with two floods. It is then awaited only once its own requests show that it is late, as it always was beside one flood ([T721](t721-a-queue-of-few-tenants-pages.md)).

A flood that slows its neighbours' writes still delays their alerts by twenty of those writes, which was up to 12 s above. That is [E516](e516-a-flood-of-writes-slows-everybodys-dashboards.md).

## The tests

`floods_test.go` in `heartbeat`: `TestFloodsHoldNoOtherTenant`, `TestFloodsThatWereLateAtFirstHoldNoOtherTenantOnceTheyLoseGround` and `TestTheBacklogsOfFloodsOrOfAFewProlongNoHoldForAll`.
`TestATenantIsAwaitedWhileItMayBeQueuingBehindFloods` and `TestABacklogThatIsHeldBackIsStillAQueue` guard the other side.
