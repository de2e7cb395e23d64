# W2150: a series that only a half's last scrape has seen is left out unmarked

Area: Queries, the UI and the commands

## The cause

A series that begins in the half that does not [speak for its target](../one-half-speaks-for-a-target.md) is shown from its own half's next scrape, which never comes.

## Two histories

Half a speaks, and scrapes at 0 s, 15 s and so on. It always has `role="x"`. Half b scrapes at 7 s, delivers its `up` and a first point of `role="y"`, and dies.

| History | What happened | `count(role)` at 60 s |
|---|---|---|
| A label flaps | The role was y from 5 s to 10 s. Half b died with its stale marker for x, and its scrape's other points, in another shard of its queue | 1, as on either server |
| A series is added | Only b keeps y, by its own relabelling. Half b died with its point of x in that shard | 2, as on b for five minutes |

## The second reader's verdict

**They cover only a part, so this is no bug without a fix.**

- The two leave the same evidence only if a part of b's last scrape is lost. If all of it arrives, the flap has a stale marker for x, and the added series has none. The series is hidden then too, though showing it would give b's own answer.
- Where the evidence is the same, a rule must still choose. But a query could say that it has left a series out, and does not.

## The fix

Such a series is shown once its half's next scrape is overdue, which is after two intervals and 15 s. It stays hidden if that scrape has also ended a sibling, since that is a label that flaps. If the sibling's stale marker was lost with the half, it is shown as on that server, and counts twice for up to five minutes.

Marking the answer would have left rules without the series.

## The tests

`TestASeriesOfAHalfsLastScrapeIsShownOrSaidToBeLeftOut` and `TestALabelThatFlapsInAHalfsLastScrapeIsNotShown` in `internal/query`.
