# U800: while most of a partition's disks were full, those nodes' memory grew without bound

Area: Tenants, strangers and overload

An outside test found it. It broke O13. No point was lost, and no page was false.

## How it showed

Three nodes with `--memory 256MiB` took one point a second, and two of their disks filled up. Those two grew by 1 to 2 MiB a second, and passed their limit after three minutes.

## The cause

A replica holds its answers to appends and votes until its write-ahead log is synced. A leader spares a full follower only while the others are a majority, so here it kept asking, and each answer was held.

## The fix

A group commit that holds 4,096 messages keeps only the last of each kind for each replica and peer, or the highest acknowledgement. Raft may lose any message. Dropping the appends instead would have left the votes, and cost a merely slow disk its pipelining.

In the same setting, run once, the three nodes stayed between 70 and 76 MiB for 200 s.

## The test

`TestTheAnswersThatWaitForAFullDiskAreBounded` in `multiraft/core`. Without the fix one node held 57,828 messages after a minute.
