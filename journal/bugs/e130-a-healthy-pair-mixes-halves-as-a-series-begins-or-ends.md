# E130: a healthy pair's `rate` is above both servers' as a series begins or ends

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use. An HA pair that misses no scrape and sends `up`, and a series that ends, as at every change of a label.
- **Promise:** "If a replica has missed no scrape in the range of a function such as `avg_over_time`, the answer is what Prometheus would give on that replica's samples" (docs/sending.md, S7). The limits in docs/guarantees.md only allow such a series to "be read from another replica".
- **Shown:** 3 of 3 runs, and on 9bd76629. The control, without the change of label: 0 of 3.

Both servers scrape every minute, 40 s apart. A counter ends with a stale marker in each. For the next 90 s, `increase(x[4m])` is above what a real Prometheus gives on either server's samples: 240 for 195 and 175. So a threshold that neither server reaches can be crossed.

In random histories, the sum of the old and the new series' rates over four intervals reached 1.39 times the higher server's. Some series have a rate where both servers have none.

## The cause

`pair.Pair.Window` follows the lead only `if isLed && !f.ofSteps`. For a rate, `choose` takes a half's last point before its stale marker for the start of a missed scrape. `moveEdges` (`widen`, `leadIn`) then takes one edge from the other half, though `up` shows that nothing was missed. Fairly sure, by reading.

## The same mistake elsewhere

E131 and E132. Whether a half has missed a scrape is judged by the series' own gaps. Judge it by the target's `up`, and take no gap that begins with a stale marker for a takeover.

## The fix

Rates now follow the target's `up`, as other functions did, so [a healthy pair is its preferred server](../a-healthy-pair-is-one-server.md).

## The test

`TestAHealthyPairAnswersAsItsPreferredServer` in `internal/query`, where a label changes.
