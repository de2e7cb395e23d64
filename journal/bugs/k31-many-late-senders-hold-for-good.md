# K31: many senders that stayed behind held their tenant's alerts for good

Area: Clocks

## How it showed

In a run for [K28](k28-restart-after-a-step-of-all-clocks.md), all nodes were restarted with clocks that were 95 s ahead of the senders. Nine tenants' watermarks followed their senders. Those of the other three stood still for the four minutes that we watched, held by a `backlog`, although every point was arriving.

## The cause

Each late request is a trouble, and beyond 64 the nearest two are merged. The merged one begins where the earlier did, and lasts as long as the later. It was then the nearest to the next new one, and so on, so it never ended. The same held a tenant's watermark through the whole of any backlog with that many troubles.

## The fix

Two backlogs that together span over a retry horizon are merged only if no other pair is left, and then the shortest first. So the oldest stops growing, and ends.

## The test

`TestTheWatermarkFollowsManySendersThatStayBehind` has 4 to 200 senders that stay two minutes late. Without the fix, the watermark did not move in 15 minutes for 44 and for 200. It also demands that the watermark never passes them. We ran the first case again. Nearly three minutes after the last fault, those three tenants were within 25 s of their senders.

## What it cost

Backlogs of different senders are merged a little more often, and such a trouble holds the alerts of all. It changes how entries are applied, so it needs cluster version 4.

## What failed first

Nothing.

## How it was attacked

A second reader played the same with failed, stuck and refused requests, from one sender to thousands. The first two kinds held the tenant in the same way, which is [K32](k32-a-run-of-failures-holds-for-good.md).
