# Q26: halves with different intervals paged when only the faster one lost the target

Area: Queries, the UI and the commands

**What is left of this bug is settled,** as a [limit](../../docs/guarantees.md#limits-of-a-pair). [A pair now gives one whole half for each window](../one-whole-half.md). The sections after the next describe the spliced timeline that this replaced.

## How it was settled

If the fast half fails between two good scrapes of the slow one, the points are the same whether the target was down or only that half had lost it. To page is false in one history, and not to page loses an outage in the other. So a slower half excuses failures for five minutes, which is as long as a selector sees its point. `TestAMuchSlowerHalfExcusesFailuresForFiveMinutes` in `internal/shard/pair` asserts both sides. Halves with one interval, of up to an hour, never meet this.

Second reading: agreed. Between the slow half's scrapes both histories have the same points, and waiting for its next does not tell them apart either. Any bound trades false pages for lost ones, and the tables below show that a longer one loses real outages.

## How it showed

A second reader of [Q22](q22-a-slow-pair-pages-for-one-half.md) let one half scrape every 15 s and the other every 30 s, as they do while a new interval is rolled out. The first lost the target for 25 minutes, and the second missed nothing. `up` was 0 for all that time.

## The cause

The other half's last success had to be within one and a quarter intervals of the half that had failed.

## The fix

It may also be within one and a quarter of its own, if the points within a quarter of an hour show that.

## The tests

`TestAHalfExcusesTheFailuresOfOneThatScrapesMoreOften` in `internal/shard/pair` is the first case, and failed without the fix. `TestThePointsOfHalvesWithDifferentIntervalsDoNotDependOnTheRange` guards the margins.

## What it cost

If a half dies after some scrapes that were minutes apart, it excuses the other for about as long, so that page is later. With more than two senders, a series with a failure is always read twice.

## What failed first

The test also had an interval of ten minutes beside one of 15 s, which the fix does not mend.

## What is still open

That pair still pages, as `TestAHalfThatScrapesEveryTenMinutesExcusesTheFailuresOfAFastOne` in `internal/shard/pair` shows: a rule cannot always see two of those scrapes within a quarter of an hour. The halves [must still have the same interval](../../docs/sending.md#pairs-of-prometheus-servers), and this fix only forgives a difference up to about seven minutes.

Within that limit, a pair still pages for some scrapes after the slower half has changed its interval or its rhythm, as [Q29](q29-a-change-of-rhythm-was-taken-for-missed-scrapes.md) measures.

## A fix that was built, and was worse

We let the merge look 62 minutes back for the other half's interval, as it does for [Q24](q24-a-slow-half-starts-with-a-failure.md), and hide the fast half's failures until the slow one was overdue. That is commit `3bf9b1f9`. The marked test passed, and so did all the others of `internal/shard/pair`.

We then played 40 outages at random moments for each row, beside a half that scrapes every 15 s. Each was played once for the fast half alone, and once for the target itself. A rule read the series every 10 s, with the points sent by then. The numbers are without the attempt and with it.

| The slow half's interval | Outage | False pages of `up == 0` | False pages of `absent(up)` | Real outages for which `up` was never 0 |
|---|---|---|---|---|
| 10 minutes | 7 minutes | 40, 0 | 10, 24 | 0, 12 |
| 10 minutes | 25 minutes | 40, 0 | 40, 40 | 0, 0 |
| 30 minutes | 7 minutes | 40, 0 | 0, 34 | 0, 31 |
| 30 minutes | 25 minutes | 40, 0 | 0, 40 | 0, 7 |
| An hour | 7 minutes | 40, 0 | 0, 37 | 0, 36 |
| An hour | 25 minutes | 40, 0 | 0, 40 | 0, 21 |

So it traded one false page for another, since a rule looks back only five minutes and the hidden failures leave nothing there. It also lost real pages. It did so even for a pair with one interval: a half that was up for a single scrape hid a real outage of half an hour. Leaving the failures out before the merge, and not hiding them after it, gave the same numbers. We took it back.

No merge can be right in both cases. If the fast half fails between two good scrapes of the slow one, the stored points are the same whether the target was down or only that half had lost it. To page is false in one history, and not to page misses an outage in the other. With one interval that doubt lasts for one scrape, which the operator has chosen. Here it lasts for up to an hour, and we show what the only half that looked has seen.

We built one narrower thing as well, in `3a9c7b3e`. Once the slow half has reached the target during the fast one's run of failures, the rest of that run is excused, for up to a quarter of an hour. We played 40 other outages for each row in the same way, and watched until a minute after each. No real outage was missed, with the attempt or without.

| The slow half's interval | Outage | False pages of `up == 0` | Their mean length in seconds | False pages of `absent(up)` |
|---|---|---|---|---|
| 10 minutes | 7 minutes | 40, 38 | 176, 170 | 10, 10 |
| 10 minutes | 25 minutes | 40, 38 | 645, 199 | 40, 40 |
| 30 minutes | 7 minutes | 40, 40 | 419, 414 | 0, 1 |
| 30 minutes | 25 minutes | 40, 40 | 1,499, 1,210 | 0, 25 |
| An hour | 7 minutes | 40, 40 | 420, 419 | 0, 0 |
| An hour | 25 minutes | 40, 40 | 1,500, 1,353 | 0, 14 |

It prevented 4 of 240 false pages, and caused 40 new ones. It also failed `TestAHalfThatMissesScrapesIsNotTakenForASlowerOne`, in which a half of an ordinary pair dies and its last success then hid all the other's failures. We took it back.

## How it was attacked

A second reader saw the test fail without the fix, and found that it delayed the pages of pairs with one interval. That was [Q27](q27-a-flaky-half-was-taken-for-a-slow-one.md).

A second reader ran the attempt that excuses the rest of a run, and the test of a half that misses scrapes failed as this page says. They did not repeat the table, whose program was not kept.
