# P50: a request with a bad point got 503 as a resharding settled

Area: Checking the fixes

It cost a sender one retry, and nothing was lost.

## How it showed

In [the story](../promise-check-at-version-6.md) `storm` with seed 630115, one write of 16,327 got 503, half a minute after the last fault had ended: "the settings of tenant points have just changed; send the request again".
Nobody had changed them for over three minutes. The request had one bad point, so it was owed a 400. It got that at its next try, 0.7 s later.
It showed once more in `five` with seed 640002, where the resharding settled 154 ms into the request.

The checker counts any 503 of a sound cluster against promise G16. The promise itself allows ten seconds, so it held to the letter. We have left the checker as it is, since the refusal was needless and gave a false reason.

## The cause

Before an intake refuses a point for good, it confirms its copy of the catalog. If the tenant's `Revision` is then not the one that the request began with, it asks for a retry, since other settings might admit the point.

But `setTenant` in the catalog gave a new revision for any change of the tenant's record. The log has "a tenant has caught up with its resharding" 56 ms into that request, and that marks a span of the record as settled.

## The fix

A tenant keeps its revision while its settings and its generation stay the same. That also covers a new count of its stored bytes, and a change of a default for which it has its own value.

A copy of the catalog that is restored from a snapshot still gives new revisions, since it may have missed a change that was undone. A node takes one when it starts, or has fallen far behind.

## The tests

`TestAReshardingThatSettlesIsNoChangeOfSettings` and `TestATenantKeepsItsRevisionUntilItsSettingsChange` in `cluster/catalog` fail without the fix. `TestATenantsRevisionShowsAChangeThatWasUndone` guards the other side.
`storm` then held with seed 700519. That shows little, since a story meets the moment only by chance.

## What it cost

The catalog compares a tenant's old and new settings whenever its record changes.

## What failed first

Nothing.

## How it was attacked

We read the other uses of the revision. The cache of answers has the shard size in its own key, and a batch's stamp and the binding of a retention need only a version that had the settings. A second reader read the same uses, and found nothing.

[The early check at version 8](../promise-check-at-version-8.md#fixes-that-had-not-run-on-real-nodes) aimed at the moment. On three real nodes, 141,708 requests with a bad point came while 18 reshardings settled, and all got 400. At 5b0c127d the same story met the needless 503 again and again.
