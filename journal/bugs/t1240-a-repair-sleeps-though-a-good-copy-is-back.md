# T1240: a damaged replica put off its repair though a good copy was back

Area: Storage, backups and imports

## How it showed

An outside test of the fix of [T405](t405-two-bad-pages-stop-a-partition.md) found it, and no release had it. A leader met a bad block while its two peers were down. One came back whole, and the other empty. Thirty seconds later the leader was still damaged, and the empty node had fetched its bad block 28 times. Losing the good disk then left no good copy.

## The cause

Each failed repair doubled the wait for the next, up to 43 minutes, and only time ended that wait.

## The fix

*No wait outlasts its cause.* When a voter returns, the count of failures begins anew, and the next try comes within three seconds.

## What is left

Both are leads, by reading. Repairs that fail for a full disk still back off, and nothing ends that wait when there is room again. A repair whose source hangs keeps the shared log from being trimmed.

## The test

`TestARepairThatFailedInAnOutageIsTriedAgainWhenAGoodCopyReturns`.
