# Q8: a pair's answer depended on the range that was read, and on resharding

Area: Queries, the UI and the commands

## How it showed

If a target returned an hour later, a graph showed a point before the gap that an instant query hid. Across a resharding, with one clock 2 s slow, a rate of 1 read 3,512. And 18 of 20 live series vanished for seconds.

## The cause

The merge judged a gap by both its ends, however far apart, and a half with no points in the range was not read at all. Each partition merged by itself, and took the resharding for the end of both halves.

## The fix

Each point is judged only by those within a fixed distance, which every reader takes as a margin. A selection that meets halves searches again with that margin. It is one of six bugs in the merge of a pair, which [the page of Q6](q6-pair-has-no-rate.md) describes as a whole.

From 31 minutes before a resharding until 62 after it, the coordinator fetches the halves from both partitions and merges them itself, in [slices](q3-rules-fail-after-resharding.md). The nodes tell it that there are pairs, so other tenants pay nothing.

It would have been shorter to let a partition add no stand-in near its ends. But a pair whose preferred half is dead would then have a hole at each resharding, and its answers would still differ.

With more than two senders, a point was at first judged against what the merge had made of the others, and a list of over eight was divided in the middle. So it mattered which senders the range had found. Now a point is compared with each more preferred half by itself. The halves are picked by the points around it: on either side the nearest point of a more preferred half, then the nearest of one that is more preferred still, and so on, 16 at most. Stale markers and failures of `up` are compared with the halves that sent last. Nothing depends on a half's place in the list, and the work is not quadratic.

## The tests

`TestAPairsGraphAgreesWithItsRule` and `TestAReshardingChangesNoAnswerAboutAPair` in `internal/query` are the first cases. `TestAnAnswerAboutAPairDependsNeitherOnTheRangeNorOnAResharding` compares the bits of graphs and of single steps, with and without a resharding, for halves that come and go at random. All three failed without the fix.

`TestAnAnswerAboutADozenSendersDoesNotDependOnTheRange` was marked as failing, and now passes. `TestThePointsOfAnyNumberOfHalvesDoNotDependOnTheRange` in `internal/shard/pair` has up to 40 senders, and `TestManyHalvesThatRunAtOnceCountOnce` has 200. We also ran the random tests of `internal/query` once with 200 to 400 hosts.

## What it cost

A new kind of scan task and a field in the reply, so the part about resharding needs cluster version 3. A query of pairs searches the index twice. Near a resharding it is run twice and moves raw points to the coordinator, which makes it several times the work. A series with three senders or more has all its points sorted twice.

## What failed first

Our first version fetched only halves near a resharding. If a single sender had taken over from the pair, its points in the new partition were then replaced by nothing. The random test found that once it had 300 hosts, and `TestASingleSenderGoesOnFromAPairAcrossAResharding` now shows it.

The merge of many senders at first looked at a failure of `up` only if it had read another half's point before it, and so did not ask for the wider margin. The older random tests caught that at an interval of ten minutes.

## How it was attacked

We ran the random test with 300 hosts for each of eight intervals, where it has 12.

A second reader ran the first cases again, and they passed. They compared 23 expressions, over native histograms too, with and without two reshardings that were from 7 s to four hours apart, and found no difference. Four senders were enough to make the range matter, which was [Q14](q14-four-senders.md).

The merge of more than two senders has been written again since. A second reader gave it and the old merge 1,500 random histories for each of 3, 4, 6 and 20 senders, at 15 s and at a minute, with true and with skewed clocks. One sender missed nothing, and the others came and went, with and without stale markers. The new merge showed no reset, no stale marker and no 0 of `up` in any. The old one had each of those, in up to 1,252, 859 and 76 histories. Both left gaps, which was [Q19](q19-a-gap-among-three-senders.md).
