# T944: once a retention is lengthened, answers over the points that it deleted no longer warn

Area: Queries, the UI and the commands

## How it showed

An outside test of the operator's tools found it, in 2 of 2 runs. A rule of 2 hours deleted 480 of 600 points, and the answer said `expired:`. The team saw its mistake and set 48 hours. `count_over_time(x[11h])` was then 120, complete, with no warning. Removing the rule did the same, and so did raising `retention_days` from 1 to 15. 0.3.0 has it too.

## The cause

Both warnings went by today's settings.

The broken rule: an answer that may be short says so.

## The fix

From cluster version 10 on, the catalog keeps each rule that is removed or lengthened, with the time before which it may have deleted. The warning goes by those too. It stays if the points are restored. An older test then showed that a former `debug_.*` warned a query of `kept.*`, so two regular expressions that begin differently no longer count as overlapping.

`retention_days` needed more. The usual way to move in is to raise a new tenant's retention and then import its history. Each long panel of that tenant would warn for a year, though nothing had ever expired. So a shard that has expired points of a tenant now asks `Catalog.MayExpire` before it drops them, which marks the tenant once. Only a marked tenant's raise leaves a former rule. The mark is refused if the retention has changed meanwhile, so no drop can slip past a raise. A restore carries former rules along.

It costs one change of the catalog for each tenant and raise, and needs cluster version 10. Points that were dropped only before that leave no warning. History that is imported after such a raise warns too. `rules replay --record` passes that warning on, and still records.

## The tests

`TestAFormerRetentionRuleStillWarns`, `TestARaisedRetentionStillWarnsOfWhatHadExpired` and `TestOnlyARetentionThatHasDroppedPointsWarnsOnceRaisedAndAlsoAfterARestore` in `test/cluster`.
