# E527: a recovery takes the wrong side of a fork with equal terms

Area: Tenants, strangers and overload

## How it showed

An outside review of f5a61808 found it in a test that asserted it as a limit: if both sides of a fork had the same terms, `recover` took the other side's manifest and dropped the survivor's unsealed samples. It was not shown on real nodes.

## The cause

The random number that the report asks for was there already, as [epochs](../open-recoveries.md#epochs). But a manifest was declined only if the epochs were known to differ. A log from before cluster version 11 has none, and a manifest remembers 128, so in those cases what could not be checked counted as the same log.

## The fix

`recover` takes a manifest only if both logs are known to have the same epoch at their last common index. Any other is set aside, which loses nothing: a restore from the bucket brings its samples back. That restore is the cost, for a survivor that is older than the last 128 leading processes, or than release 0.5.0.

## The tests

`TestARecoveryTakesNoHeadThatMayBeOfAFork` in `internal/shard`. [It replaces a test, and the oracle changed](../changed-tests/old-disks-and-small-nodes.md).
