# Q8: a pair's answer depended on the range that was read, and on resharding

**Part of this bug is [open](#what-is-still-open).**

## How it showed

If a target returned an hour later, a graph showed a point before the gap that an instant query hid. Across a resharding, with one clock 2 s slow, a rate of 1 read 3,512. And 18 of 20 live series vanished for seconds.

## The cause

The merge judged a gap by both its ends, however far apart, and a half with no points in the range was not read at all. Each partition merged by itself, and took the resharding for the end of both halves.

## The fix

Each point is judged only by those within a fixed distance, which every reader takes as a margin. A selection that meets halves searches again with that margin. It is one of six bugs in the merge of a pair, which [the page of Q6](bug-q6-pair-has-no-rate.md) describes as a whole.

Within 31 minutes of a resharding, the coordinator fetches the halves from both partitions and merges them itself, in [slices](bug-q3-rules-fail-after-resharding.md). The nodes tell it that there are pairs, so other tenants pay nothing.

It would have been shorter to let a partition add no stand-in near its ends. But a pair whose preferred half is dead would then have a hole at each resharding, and its answers would still differ.

## The tests

`TestAPairsGraphAgreesWithItsRule` and `TestAReshardingChangesNoAnswerAboutAPair` in `internal/query` are the first cases. `TestAnAnswerAboutAPairDependsNeitherOnTheRangeNorOnAResharding` compares the bits of graphs and of single steps, with and without a resharding, for halves that come and go at random. All three failed without the fix.

## What it cost

A new kind of scan task and a field in the reply, so the part about resharding needs cluster version 3. A query of pairs searches the index twice. Near a resharding it is run twice and moves raw points to the coordinator, which makes it several times the work.

## What failed first

Our first version fetched only halves near a resharding. If a single sender had taken over from the pair, its points in the new partition were then replaced by nothing. The random test found that once it had 300 hosts, and `TestASingleSenderGoesOnFromAPairAcrossAResharding` now shows it.

## What is still open

With over eight senders of one series in the range, it still matters which of them the range finds. `TestAnAnswerAboutADozenSendersDoesNotDependOnTheRange` in `internal/query` shows that. With fewer, one decision can in rare cases build on another beyond the margin: we saw none with up to six, and one step in 12,648 with eight. A merge that judges each point by the stored points alone would mend both, and has not been tried.

## How it was attacked

We ran the random test with 300 hosts for each of eight intervals, where it has 12.

A second reader ran the first cases again, and they passed. They compared 23 expressions, over native histograms too, with and without two reshardings that were from 7 s to four hours apart, and found no difference. Four senders were enough to make the range matter, which was [Q14](bug-q14-four-senders.md).
