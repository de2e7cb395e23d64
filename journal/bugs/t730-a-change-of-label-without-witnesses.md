# T730: without witnesses, a pair still shows both series when a label changes

Area: Queries, the UI and the commands

Harm: Lost pages

Cause: HA pairs

**This bug is open in part.** It is what the fix of [T201](t201-a-pair-shows-both-labels.md) has left, and its author found it by reading that fix. Several of its cases were first called limits, which [the second reader](t201-a-pair-shows-both-labels.md#the-second-readers-verdict) rejected.

## Known issue

A series that begins just as an HA pair's preferred replica fails is shown an interval late, so its page is late, or lost if it barely outlasts its `for`.

## How it was first known

When a target changed a label, a pair could show the old series beside the new. That happened to a target of over 256 series without `up` across a resharding, and to one that was scraped less often than every 135 s, stamped its own points, or had no `instance`. So it did if the label changed in two scrapes running just as a half failed, or if `up` was in a far partition or could not be read.

## The cause

A series learns [which half speaks](../one-half-speaks-for-a-target.md) from the target's other series on the node that reads it. But a target's series are spread over two partitions, of which a node may hold one. With `n` other series, the chance that it has none is at most one in 2 to the power of `n`. A node that lacks `up` also gives up on a target of over 50,000 series. Near a resharding the coordinator chooses between the halves, and fetches only `up`.

A change can take two intervals to settle, and over 135 s those do not fit into the history that a step reads. A target's own timestamps match no scrape of its `up`. Witnesses are sought by `job` and `instance`. And a series that is [owed at a takeover](t824-a-dead-half-hides-the-others-series.md) is shown late, while the one that replaces it is not.

A [duration of a failed scrape](t622-a-failed-scrapes-report-beside-up-1.md) needs a witness too. It is shown if the node holds neither the target's `up` nor its counts of samples, and across a resharding.

## Two histories

These are for the series that begins as the preferred half fails, which 0.3.0 showed at once.

Half a scrapes at 0 s, and b sees a new series at 5 s. In one history a has died, and the series must be shown from 5 s on, as b shows it. In the other a scrapes again at 15 s, and is the half whose values all the target's other series show. There the series must not be shown before 15 s. It would stand beside values from before it began, and last 10 s longer than on either server, so that a `for` which neither meets would page. Until 15 s both have the same points, and a rule may be evaluated at 10 s.

We weighed three ways to give the lost time back, and built none.

| Option | Why not |
|---|---|
| Show a series at once if it replaces no other | That is the false page of the second history, in a healthy pair |
| End it an interval late too | It then stands beside whatever replaces it, and resolves late. And a step cannot see a beginning that is over five minutes back |
| Take over when the speaker is due, and not at the other's next scrape | It saves half of the delay on average, and none of it in the worst case |

The other cases have no such histories.

## The second reader's verdict

An outside test of the fixes to pairs and SDK gaps read the histories. They hold, for the series that begins at a takeover, only if steps may not look ahead. With 15 s of lateness, a's next scrape has normally arrived. So a fix that looks ahead may be possible, and has not been tried.

## What has been fixed

A node that lacks a target's `up` [fetches it](../a-targets-half.md#a-node-without-up), or the whole of a small target that has none. `TestANodeWithOnlyOneOfATargetsSeriesShowsAChangeOfLabelOnce` shows that. So does the coordinator near a resharding.

The other ways to show both series are [mended by a series' siblings](../a-pair-keeps-its-pace.md#a-change-of-label), for a metric of up to 256 series in a target. The tests are `TestALabelThatChangesTwiceAtATakeoverShowsOneSeries`, `TestAPairShowsEveryRoleAndOneAtATimeThoughItsPreferredHalfDies`, `TestAChangeOfLabelIsShownOnceWhateverTheTarget` and `TestAStampedSeriesStandsBesideItsSuccessorNoLongerThanOnOneServer`. An `up` that is far or unreadable takes the path of one that is not sent, and has no test of its own.

That bound, and the series with even stamps, [went with a digest of the siblings](../siblings-by-their-times.md). The double counts that were left went with [W601](w601-a-pair-without-up-can-still-overlap.md), so this page has only the late start.

## The test

`TestASeriesThatBeginsAtATakeoverIsShownForAsLongAsByOneServer` is marked as expected to fail.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict does not stand,** so the bug stays open. The two histories differ at 15 s, when half a scrapes or does not. They are twins only for a rule that must answer at 10 s, and a rule may wait.

The fix: a series that only the other half has counts as late until the preferred half's next scrape is due and behind the watermark. If that scrape never comes, the series is shown from its own first point. That delays such a page by up to an interval, and loses none. It changes how a step chooses its half, which must then read beyond its own time, so it is no small change. The other cases never had two histories.
