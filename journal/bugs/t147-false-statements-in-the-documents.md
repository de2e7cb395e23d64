# T147: statements in the documents that are false

Area: Checking the fixes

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

## The fix

The four sentences now say what the program does. A review of the promises had also listed fifteen places where two documents disagree. Each was settled by reading the code.

| The documents disagreed on | What was true |
|---|---|
| What the known issues are | The README now lists each that does harm |
| Whether a 2xx always means stored | The first guarantee has the exceptions, and the others link to it |
| Whether no evaluation is ever skipped | Not once its points have expired, nor beyond a rule's limits |
| Whether every page that waits is named | Only for a silent source, or after five minutes |
| Whether `series` is exact | It is. The listings of labels are not |
| Whether deleted bytes go in 20 minutes | Not from blocks that are set aside, or a bucket that the nodes may not delete from |
| Whether writes go on without the catalog | Not those of which a setting drops or rejects a series |
| Whether a tenant can always write within 10 s | Not while millions of its series are resharded |
| Who hears of a lost majority | A node without the cluster's majority tells only the operator |
| Redirects, and whether all tenants' rules are bounded | Followed within an address, and they are |
| What a sender does when its token has expired | That depends on the sender |
| Whom a full accept queue holds | Every tenant, if strangers fill it |
| What needs no token | Also `/ping`, signing in, and a notification's link |
| Three rows of the older list of promises | The manual |
| Which releases share a cluster, and the chart's version | Only after finalizing. The chart was two releases behind |

Several of these are the edges of open bugs, which keep their own pages: A35, A42, A49, A53, F1081, X6 and Y9.

## The test

`TestTheChartAndTheChangelogHaveTheReleasesNumber`. No test reads the other sentences.
