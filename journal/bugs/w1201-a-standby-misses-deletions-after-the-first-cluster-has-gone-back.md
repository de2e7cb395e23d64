# W1201: a standby can miss deletions after the first cluster has gone back

Area: Joining, replacing and recovering

Harm: Wrong answers

Cause: Recovery and standbys

**This bug is open.**

## Known issue

If a followed cluster's catalog goes back to before some deletions of series, its [standby](../../docs/regions.md) does not repeat as many of the next ones. Until those are made, `status` at the standby says that the other has gone back. No test shows it yet.

## The cause

It was found by reading. The standby compares only counts of deletions. It stops while the first cluster's is the lower, and goes on once they are equal again. It would have to compare the last deletion itself.
