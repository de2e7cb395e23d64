# How do `extra_label` and `extra_filters[]` narrow a read?

Date: 2027-01-08. Status: current.

**Problem.** Both were ignored, as were `X-Prom-Label-Policy` and some routes' `match[]`. Somebody who kept their proxy and changed the database behind it lost their access control, with no sign of it.

Several `extra_filters[]` are alternatives, and a node knows only selectors whose matchers must all hold. We reasoned about three ways, and built the last.

| Way | For and against |
|---|---|
| Rewrite the query, with `or` between copies of each selector | A range selector cannot stand in an `or`. `info` selects by itself, and listings have no query |
| Teach the nodes alternatives | A new format. A node of the last release would ignore it, and leak |
| **Make the alternatives disjoint, and send a task for each** | No format, and one place through which every task passes. Results already merge in any order. The number of tasks can grow as a product, so it is bounded at 100 |

**Invariant.** The answer is the one that there would be if no other series existed. `TestAFilteredQueryIsAnsweredAsIfNoOtherSeriesExisted` compares random, overlapping filters with Prometheus's engine on the series that pass.

Routes refuse these parameters unless they say that they take them, so a new route cannot ignore one. The filters of the URL and of the body must both hold, since a client could otherwise add an alternative to its proxy's.

## How it was attacked

A write still ignored `extra_label`, so senders that differed only in it shared their series. It now gets 400. Adding the label, as VictoriaMetrics does, would have renamed such running series at the upgrade, and differently on nodes of the two releases.

On a real node, a graph that was asked for with one filter after another never showed another's series. An alternative that requires a pair's replica label gives that half as a series of its own, as any such selector does. So it can count beside the whole pair, if a later alternative passes that too.

Routes outside `promapi` look for filters only in the URL, and not in a form's body. Nothing was compared with a running VictoriaMetrics.
