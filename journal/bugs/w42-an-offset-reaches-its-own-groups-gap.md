# W42: an early pass judged a gap of its own group through an offset

Area: Rules and the pager

## How it showed

We found it by attacking the fix of [W38](w38-an-early-pass-judges-a-gap.md). A recording rule was set aside for 95 s, and its group then had to wait for the bucket. In the same group, `busy offset 2m > 5` with `for: 1m` was evaluated early. It went on with the last point before the hole, and paged for a breach of 40 s.

## The cause

An early pass asked only other groups for their gaps. For its own group it relied on the reader having met the gap in the group's last window. With an offset the reader had yet to come to it.

## The fix

The pass also looks at the gaps of its own group's recording rules, which are in the state that it starts from.

## The test

`TestAnEarlyPassDoesNotJudgeAHoleOfItsOwnGroupThroughAnOffset` in `ruler` is the first case, and also demands the page of a later, real breach. It fails without the fix. We did not run it on real processes.

## What it cost

Such a reader pages only when its group gets that far, as one in another group does.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw its test fail. They then played 60 histories in the simulated world of `ruler`. The reader came before or after its recorder, and read it directly, through a subquery or through a second recorder. The hole had three causes, the wait began before, in or after it, and the leader was restarted and replaced meanwhile. None paged falsely, and each paged for a later, real breach.
An offset of over an hour was not held at all, which was part of [W39](w39-a-long-range-sees-an-old-hole.md).
