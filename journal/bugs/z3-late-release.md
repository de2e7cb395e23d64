# Z3: a late copy of a release ended a later hold

Area: Old copies of the catalog, and late calls

## How it showed

A release got its 200 through a relay. A sender was then refused. The first copy arrived as the link healed, ended that hold too, and `absent_over_time` paged.

## The cause

A release drops every hold that there is when it is applied, and the leader proposed any copy that reached it.

## The fix

That of [L5](l5-late-copies.md): a release is proposed only once its caller has confirmed that it still waits. Sending the time of the request instead would have compared two nodes' clocks.

## The tests

`TestALateCopyOfAReleaseEndsNoLaterHold`. It is the case that first showed the bug. It failed with the binary of 18c2b0d, and passes now.

## What it cost

One more round trip for a release.

## What failed first

Nothing: the first version passed.

## How it was attacked

Only by reading. A release that got 503 could still have taken effect, if its confirmation was what the link held up and no later release overtook it. So the leader now waits for the confirmation no longer than for the commit, which is a second and a half.

A second reader ran the original case against the fixed program, and it passed. The bound on the wait for the confirmation was only read, and still has no test.
