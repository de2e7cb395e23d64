# P50: a request with a bad point got 503 as a resharding settled

**This bug is open.** It costs a sender one retry, and nothing is lost.

## How it showed

In [the story](promise-check-at-version-6.md) `storm` with seed 630115, one write of 16,327 got 503, half a minute after the last fault had ended: "the settings of tenant points have just changed; send the request again".
Nobody had changed them for over three minutes. The request had one bad point, so it was owed a 400. It got that at its next try, 0.7 s later.
It showed once more in `five` with seed 640002, where the resharding settled 154 ms into the request.

The checker counts any 503 of a sound cluster against promise G16. The promise itself allows ten seconds, so it held to the letter. We have left the checker as it is, since the refusal was needless and gave a false reason.

## The cause

Before an intake refuses a point for good, it confirms its copy of the catalog. If the tenant's `Revision` is then not the one that the request began with, it asks for a retry, since other settings might admit the point.

But `setTenant` in the catalog gives a new revision for any change of the tenant's record. The log has "a tenant has caught up with its resharding" 56 ms into that request, and that marks a span of the record as settled.

## The fix

None has been built or tried. It was found by the check that followed the last fixes.

A tenant could keep its revision while its settings and its generation stay the same. A copy of the catalog that is restored from a snapshot must still give new ones, since it may have missed a change that was undone.

## The tests

`TestAReshardingThatSettlesIsNoChangeOfSettings` in `cluster/catalog` shows the cause, and is marked as expected to fail.
