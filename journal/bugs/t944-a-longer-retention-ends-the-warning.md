# T944: once a retention is lengthened, answers over the points that it deleted no longer warn

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open** in part.

## Known issue

After `retention_days` is raised, an answer that lacks the points which had expired has no warning. Former `retention_rules` do warn, if they ended after the upgrade was finalized.

## How it showed

An outside test of the operator's tools found it, in 2 of 2 runs. A rule of 2 hours deleted 480 of 600 points, and the answer said `expired:`. The team saw its mistake and set 48 hours. `count_over_time(x[11h])` was then 120, complete, with no warning. Removing the rule did the same, and so did raising `retention_days` from 1 to 15. 0.3.0 has it too.

## The cause

Both warnings went by today's settings.

The broken rule: an answer that may be short says so.

## The fix

From cluster version 10 on, the catalog keeps each rule that is removed or lengthened, with the time before which it may have deleted. The warning goes by those too. It stays if the points are restored. An older test then showed that a former `debug_.*` warned a query of `kept.*`, so two regular expressions that begin differently no longer count as overlapping.

We did not do the same for `retention_days`. The usual way to move in is to raise a new tenant's retention and then import its history. Each long panel of that tenant would warn for a year, though nothing had ever expired. The catalog cannot tell, so the shards must record when they have really dropped points. That needs a field in their lists of blocks and in their replies, and has not been built.

## The tests

`TestAFormerRetentionRuleStillWarns`. `TestARaisedRetentionStillWarnsOfWhatHadExpired` is marked as expected to fail.
