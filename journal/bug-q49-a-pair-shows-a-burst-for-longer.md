# Q49: a pair shows a burst for longer than one server when a half takes over

**This bug is open.**

## How it showed

The page of [Q40](bug-q40-a-pair-stretches-a-burst.md) listed it as a cost, but it can page falsely. Both halves scrape every 15 s, 4 s apart, and the preferred one ends at 300 s. A counter rises at 302 s. `increase` over a minute has that for 56 s, where either server has it for 45. A rule with a `for` of 45 s ignores every single burst from one server, and can fire for this one. That breaks [promise S8](../docs/promises.md#sending).

The bug is older than the fix of Q40, which made it worse. In 20,000 random histories the longest was 57 s in cluster version 6, and 60 s in version 7, where about one burst in eight was shown for longer than by both one server and version 6. With true clocks none was shown for longer than the window, so a `for` as long as the range is safe. A rule whose `for` is one interval short of its range [pages falsely](bug-q40-a-pair-stretches-a-burst.md#is-version-7-better) about four times as often as in version 6.

## The cause

A rise is shown from the first scrape of either half that has it, until the last scrape of either half that lacks it has left the window. The halves' scrapes can be closer together than an interval.

## With a clock that is behind

That half's first scrape with the rise can have an earlier time than the other's last without it. In version 7 the burst is then shown for longer than the window, by up to the clocks' difference. Of 6,000 bursts near a change of half with clocks up to 7 s apart, 9 were over a minute, and 5 of those could fire a rule with a `for` of a minute that is evaluated every 15 s. With up to 3 s none could. Version 6 showed none for that long. A clock that is ahead did the same until [Q50](bug-q50-a-fast-clock-showed-a-burst-twice.md) was fixed.

## Why the fix of Q40 stays

Without it, a rate over two intervals dips or is missing at a change of half whether there is a burst or not, and a burst counts for up to twice as much. Version 6 also showed 71 of 12,000 bursts too briefly, and version 7 [none](bug-q48-a-burst-between-two-close-scrapes.md).

## What failed

We let a window go by a whole half even if the merged points begin earlier, in commit c7772296. The marked test went from 56 s to 49, and still failed. Of 12,000 bursts near a change of half, `increase` over 30 s showed 483 too briefly. With wrong clocks it never showed 34, and showed 13 for longer than the window. So we took it back.

What is left to try is to decide for each rise, and not for each window, when it leaves. That needs the time at which it was first shown.

## The test

`TestAPairShowsABurstNoLongerThanOneServerDoes` in `internal/query` is marked as failing.
