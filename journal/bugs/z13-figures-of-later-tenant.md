# Z13: a deleted tenant's token saw some figures of the next tenant, at a node that was cut off from the catalog

Area: Old copies of the catalog, and late calls

## How it showed

At a node that had not heard of the deletion, the old token got the later tenant's count of series from `/api/v1/status/tenant`. `/api/v1/watermark` likewise showed what held that tenant, with the names of its metrics. Its points and documents were safe since [L6](l6-later-tenant.md).

## The cause

The polls for usage and for the watermark's causes name a tenant without its generation.

## The fix

Each replica's answer says when it last deleted the name, and the node that asked drops those that are about a later tenant. The usage is then marked as incomplete, and the watermark is explained as if no replica had answered.

## The tests

`TestARevokedTokenSeesNoFiguresOfALaterTenant` is the first case, and now also reads the watermark's causes. Both checks failed without the fix, and pass now.

## What it cost

A field in two answers between nodes, which older nodes ignore.

## What failed first

The test cut the node off so soon after its start that it sometimes still took the catalog from another, and then passed without the fix. It now waits, and checks at the end that the node still accepts the token.

## How it was attacked

By reading, the state of rule groups takes its reasons from the same explanation, so it is covered. The watermark's bare time, as the list of rules gives it, is still that of the name.

A second reader used the old token at the node that was behind, on the lists of alerts, silences, receivers, rules, dashboards, labels and metadata, and on the pages of status. None showed a name of the later tenant's.
