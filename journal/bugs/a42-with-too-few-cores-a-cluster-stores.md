# A42: with too few cores a cluster stores almost nothing for minutes

Area: Tenants, strangers and overload

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## It no longer shows

The cause was the work that [trouble made](../overloads-that-end.md), which has since been bounded. An outside test of f5a61808 offered 360,000 points a second to three nodes on one core, and they stored 110,000. It also sent 3 million new series in a minute, while neighbours' writes took 0.16 s at most.

We offered 300,000 points a second of 2,000 ordinary tenants to three nodes on one core, for 120 s. The host withheld a quarter of that core. 5805f5d4 stored 228,000 a second, and a build with [the later changes](../after-an-outage.md) 221,000, in one run each, side by side. The rest was refused retryably, or its senders gave up.

A cluster that has no core to spare may still not work off a backlog. That is [T295](t295-no-recovery-after-a-minutes-outage.md).

## The test

`TestANodeThatIsTooSmallAdmitsOnlyWhatItFinishesInTime` in `scheduler`.
