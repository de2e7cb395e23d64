# D47: on a crowded machine, a breach in a hold with many edits never paged

Area: Storage, backups and imports

**The test was wrong, and has been replaced.** Its hold ended by itself after 25 s, as it should. The program has not changed.

## How it showed

`TestEditsThatFillTheCatalogInAHoldLoseNoPageAndTheCommandWaitsForRoom` failed in two of eight runs of the slow tests, about fifty at a time on seven cores and a saturated disk. The Alertmanager heard nothing in three minutes.
With 28 copies at once on two cores, five had no page, no `ALERTS` series, no hold, and a watermark at the present. Their senders had kept trying throughout.

## The cause

The record of those tries shows that each was answered with 400, and not 503. The test had set `over_series_limit` to `reject`, and its sender repeats a request whatever the answer.
A 400 is final: the known series are stored, the sender is told to go on, and nobody waits for a retry. So no refusal ever held this tenant.

What held it was the one point of `load` in that request, which was stored again at each try and looked like a backlog. Since [W5](w5-repeated-point-held-for-good.md), such a point places no hold once it has been repeated for a horizon.
The point is that of 6 s, and first counts as late at 7.5 s. With a horizon of 8 s, its last hold is placed at 15.5 s and lasts for the 9.5 s that it is late, which is until 25 s.

On an idle machine the test lifted the limit at 21 s. In the two failed runs the logs show it lifted over 25 s after the tenant was set up. The windows of the breach were then evaluated before their points had been sent.
We recorded the watermark each second, on a machine with room to spare:

| The sender gets | The limit is lifted at | The watermark | Paged |
|---|---|---|---|
| 400 | 21 s | Stays at 6 s until the backlog comes | 1 of 1 |
| 400 | 30 s | Leaps from 6 s to the present at about 26 s | 0 of 2 |
| 503 | 21 s | Stays at 6 s until the backlog comes | 1 of 1 |
| 503 | 30 s | Stays at 6 s until the backlog comes | 2 of 2 |

A sender that keeps its newer points behind a request that was rejected for good is later than the horizon without having been asked to try again. That is outside [the promise](../../docs/guarantees.md), and Prometheus does not do it. To wait for it would bring W5 back.

## The fix

The tenant of both tests in that file now has `over_series_limit` at `retry`, so that its sender is refused, as the tests always said. [The changed tests](../changed-fault-tests.md#a-hold-that-was-no-refusal) has the details.
[On call](../../docs/on-call.md#where-the-promise-ends) now names the sender that repeats a rejected request.

## The tests

The test now keeps the limit until 33 s at least, and first demands that the watermark is still before the breach. With the old setting it fails there, at a watermark of 24.8 s, with no crowding needed.
Both tests passed seven times out of seven, once of them under the race detector.

The first case was run again with a copy of the test that records the watermark, 20 and then 28 at once on two cores. Of the 48, 47 paged at the right times.
The other ended earlier, when `rules apply` got a 503 because the starved catalog had no majority. The rest of the machine was less busy than when the bug first showed.

## What it cost

The test takes about 12 s longer.

## What failed first

We posted the group late, and made the sender rest before the hold and during its backlog. None of that moved the lifting of the limit, and none failed, except with a sender that rested for so long that it kept falling behind.
We also took the refusal of edits for proof that the hold had lasted, and suspected the revisions. The status of the sender's answers was in our record all along.

## How it was attacked

We ran the new test against a program in which a revision gives way at once, without its windows. It fails with no page, so it still guards what it did.
A second reader [agrees](../changed-fault-tests.md#a-hold-that-was-no-refusal) that the tests were wrong and that no promise was weakened. They saw the new ones fail with each of the three bugs that they guard against.
