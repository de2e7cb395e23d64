# E600: a single figure on a long dashboard is old

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: The UI

**This bug is open.**

## Known issue

A single figure on a long dashboard is old. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** A gauge goes from 5 to 900. A minute later, open Number, Gauge, Bars and Table panels over 1d or 7d, without "Instant"
- **Expected:** 900, or the figure's own time
- **Got:** 5, and "UP" for a host that is down, beside "Live" and a fresh watermark. The last point is the last whole step, 30 minutes at 7d (`graph/result.ts`)
