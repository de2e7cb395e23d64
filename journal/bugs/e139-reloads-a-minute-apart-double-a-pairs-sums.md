# E139: if a pair's servers are reloaded a minute apart with a changed label, sums double for that long

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: HA pairs

**This bug is open in part.**

## Known issue

If a pair's servers are reloaded over two minutes apart with a changed label, sums double from then until the second reload. With scrapes a minute apart that begins after 90 s.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use. A change of a target label in an HA pair's configuration, which reaches the two servers at different times, as in any rolling update.
- **Promise:** "When a label changes, the new series replaces the old one at a single moment" (docs/sending.md). If the replicas see different values, both "can show, for up to an interval" (docs/guarantees.md), and a sum that may be off has the warning `overlap:` (docs/querying.md).
- **Shown:** 3 of 3 runs, and on 9bd76629. The control, in which both are reloaded at once: 0 of 3.

Ten targets are scraped every 15 s. The label `team` changes in one server 90 s after the other, while `job` and `instance` stay. `sum(memory_bytes)` is always 1,000 on either server's samples. The pair gives 2,000 for over a minute, without a warning. It lasts about as long as the reloads are apart: up to 120 s for 120.

Even with both reloaded at once, `count(up)` is doubled from one server's scrape to the other's.

## The cause

By design, a series that only the less preferred half has is shown once its change has settled (`pair.(*Scrapes).hasSettled`). A stale marker of the speaker is undone by the other half's later samples. The journal's reason is that halves may be configured to keep different series. `Changes` leaves out reports such as `up` altogether. Fairly sure.

## What has been fixed

An `up` that replaces another is [the same target](../a-reloaded-target.md). While the preferred server scrapes it under one set of labels, the other's samples under the other set are read as stale markers. `TestAPairCountsATargetOnceWhileItsServersAreReloadedInTurn` in `internal/query` shows it, on one node and on twelve.

## What is left

That holds for 165 s less an interval and a quarter, since a later step cannot see the reload. It would have to look for other `up`s for every series that only one half has. `TestAPairCountsATargetOnceThoughItsServersAreReloadedMinutesApart` is marked as expected to fail.
