# W43: a breach never pages if it ends while the alert's range covers a hole

Area: Rules and the pager

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. `TestALongRangeOverTheTimeOfAFaultFiresAndResolvesOnTime` asserts the page.
The sections below are from before that.

## How it shows

A recording rule was set aside for ten minutes. Over an hour later, the mean of its series over two hours was above an alert's threshold for a quarter of an hour. The rule showed an error, and nobody was paged, then or later.

## The cause

It is the price of [W39's fix](w39-a-long-range-sees-an-old-hole.md). The mean depends on points that were never recorded, so the alert may not fire on it. In the first hour after a hole this was already so, as [W36](w36-a-costly-recorder-pages.md) tells. Before that fix the alert would have paged here, but so would one that only the hole had caused, which is worse.

## The test

`TestABreachPagesThoughItEndsWhileItsRangeCoversAnOldHole`, in `internal/ruler`.

## What was tried

W39's fix lets an alert fire whenever its expression shows that the hole cannot be the reason. Nothing shows that of an average, since the missing points could have had any value.

For any stored points and any threshold, one missing point can put the mean on either side. So the page can only come if the hole is filled.

That was built, in the commit "ruler: try filling the hole of a recorder that was set aside", and taken out in the next. A recorder that worked again recorded the windows that it had missed, if its group had not been edited and it read no other rule.
Its readers then found its series whole, by counting their points. It needed no new state, and passed the marked test. But:

- **It paged falsely.** A total was always 10. One of its hosts ended during the hole, and that host's series was deleted. The hole was filled with 1, and `avg_over_time(holed[2h]) < 9.5` fired for 52 minutes. Without the filling it does not fire.
  Filled points count as whole, but the input need no longer be what it was. The ruler would have to know of every deletion since, which it does not.
- A breach that ended in the first hour after the hole still never paged, since the rule is suspended then.
- It runs again, in one step, the very windows that were too costly or met a bug. If that was for their data, they fail again, and the hole stays.

Where the input is gone, or can never be evaluated, no fix is possible. Take two histories that differ only in the input during the hole, so that the mean breaches in one and not in the other. All that can be read is the same in both, so a page in the first is a false one in the second.
For a hole whose input is unchanged, a filling that knows of deletions could work. It has not been built. By reading, it needs more than the cluster has:

- The catalog hears of a deletion only after every partition has committed it, and forgets it within seconds. It would have to be told first, and keep each tenant's latest for good.
- Deletions of the recorded metric count too, or the filling would write into a span that somebody has emptied.
- Input that a recovery has lost is no longer marked once the loss is accepted, and would be filled in as the deleted host was.
