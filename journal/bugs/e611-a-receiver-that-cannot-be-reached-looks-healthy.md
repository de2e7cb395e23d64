# E611: a receiver that cannot be reached looks healthy

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Add a receiver that cannot be reached, and look at Get started and Alerts
- **Expected:** That pages fail
- **Got:** A green "1 receiver", and a promise of a page

## The cause

The step counted as done once a receiver existed.

## The fix

It is done once a test or a page has arrived. Get started and Alerts both name a receiver that fails.

## The test

`TestThePagesSayThatAReceiverFailsAndThatSeriesAreLost`, in a browser.
