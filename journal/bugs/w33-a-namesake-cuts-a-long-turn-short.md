# W33: a renamed group's short page cut short one that a long `group_interval` needed

Area: Rules and the pager

## How it showed

A breach lasted for 20 minutes before a group was renamed and for 6 after it, all within a hold. The Alertmanager had `group_interval: 15m`. The new group resolved the alert after 6 minutes, so it might have paged nobody.

## The cause

[W27's fix](w27-a-renamed-group-resolves-its-successor.md) ordered two ended pages by when they are due under the default routes, and [W23's](w23-a-long-group-interval-outside.md) then made those times longer. Both pages counted as 5 minutes, so the one that was sent later did not wait.

## The fix

Pages are ordered by when they will have been shown for as long as they really fired. That needs no routes. If the later one is resolved sooner, the alert has been shown for a whole turn anyway.

## The tests

`TestARenamedGroupsLatePageOutlastsALongGroupInterval`, in `internal/ruler`, is the case that showed the bug, and failed before the fix.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader saw its test fail without the fix, and found nothing wrong in reading the order. They then gave two such pages to a tenant's own pager, under a silence, and found [W41](w41-a-namesake-hides-an-unsilenced-spell.md).
