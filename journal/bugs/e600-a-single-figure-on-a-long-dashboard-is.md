# E600: a single figure on a long dashboard is old

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** A gauge goes from 5 to 900. A minute later, open Number, Gauge, Bars and Table panels over 1d or 7d, without "Instant"
- **Expected:** 900, or the figure's own time
- **Got:** 5, and "UP" for a host that is down, beside "Live" and a fresh watermark. The last point is the last whole step, 30 minutes at 7d (`graph/result.ts`)

## The fix

A panel that shows the last value also runs an instant query, and takes the value from that. The range only adds the series that have ended. Moving the range's steps to end at the present would have needed one query, but none of its refreshes could use the cache.

## The test

`TestASingleFigureOverAWeekIsThePresentOneAndStaysSo`, for all four kinds of panel.

## What it costs

One instant query more for each such query.
