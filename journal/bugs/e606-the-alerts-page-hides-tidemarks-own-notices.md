# E606: the alerts page hides Tidemark's own notices

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Burst a job past an enforced budget, and follow the notice's link
- **Expected:** The notice
- **Got:** "Firing 0. Nothing fires or waits", while the API lists two of Tidemark's own alerts. No page says that series are being rejected

## The cause

The page read only the rules' states, and Tidemark's own alerts belong to no rule.

## The fix

It also lists those that the tenant's pager has. A tenant without a pager has them only at its outside Alertmanager, so the page reads the budgets too, and says which are rejecting series.

## The test

`TestThePagesSayThatAReceiverFailsAndThatSeriesAreLost`, in a browser.
