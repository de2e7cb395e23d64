# T833: while releases are mixed, a matcher on the replica label selects only some of its series

Area: Queries, the UI and the commands

## How it showed

An outside test of the fixes to queries and names found it. Shown: 2 of 2 runs on real processes at 5522b6f9; the control passed 1 of 1.

With one of three nodes upgraded, that node lists only some of the series of `up{__replica__="a"}`, and selects some for `up{__replica__=""}`, unmarked. In the control all three are upgraded.

## The cause

Each node gave the matcher its own release's meaning for the partitions that it read. A node of 0.3.0 applies it to halves only if it requires the label, and never in a listing.

The broken rule: a selector means one thing everywhere, or the answer says so.

## The fix

`query/v9_replica_label.go` has such a read try the upgraded replicas first. If a partition has none, the answer is marked incomplete, with the cause. A rule's read is not marked, since the rule would stand still until the upgrade is over. It then sees those partitions as 0.3.0 did. Refusing the old nodes for good would have cost each such panel ten seconds.

Our first version asked a plan's regular expression whether it accepts the empty text. Those are not compiled, so every query with one on the replica label failed, which three tests of real nodes showed.

It costs such reads one more round while releases are mixed.

## The test

`TestAMatcherOnTheReplicaLabelAvoidsNodesOfVersion9OrSaysSo`. The first case, with real nodes of both releases, now gives the right lists, in one run.
