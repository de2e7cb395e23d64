# K16: a node with only the query role went by a wrong clock

Area: Clocks

## How it showed

On a fake clock, a node without an intake or replicas started 400 days ahead, or two hours behind, beside three that were right. It kept that time, and judged tokens by it. A new intake without replicas found the right time, but kept its wrong one as the earliest.

## The cause

A node hears other clocks in heartbeats and their acks, and one with neither an intake nor a replica gets neither.

## The fix

Such a node asks an intake or a holder of the first partition for the time once a second, and goes by the last answer. Until it has one, it gives no token a 401 for having expired. An intake without replicas asks only after a leap, to hear when that has been proven. The intake's wrong earliest time went with [K15](k15-no-record-of-the-time.md).

## The tests

`TestANodeWithoutReplicasGoesByTheClustersTime` failed in three of its four cases without the fix. [K17](k17-query-by-a-wrong-clock.md) has such a node on real processes.

## What it cost

A new call, `heartbeat.time`, from cluster version 3. Until the upgrade is finalized, such a node trusts its own clock, which is [K26](k26-own-clock-before-finalizing.md).

## What failed first

Intakes without replicas asked every second too, which the test that counts the calls of a large cluster noticed.

## How it was attacked

Not beyond those cases.

A second reader ran its tests again, and asked such a node from the moment of its start, which showed [K24](k24-query-by-a-time-in-doubt.md).
