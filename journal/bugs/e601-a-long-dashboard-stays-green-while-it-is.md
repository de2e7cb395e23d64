# E601: a long dashboard stays green while it is stale

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Leave a 7d dashboard open, change the value, and stop two of three nodes
- **Expected:** New figures, or a mark
- **Got:** It refreshes every 20 minutes (`tile.tsx`), and stays green. An imported `"refresh": "10s"` is dropped without a word

## The fix

A panel is refreshed at least once a minute. An import lists a shorter `refresh` as left out.

## The test

`TestASingleFigureOverAWeekIsThePresentOneAndStaysSo`.
