# T147: statements in the documents that are false

Area: Checking the fixes

**This bug is open.**

## Known issue

Statements in the documents that are false. It takes plain use. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: The first two in 2 of 2 runs on real processes; the control without the trigger passed 2 of 2. The others were seen by hand.

1. docs/deleting.md: "What rules have recorded from the points is not deleted, nor are alerts' labels in the history." But `tidemark delete '{job="shop"}' --yes` also deletes, for good, the recorded series that keep that label, and their alerts' changes of state in the history.
2. docs/usage.md: "The last four numbers are totals". There are seven, and the table's last four leave out `points`.
3. docs/losing-a-zone.md: "Alerts on hosts whose points arrive are on time." With series that were about 75 s old, such alerts and `max(disk) > 0.9` paged 80 to 90 s late, in 2 of 2 runs. With 15 minutes of history they took 18 s, in one run. The guarantees except a series that is "new", without saying for how long.
4. docs/teams.md says of SLO rules, "Fill those in, and they work from the first day", on a page about what needs no administrator. With the default retention of 15 days, its `--from 30d --record` stops with 400 at the first constant rule, and says "check the unit of its timestamp" and "can be run again". The page does mention `retention_days`, but only an administrator can raise that.

T140 to T146 quote further statements.

## The cause, as the tester gave it

The first holds only for a selector that names the metric. The history's states are the series `ALERTS`, which any other selector can match.

## The same mistake elsewhere, and a fix that would end its whole kind

Correct the sentences, and have `--record` begin where the retention does, as `import` does.

## What has been tried

No fix has been tried yet.
