# E606: the alerts page hides Tidemark's own notices

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Tools and the UI

**This bug is open.**

## Known issue

The alerts page hides Tidemark's own notices. No test shows it yet.

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Burst a job past an enforced budget, and follow the notice's link
- **Expected:** The notice
- **Got:** "Firing 0. Nothing fires or waits", while the API lists two of Tidemark's own alerts. No page says that series are being rejected
