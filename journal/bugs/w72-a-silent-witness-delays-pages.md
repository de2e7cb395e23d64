# W72: a witness that did not answer delayed pages

Area: Rules and the pager

## How it showed

In an attack on [W24's fix](w24-a-cut-off-node-reports-a-delay.md). A receiver took alerts, but left each `GET` hanging. With 1,000 tenants late and no majority, the last `TidemarkAlertsDelayed` came after 48 s.
The questions also took all 32 connections to that receiver, for which other alerts then had to wait.

## The cause

Each post first waited three seconds for its own answer, 64 at a time, on the connections that carry alerts.

## The fix

The questions of a round to one destination share a deadline of five seconds, after which the alerts are sent unasked. Questions have connections of their own.

## The tests

`TestQuestionsThatHangDelayARoundOnlyOnce`, in `internal/ruler/announce`, and `TestQuestionsThatHangKeepNoAlertFromAConnection`, in `internal/ruler/notify`, fail without the fix.

## What it cost

Such a receiver still gets an unconfirmed `TidemarkAlertsDelayed` up to five seconds late. If a node cannot ask about all its tenants in that time, it raises the alert for the rest, as it did before there was a witness.

## How it was attacked

A second reader saw both tests fail without the fix, and pass 30 times or more on crowded cores. By reading, the deadline ends only questions, and an alert whose question it ends is sent.
