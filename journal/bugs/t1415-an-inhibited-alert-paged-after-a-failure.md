# T1415: an alert that was always inhibited paged after its receiver had failed

Area: Rules and the pager

## How it showed

An outside test of the fix of [T1301](t1301-a-later-mute-lost-a-failed-page.md) found it. That fix caused it. Two sources inhibit an alert in turns, with no gap, while its receiver fails. The alert paged once both had ended.

## The cause

A retry worked out from the sources' times whether the alert had been unmuted since the failure. A source that fires again has only the times of its new spell.

## The fix

A failed attempt [lists the alerts that it owes](t1304-a-route-edit-lost-failed-pages.md). A retry looks back only for those, and for the ones that have arrived since.

## What it cost

An alert that is unmuted only between two attempts is not owed a page.

## The test

`TestAnAlertThatWasInhibitedThroughoutAFailureIsOwedNoPage` in `internal/pager/plan`.
