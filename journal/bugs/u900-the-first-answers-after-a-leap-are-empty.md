# U900: the first answers after a leap of the date are empty, and not marked

Area: Clocks

## How it showed

The story `leap` restarts three nodes with clocks two hours ahead, under senders that write every 10 s. With seed 9112 at 21625d15, 46 answers to `up_x` were complete and empty. The last came 31 s after the stop, and all later ones were marked. Release 0.4.0 gave 142, since it marks none.
The guarantees said that such queries are marked, and [A33](a33-a-cluster-that-starts-with-its-clocks.md) that unmarked queries had ended.

## The cause

`Watermarks.CheckSenders` marked an answer only once a source has kept its distance from the date for 20 s. Until then [the leap is on trial](../each-source-confirms-a-leap.md), and looks like a true stop of two hours whose senders have begun with their oldest points.

## The fix

While a leap is on trial, the tenant's watermark stays where its unconfirmed sources have come to. An answer is now marked if any selector of its query looks back less far than that.
Such a selector would lack those sources under a wrong date. One that looks back further finds their newest points under either date.

| Option | Outcome |
|---|---|
| Mark during the whole trial | It marks `up`, and `count_over_time(m[1h])`, after every true stop of over a minute, for up to a retry horizon. [T1222](t1222-a-late-exporter-marks-other-tenants-queries.md) counted marks on right answers as a bug |
| Mark only empty answers | Misses `or vector(0)`, and a sum that lacks one source |
| Evaluate at both dates, and mark if the answers differ | They differ after a true stop too, as soon as one sender is back |
| **Go by the shortest window of the query** | Kept. After a true stop it marks only windows that are shorter than the stop, and only until each source is back or given up. That history cannot be told from a wrong date |

`TestTheFirstQueriesAfterALeapAreMarkedIfTheyCouldMissTheSenders` in `heartbeat` fails without the fix, and `TestAShortStopMarksNoInstantSelectorThoughNoSenderReturns` checks the other side.
