# P29: revoking a token that never existed reported success

Area: Checking the fixes

## How it showed

In the story `commands` with seed 270143, `tidemark token revoke nox15` said "Token nox15 is revoked" just after a majority had been paused. There had never been such a token. After a typing mistake, the token that was meant would go on working.

## The cause

The node gives the catalog a second to say whether the token exists. If it did not answer, the revocation went ahead, and that succeeds when there is nothing to revoke. It is [P25](p25-deleting-from-no-tenant-in-an-outage.md) again, in the server.

## The fix

A node that does not know the token, and cannot ask, answers 503. A token that it knows is revoked as before.

## The tests

`TestRevokingATokenThatNeverExistedIsNoSuccess` in `test/cluster` failed three times of three without the fix. [The journal of the check](../promise-check-after-the-fixes.md) has the rerun of the story.

## What it cost

Revoking a token that was made a moment ago may have to be repeated, if the catalog is slow just then.

## What failed first

Nothing.

## How it was attacked

A second reader made a token while one node was cut from the catalog, and kept revoking it at that node. The answer was 503 until the cut ended, and then 204. Another node then refused the token.
