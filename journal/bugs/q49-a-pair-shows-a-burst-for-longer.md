# Q49: a pair shows a burst for longer than one server when a half takes over

Area: Checking the fixes

Fix: none

Harm: Wrong answers

Cause: HA pairs

**This is a limit that has no fix.** See [the verdict](#whether-it-has-a-fix).

## Known issue

At an HA pair's failover, a burst can show for longer, lower or not at all, a rate can be off by the difference between the replicas' clocks, and a counter reset can be missed. A replica with a longer scrape interval can hide the other's `up` of 0.

## Two histories

| Part | One history | The other, with the same points |
|---|---|---|
| A burst shows longer or lower | A rule reads the counter alone | Its rate is recorded and summed. [The proof](#why-no-fix-is-possible-for-all-of-it) has the numbers |
| A rate is off by the clocks' difference | The clocks agree, and the counter rose by 4 from a's last point to b's first, 4 s later | b's clock is 2 s ahead, and the counter rose twice as fast |
| A reset is missed | The counter was reset between a's last scrape and b's first | Each half scrapes a counter of its own, and b's is the lower |
| A slower half hides an `up` of 0 | The target has been down since the slow half's last scrape | Only the fast half cannot reach it |

These do not cover a takeover by a half that has been running all along, where a rule could keep to the half that it began with. That would help only when the preferred half returns, since a dead half cannot be kept to. It needs a choice for each series in the rule's state, and a rule would then differ from its own graph. It has not been built. `TestAPairShowsABurstAtATakeoverNoLongerThanOneServer` is marked as expected to fail.

## The second reader's verdict

An outside test of the fixes to pairs and SDK gaps read the histories. The row of the burst holds. Those of the clocks and of the reset hold only if the halves have not overlapped earlier. That of `up` holds only until the slow half's next scrape is due. Beyond those bounds the three may have a fix.

## As it was closed

**What is left of this bug is settled,** as a [limit](../../docs/guarantees.md#limits-of-a-pair). [A pair now gives one whole half for each window](../one-whole-half.md). The sections after the next describe the spliced timeline that this replaced.

## How it was settled

Each step is now the answer of one real server. But the rule changes servers at the takeover, and they saw the burst at different moments. In the first marked test it is shown for 49 s, where it was 56 and one server has 45. The second passes unchanged. [The proof below](#why-no-fix-is-possible-for-all-of-it) holds for any design with one value at each step. `TestAPairShowsABurstLongerThanOneServerOnlyByItsHalvesOffset` asserts the limit.

Ordinary use meets this at a takeover, and there is no default to change. With true clocks, a `for` as long as the range ignores every single burst, as `TestAPairShowsABurstAsOneServerDoesThroughARollingRestart` checks.

Second reading: agreed. At 316 s only 34 s of rises are left for a sum that needs 45, whatever the design. In [4,200 new histories](../one-whole-half.md#how-it-was-attacked), rules whose `for` is one interval short of a range of 1 or 5 minutes paged falsely 592 times, where 8159ec6b did 869 times and a third healthy server 99.

## How it showed

The page of [Q40](q40-a-pair-stretches-a-burst.md) listed it as a cost, but it can page falsely. Both halves scrape every 15 s, 4 s apart, and the preferred one ends at 300 s. A counter rises at 302 s. `increase` over a minute has that for 56 s, where either server has it for 45. A rule with a `for` of 45 s ignores every single burst from one server, and can fire for this one. That breaks [promise S8](../../test/promises/PROMISES.md#sending).

The bug is older than the fix of Q40, which made it worse. In 20,000 random histories the longest was 57 s in cluster version 6, and 60 s in version 7, where about one burst in eight was shown for longer than by both one server and version 6. With true clocks none was shown for longer than the window, so a `for` as long as the range is safe. A rule whose `for` is one interval short of its range [pages falsely](q40-a-pair-stretches-a-burst.md#is-version-7-better) about four times as often as in version 6.

## The cause

A rise is shown from the first scrape of either half that has it, until the last scrape of either half that lacks it has left the window. The halves' scrapes can be closer together than an interval.

## With a clock that is behind

That half's first scrape with the rise can have an earlier time than the other's last without it. In version 7 the burst is then shown for longer than the window, by up to the clocks' difference. Of 6,000 bursts near a change of half with clocks up to 7 s apart, 9 were over a minute, and 5 of those could fire a rule with a `for` of a minute that is evaluated every 15 s. With up to 3 s none could. Version 6 showed none for that long. A clock that is ahead did the same until [Q50](q50-a-fast-clock-showed-a-burst-twice.md) was fixed.

## Why the fix of Q40 stays

Without it, a rate over two intervals dips or is missing at a change of half whether there is a burst or not, and a burst counts for up to twice as much. Version 6 also showed 71 of 12,000 bursts too briefly, and version 7 [none](q48-a-burst-between-two-close-scrapes.md).

## Why no fix is possible for all of it

Let the preferred half's last scrape be at 300 s, and the other's at 304 and 319. Rules over a minute are evaluated at 301 s, at 316 and so on. Take many counters that each rise once, at evenly spread moments. One server shows each at three evaluations, as 4/3 of its size, and so their sum is even. It always has 45 s of rises.

At 316 s, those until 270 have been shown three times, when nothing was amiss. None after 304 is known, since the next point need not have come. That leaves 34 s of rises. So one of three things must happen:

- The sum dips to 0.76, and a rule about a fall in traffic pages. That was [P32](p32-a-pairs-rate-dips.md).
- Some are stretched further than by one server, and a rule with a threshold pages. That was [Q40](q40-a-pair-stretches-a-burst.md).
- Some are shown for a fourth time, and a rule with a `for` of 45 s pages. That is this bug.

Such a counter has the same points in a history in which a rule reads it alone, and in one in which its rate is recorded and summed with the others. The first demands that it be shown no more than by one server, and the second that it be shown more. We keep the third fault, because it needs a `for` of exactly one interval less than the range, and the others meet any rule. `TestTheSumOfAPairsBurstsIsEvenAcrossAChangeOfHalf` keeps the sum even.

## What failed

We let a window go by a whole half even if the merged points begin earlier, in commit c7772296. The marked test went from 56 s to 49, and still failed. Of 12,000 bursts near a change of half, `increase` over 30 s showed 483 too briefly. With wrong clocks it never showed 34, and showed 13 for longer than the window. So we took it back.

The proof does not cover the rise between 300 and 304 s, which is shown for the longest. So we had a rise leave the window once it had been in it for as long as one server has it. That and the next two are in the commit "kernel: try four ways to take a pair's rate at a change of half, and count their pages". In 3,000 random histories it ended 113 of 1,229 false pages, if every point was there in time. But the merge shows the point at 304 s only once the next has come. If that takes a few seconds, a rule over 30 s does not get the rise at 305 s, and at 320 s it had already left. So the page never came. At 320 s the stored points are the same whether the rule has had the rise or not.

We then did so only for the preferred half's points, which are shown at once. That ended 42 of 1,187 false pages, and some classes of rule lost more pages, so we left it out.

For a clock that is behind, we let no window go by a half whose last point the merge has left out. Of 6,000 bursts, those that were shown for longer than a window of 30 s went from 12 to 5, and for a minute from 7 to 1. But the count of pages had more false ones, 4,026 for 4,018 with clocks up to 7 s apart, and more lost ones, 1,768 for 1,760.

## How it was attacked

A second reader checked the proof, and it holds if a rate uses no point after its own time, as in PromQL. A rule that waited for the point at 319 s could avoid all three faults at 316 s. But it would show rises before they happened, and stretch them less than one server, which is [Q51](q51-a-pair-shows-a-burst-lower.md). The proof covers neither marked test's own case. Those rest on the attempts that failed.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands,** for all four rows. I checked the bounds that the earlier reader drew.

- **A burst.** The proof holds for any design with one value at each step that reads no later point. Keeping a rule to one half cannot help once that half is dead.
- **The clocks.** An earlier overlap shows only the order of the halves' scrapes, unless a counter rises evenly, which nothing promises. So a difference of less than their distance leaves no trace.
- **A reset.** An earlier overlap shows that the halves read one counter. But a burst and a clock that is 3 s ahead [give the same fall](q514-a-reset-gives-counters-different-edges.md#what-no-design-can-mend).
- **`up`.** The slow half's next scrape says nothing of the time before it. To wait for it delays the page, and does not tell an outage that has ended from the fast half's own trouble.

A mark would be on every answer across a takeover, and a rule would still have to page or not.
