# U900: the first answers after a leap of the date are empty, and not marked

Area: Clocks

Harm: Wrong answers

**This bug is open.**

## Known issue

After all nodes restart with clocks that are ahead, a query that names no time finds nothing and is not marked, until the tenant's senders have been back for about 30 s. Rules are not affected. No test shows it yet.

## How it showed

The story `leap` restarts three nodes with clocks two hours ahead, under senders that write every 10 s. With seed 9112 at 21625d15, 46 answers to `up_x` were complete and empty. The last came 31 s after the stop, and all later ones were marked. Release 0.4.0 gave 142, since it marks none.
The guarantees said that such queries are marked, and [A33](a33-a-cluster-that-starts-with-its-clocks.md) that unmarked queries had ended. The story fails for as long as this is open, but is not part of CI.

## The cause

`Watermarks.CheckSenders` marks an answer only once a source has kept its distance from the date for 20 s. Until then [the leap is on trial](../each-source-confirms-a-leap.md), and looks like a true stop of two hours whose senders have begun with their oldest points.

## What could be done

Nothing was tried. Marking during the whole trial would also mark such queries after every true stop of over a minute, for up to a retry horizon if a source has died in it. [T1222](t1222-a-late-exporter-marks-other-tenants-queries.md) counted marks on right answers as a bug.
Marking only those that are empty would miss an aggregate with a default, such as `or vector(0)`.
