# Which alerts can fire while some of their series are awaited?

Date: 2027-01-08. Status: current.

**Decision.** One that is in breach on the complete series alone, if more series could not undo that. The expression's tree says whether they could.

## The problem

A zone went dark with its ten hosts, and a disk filled in another. `disk_used > 0.9` paged after 20 s, and `max(disk_used) > 0.9` after 12 min 52 s.
An early pass knew only whether an output was exact, and a maximum over an awaited series is not. But an alert needs no exact value.

## The options

These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| A list of shapes, such as `max(...) > c`, judged on the points that have come | It is wrong. A host that fell silent at 0.95 keeps that value for five minutes, though its late points may say 0.4. A list would also miss `90 <= 100 * max(x)` |
| Adding `host!~"c0\|c1"` to the selectors | Matchers cannot exclude an arbitrary set of series, and a lost zone has too many for a query's text |
| An engine that computes intervals | A second PromQL engine |
| The nodes omit the lagging series, and the tree says whether more series can hurt | |

On the complete series alone, late data has only one effect, which is to add series. `rules/moves.go` starts at the root, which survives anything but an element's removal, and works out for each operand which of four moves it may make.
Selectors can be judged one at a time, because series can be added one selector at a time. So the answer is one bit for each selector, found when the rule is parsed.

The points that have come are one possible future. So an alert that no future undoes is in their result too, and the second query is needed only once that shows an undecided breach. It goes on after the page, since [a pager may ask](bugs/t802-a-certain-alert-waits-after-its-silence.md) whether the alert still fires.
`TestTheCompleteSeriesAreQueriedOnlyForAnUndecidedBreach` counts that. Such rules used to stop at the watermark of unseen series, and are now replayed up to the present, as `x > 5` always was.

A node marks each series that it has omitted. So the ruler sees for itself if an older node has ignored the request, or a series was created during the scan, and it needs no cluster version.

## What was left out

- **`sum(rate(x[1m])) > 10`.** It looks as if it could only rise. But a late NaN makes the sum NaN, a late native histogram removes it, and a counter that goes negative has a negative rate.
- **Early ends,** as of `x unless y` once `y` has come. They would hide whole spells that late data reveals, and nobody is woken by a late end.
- **A rule that fails.** A late series can make a join ambiguous, and then Prometheus has no result for any output. That was already so for every early page.

## How it was checked

`TestWhateverPagesOrEndsEarlyDoesSoWithAllTheData` runs real passes over random expressions and histories, with `for`, `keep_firing_for`, holes, hosts never seen, NaN, infinities and stale markers. It compares each transition with Prometheus's engine on all the data.
With `-expressions 100000` it passes, and 9,924 of its pages are inevitable but not decided. It failed twice on the way, and both times the test was wrong. `topk(1, ...)` breaks ties by the order of its input. And a series came back after a stale marker under an outlook that said no such series was awaited.

That test cannot see a page that is lost. `TestCutSources` found one, with seed 9. A pod began and breached during an outage, in windows that were replayed before its backlog came. Its next breach was inevitable, and hid the first.
So an inevitable alert is now confirmed by a replay of the whole hold, which finds the earliest spell that has come. A spell that is still on its way then gets no page of its own, since the same alert is already firing.

## Healthy neighbours

While one host's uploads broke off, the Alerts page listed 74 of 75 series as late, and `max by (host) (disk) > 0.9` paged 66 s late for a healthy host with `job` and `instance`.
A scraped target may have a new series in the failed request ([W14](bugs/w14-new-series-of-a-known-host.md)). That cannot lower a maximum, so this alert is now on time, and the page lists only series that miss points.
`avg by (instance)` still waits, unless the failed request is known to be another sender's. A scraper's request can have one target while its queue holds all the others.
