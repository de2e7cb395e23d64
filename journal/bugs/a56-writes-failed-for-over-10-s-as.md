# A56: writes failed for over 10 s as a mute node came back to 512 partitions

Area: Tenants, strangers and overload

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: The brief's own case; trace it.

## What has been tried

One run of each, with the three nodes and the checker on the same cores:

| Code | Cores | Seed | Result |
|---|---|---|---|
| Before | 2 | 962019 | Passed. The slowest write with a majority took 2.8 s. |
| Before | 1 | 962031 | Writes stalled. No point at all was stored in the second minute, after which we stopped it. |
| After | 1, shared with other work from the second minute | 962031 | Writes still stalled, but 38,000 to 65,000 points were stored in each of six minutes. |
| After | 4 | 962031 | Passed. The slowest such write took 2.7 s. |

## The cause

The checker asks `/api/v1/watermark` before many of its reads. Each call has every replica explain each of the tenant's 512 partitions, and an explanation costs more with every trouble.
In the stalled run, giving explanations took 48% of a node. The calls waited in no queue, and went on after their callers had given up. So they starved the heartbeats, which made more troubles.

**The rule:** work stops when its caller has gone.

## The fix

`serveExplain` asks its context for each partition, and its calls take turns. So explanations use at most one core of a node. `TestAnExplanationStopsWhenItsCallerHasGone` in `heartbeat` fails without it.

## The second fix

The route still took over half of a starved node: 24% in explanations, 22% in the outlook that the asked node works out for itself, and the rest in decoding.

**The rule:** what a tenant's status costs does not grow with its callers. All that wait at a node now share its next round, and the node rests three times as long as a round took. Nobody joins a round that has begun, so no answer is older than its question.

**The cost:** an answer can take up to a second longer. A round outlives its callers, by 4 s at most.

`TestManyCallersShareFewExplanationsAndGetNoOldOne` had 1,429 explanations in 10 s without it, and allows 52.
