# P4: resharding a full tenant locked its healthy series out

Area: Queries, the UI and the commands

## How it showed

A tenant was at `max_series`, with 500 healthy series and a bad deploy that kept asking for more. Then it was resharded. With `reject`, 447 of the healthy series were lost to a 400 at every scrape. With `retry`, 459 got 503. The message still said that the points of existing series are stored.

## The cause

A series is new if its partition's leader does not know it, and resharding sends most series to another partition. The limit was doubled to make room for them, but the room went to whoever asked first. The bad deploy asked before the next scrape did.

## The fix

A series that another of the tenant's partitions has is not new. When the limits refuse series of a resharded tenant, the intake asks the other partitions that those have been routed to (`limits.known`), and lets in the ones that are there. That holds for `max_series`, the rate of new series, rejected metrics and the output of rules.

Any replica's "yes" will do, but only the leader's "no", since a follower may be behind. If no leader answers, a final refusal becomes one to retry.

Not resharding a full tenant would not help one that fills up just afterwards. Reserving half of the room would need the same question, to know whom it is for. The doubling stays, because the count of active series has each moved series twice for a while.

## The tests

`TestTheSeriesOfAFullTenantGoOnAfterAResharding` and `TestTheRecordedSeriesOfAFullTenantGoOnAfterAResharding` in `internal/intake` failed without the fix. `TestASeriesThatMayHaveMovedIsNotRejectedForGoodWhileItsFormerPartitionHasNoLeader` covers the doubt.

The first case was run again on three real nodes, with the checker that had found it. Both tenants kept all 500 series.

## What it cost

A new call, so the fix needs cluster version 3. A request that is refused series makes one more round trip for each former partition, until 40 minutes after the resharding has settled, or if it has points from before it. Other requests pay nothing. While a former partition has no leader, a tenant that rejects gets 503 in place of 400.

## What failed first

Nothing. The first version passed its tests.

## How it was attacked

We tried series that are really new in the same request as moved ones, a rejected metric, the output of rules, and former partitions without a leader. A node that is short of memory can still refuse a moved series, with 503.

A second reader resharded a full tenant that rejects, on three real nodes, under a flood of new series, while two of the nodes were killed in turn every five seconds. Its 300 healthy series came back three at a time over half a minute, and all 100 requests got 204. Series that were really new got 400. By reading, a new leader says "no" only once it has applied all that was committed.
