# F15: four kinds of series are not tied to the failing sender that holds them

**This bug is open.**

## How it shows

A sender is failing, and Tidemark knows it. Yet these count as complete, and can page:

- its series, if `X-Forwarded-For` gives it a new address just as it gets stuck;
- the series of another of its queues, if that fills over a horizon later;
- a series that has seemed regular, if the failed request has a point out of its rhythm;
- a new series of a host that reports for itself, in that host's aggregate, if it was sent apart and the failure does not name the host.

## The cause

`Outlook.Series` rules a series out by its address, by when it stopped, and by its rhythm. Each of those is a guess.

## The test

`TestEverySeriesThatAFailingSenderMayHoldIsAwaited`.

## What was tried

Only the last case, as part of [W14](bug-w14-new-series-of-a-known-host.md): pages whose points had arrived then took 102 s after the loss of a node. Without these guesses, one stuck sender would silence every host of its tenant, so a fix needs better evidence of who sends a series.
