# T833: while releases are mixed, a matcher on the replica label selects only some of its series

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

While releases are mixed, a matcher on the replica label selects only some of its series. It takes a rolling upgrade. No test shows it yet.

## How it showed

An outside test of the fixes to queries and names found it. Shown: 2 of 2 runs on real processes at 5522b6f9; the control passed 1 of 1.

With one of three nodes upgraded, that node lists only some of the series of `up{__replica__="a"}`, and selects some for `up{__replica__=""}`, unmarked. In the control all three are upgraded.

## The cause, as the tester gave it

Each node gives the matcher its own release’s meaning for the partitions that it reads.

## The same mistake elsewhere, and a fix that would end its whole kind

Mark such an answer if an old node took part, or say so in the changelog.

## What has been tried

No fix has been tried yet.
