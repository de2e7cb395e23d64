# A72: points that expire just after a retention was raised stay in a cached panel

Area: Queries, the UI and the commands

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable; small.

## The cause

A panel's older steps are used again if no node reports a change of them, and points that expired were no change. That holds while readers hide them first. But a merge that began before a retention was raised drops points that readers have seen since.

The broken rule: an answer is the same with the cache as without.

## The fix

A shard reports a change of all of a tenant's points when it adopts blocks that have fewer of them. It does so too when it rewrites files while they hold a backfill of the tenant's. We first meant to compare retentions, but only the replica that merged knows which it used.

It costs a panel one whole evaluation each time that a partition drops some of its tenant's points, and one for each snapshot until a backfill is sealed.

## The test

`TestPointsThatAreDroppedAsExpiredAreAChange` in `internal/shard`. The race itself was not run on real processes.
