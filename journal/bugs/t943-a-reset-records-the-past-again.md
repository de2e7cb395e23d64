# T943: after `recover --reset`, recording rules write their whole past again

Area: Joining, replacing and recovering

Harm: Wrong answers

**This bug is open.**

## Known issue

After `recover --reset`, the rule groups of that partition record their whole past again, so deleted records come back. They do so without the lost points. A restore mends those values, but the deletions must be made again.

## How it showed

An outside test of the operator's tools found it. A team deleted the old points of its recorded metrics. One partition of four was reset, and about 400 of them were back in a complete answer.

## The cause

A group that has lost its state begins at its last edit (`nextWindow` in internal/ruler/define.go), and writes to all of its tenant's partitions.

## What was considered

No fix was built. Such a group could begin at the recovery. But it would then skip the outage, whose points the senders make up, and the alerts of that time. It also needs to know its last window before the reset, which only the lost partition had.

## The test

`TestAResetBringsBackNoDeletedRecords` in `test/cluster` is marked as expected to fail.
