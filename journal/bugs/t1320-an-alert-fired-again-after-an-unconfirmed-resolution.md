# T1320: an alert that fired again after an unconfirmed resolution did not page

Area: Rules and the pager

## How it showed

An outside test of the pager's receivers found it, in 6 of 6 runs, and also in 1a1dfa2e. A receiver takes a resolution, but the node is killed before the answer, the answer takes over 15 s, or a gateway answers 504. The alert fires again before a retry succeeds. The pager then sent nothing, so the incident stayed closed.

## The cause

The record still said that the receiver believed the alert to be firing. So the new spell was no news.

The broken rule: an attempt without a good answer may have arrived.

## The fix

A flush is in doubt if it has failed, or if it was due before this node took over. An alert that has fired again since the last flush then counts as one that the receiver has not been told of. Both facts were known already, so no format changes.

## What it cost

If the resolution had not arrived, the receiver hears once more of an alert that does fire. If that alert is muted until it ends, the receiver gets no resolution.

## The test

`TestAnAlertThatFiresAgainPagesIfItsResolutionMayHaveArrived` in `internal/pager/plan`. It also has the flaps that must notify nobody.
