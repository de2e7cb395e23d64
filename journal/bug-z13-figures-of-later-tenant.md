# Z13: a deleted tenant's token sees some figures of the next tenant, at a node that is cut off from the catalog

**This bug is open.**

## How it shows

At a node that has not heard of the deletion, the old token gets the later tenant's count of series from `/api/v1/status/tenant`. By reading, `/api/v1/watermark` likewise shows what holds that tenant, with its senders' addresses. Its points and documents are safe since [L6](bug-l6-later-tenant.md).

## The cause

The polls for usage and for the watermark's causes name a tenant without its generation.

## The test

`TestARevokedTokenSeesNoFiguresOfALaterTenant`.

## What is planned

Have each replica's answer say when it last deleted the name, and drop the answers that are about a later tenant. We have not tried it.
