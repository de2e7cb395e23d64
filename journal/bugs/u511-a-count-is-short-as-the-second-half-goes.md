# U511: a pair's count is one short as its second half goes away

Area: Queries, the UI and the commands

The fix of [T628](t628-a-healthy-pair-counts-twice-near-a-new-interval.md) brought it, and the last release does not have it.

## What was wrong

If one half of a pair stops just as the other returns, `count_over_time` and its like lack one scrape for up to an interval and a half. They lack it for half an interval if both halves have been away in the range, and the one that stops has been scraping unevenly.

## The cause

Halves are joined only on proof of a missed scrape. A half that has sent one point after a long gap may have got a longer `scrape_interval`, which the other is then getting too. And a busy half may only be late.

## The fix

A half that comes back [counts as keeping the pace](../a-pair-keeps-its-pace.md) until its next scrape is due, if the other went on for over 45 s without it. `TestACountStaysWholeAsOneHalfGoesJustAsTheOtherReturns` passes unchanged, and so do the tests of T628.

## Two histories

In two cases the window still has one real server's points, which lack a scrape. They are among [the limits of a pair](../../docs/guarantees.md#limits-of-a-pair).

| The points at 618 s | One history | The other |
|---|---|---|
| a has 570, 585 and 615. b has 572, 587 and 602 | a skipped a scrape and b has died. The window must have 602 and 615 | The interval is 30 s now. Neither has missed a scrape, and the window must be one half's |
| a has just come, with 600 and 615. b, which is busy, has 571.5, 585.2 and 602 | b has died. The window must have 615 | b's scrape is two seconds late, so b is whole |

## The second reader's verdict

**Both stand, for a step that reads no point after its own time.** In each row the points up to 618 s are the same, and the right windows differ. The first needs a skipped scrape that leaves no `up`, as a pause of the server does.

Later points tell the histories apart, by 632 s and 619 s. But the watermark vouches for none of those when a rule reads 618 s, so to use them is to make rules on pairs wait longer, or to let a step's answer change. This was checked by reading, and nothing was run.
