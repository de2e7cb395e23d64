# W31: after a lost block, an old threshold judged what a new expression recorded

Area: Rules and the pager

## How it showed

A recording rule needed a lost block. One edit gave it a shorter range and made its ratio a percentage, and changed its reader's threshold from 0.9 to 90. Neither was ever breached, but the reader paged for the whole wait.

## The cause

[D15's fix](d15-lost-block-stops-a-group.md) records the waiting windows by the new expression, while their readers are still judged by their old definitions. So 50 was compared with 0.9.

## The fix

Those windows still get their points, but count as a gap of the rule, and its readers are suspended in them. The gap's cause is put an hour back. So it holds no reader beyond the next window, and readers know that the stored points are in doubt too.

## The tests

`TestAnOldThresholdDoesNotJudgeWhatANewExpressionRecords`, in `internal/ruler`, is the case that showed the bug, with the reader in the same group and in another. It failed before the fix.

## What it cost

A reader's true breach in those windows does not page. No format changed. A leader of an earlier release may still judge a reader such as `x > 5` there.

## What failed first

The test's first reader had a range, and is suspended by any gap. One such as `x > 5` goes on for the series that are stored, so the gap must also say that those are not to be judged.

## How it was attacked

A second reader saw its test fail without the fix, and found that early passes still judged those windows. That is [W38](w38-an-early-pass-judges-a-gap.md), and is fixed.
