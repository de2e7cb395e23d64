# E138: a slow pair's graph has another value than its instant query

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** a rare combination. An HA pair that scrapes every few minutes, and both servers fail a scrape of one target within two intervals.
- **Promise:** "Each step of a range query has the same bits as an instant query, so a graph agrees with a rule" (docs/querying.md, Q5). The exception there is a graph of over 48 samples that shows a sample sooner. This graph has fewer, and differs in a range function.
- **Shown:** 3 of 3 runs. The control, at an interval of a minute: 0 of 3. **New:** 9bd76629 does right.

Both servers scrape every five minutes. One fails two scrapes, and then the other fails one. For 150 s, `count_over_time(load[10m])` is 2 in a graph and 1 as an instant query, and `min_over_time` differs too. In random histories it also showed at an interval of 150 s, and with a server that was away.

## The cause

`shard.(*Witnesses).TellLead` reads `up` from `pair.History`, five minutes, before the query's span. But the lead's `Window` may look `LongHistory` back for a slow series' interval. In a graph, earlier steps have brought those samples. In an instant query, or a graph's first steps, they are missing, so the lead chooses otherwise. Fairly sure: without `up`, the answers agree.

## The same mistake elsewhere

The newest steps of a refreshed panel are such first steps, so by reading it can differ from one without the cache. Read the lead with the same history as its series, or keep its windows from looking further back than was read.

## The fix

The lead is read with the long history whenever the short one has too few of its scrapes, as any series is.

## The test

`TestASlowPairsGraphIsItsSteps` in `internal/query`.
