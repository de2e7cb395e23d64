# T1301: a mute that began while a receiver was down lost the pages from before it

Area: Rules and the pager

## How it showed

An outside check of the promises found it, in 3 of 3 runs, and also in 1a1dfa2e. A receiver answers 503 until second 100. An alert fires from 10 to 30, and a silence or an inhibiting alert lasts from 50 to 95. The receiver never heard of the alert.

## The cause

A retry during the mute left the alert out, and then had nothing to send. That counted as a flush, after which the ended alert was no longer in its group. A page was owed only if its data had come late, and not if its delivery had.

The broken rule: an alert that would have paged on time still does.

## The fix

A retry that finds an alert muted looks at the flushes since the one that failed. If one of those would have told of it, the page is owed, and is sent once nothing mutes it. The record keeps that only from cluster version 10, so the fix waits until an upgrade is finalized.

## What it cost

The page comes after the mute, even if that is long and the alert is over.

## The test

The scenario `failing-and-muted` of `TestScenarios` in `internal/pager/plan`. It also has two alerts that were muted throughout, which must not page.
