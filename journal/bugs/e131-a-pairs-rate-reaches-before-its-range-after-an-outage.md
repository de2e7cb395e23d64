# E131: after a target's outage, a pair's `increase` reads a sample from before its range

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use. A healthy HA pair, and a target that fails a few scrapes of both servers.
- **Promise:** "Answers differ from a single server's in these cases" (docs/guarantees.md, Limits of a pair). None has this: there is no failover, and where neither replica scrapes, a rate is to be "as with one server that has missed a scrape". Also Q4, "PromQL gives Prometheus's values".
- **Shown:** 3 of 3 runs. The control, without the outage: 0 of 3. On 9bd76629 it shows only for halves that scrape at different moments. **For halves with the same samples it is new.**

Both servers scrape every 15 s, and both fail three scrapes, with `up` 0 and a stale marker. The counter rises by 1,000 meanwhile. On either server's samples, a real Prometheus never has an `increase(errors_total[1m])` above 0. The pair shows 1,000 or 1,071 for 15 s, from a sample that lies before the range. So `increase(errors_total[1m]) > 100` has a result that neither server has.

That happens even if both halves hold the very same samples. In random data of that kind, an `increase` was 8,941 for both servers' 4,109.

## The cause

`pair.Pair.choose`: a gap that all halves share is an `isHole`, so `hasNoTakeover` is false, `findUnbroken` finds no half, and `isWhole` becomes false. `moveEdges` then calls `leadIn`, which begins before the range. Fairly sure, by reading.

## The same mistake elsewhere

E130 and E132. A gap that no other half has a sample in is no takeover. The window should then be one half's, as it is.

## The fix

A gap in which the series has ended in each half that was running, and in which no half has made a scrape that this one missed, is [no hole](../a-healthy-pair-is-one-server.md).

## The test

`TestAHealthyPairAnswersAsItsPreferredServer` in `internal/query`, where the target is down.
