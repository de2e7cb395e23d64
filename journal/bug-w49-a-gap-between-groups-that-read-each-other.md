# W49: a gap is dropped too soon between groups that read each other

**This bug is open.**

## How it shows

We found it by attacking [W39's fix](bug-w39-a-long-range-sees-an-old-hole.md). One group recorded a range of two hours over a hole. A second recorded that again, and the first had an alert on the result. An hour after the hole the second stopped passing the gap on, and the alert paged.

## The cause

Recording rules that read each other would hand a gap round for ever. So between groups that read each other, it is passed on only for an hour plus the longest range of the reader's recording rules. Here the long range was in the other group, and no rule read its own output at all.

## The test

`TestAnOldHoleIsPassedOnBetweenGroupsThatReadEachOther`, in `internal/ruler`.

## Why it is open

No fix has been built. [W46's fix](bug-w46-a-gap-goes-round-too-long-or-not-at-all.md) looks for a real circle among the rules of one group. Of another group, a leader knows only what it reads as a whole, without the rules or their ranges.
That summary would need both, which changes its format in the catalog. Without any limit, a real circle would blind its alerts for good.
