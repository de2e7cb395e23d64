# U11: deleting from a tenant that never existed reported success

Area: Queries, the UI and the commands

## How it showed

`tidemark delete --tenant typo up --yes` and `tidemark tenant delete typo --yes` said "deleted" and exited with 0. The data that was meant stayed.

## The cause

The API's deletions succeed if there is nothing to delete, so that they can be repeated, and the commands repeated what they said.

## The fix

The commands first look the tenant up, and fail if the answer is that there is none. The API is as it was. `tenant delete` sends its request in any case, since that may finish an earlier deletion.

## The tests

`TestDeletingFromATenantThatNeverExistedFails` in `test/cluster` is the first case. It failed with the old program.

## What it cost

One more request. A script that deletes a tenant twice gets an error the second time.

## What failed first

Nothing.

## How it was attacked

A token that may delete but not read cannot look its tenant up. So a 403 does not stop the command, and such a token is not told of a mistake.

A second reader created 20 tenants through one node of three, and deleted from each at once through another. All succeeded. Through the third, both commands then failed for the deleted tenant, and for a misspelt name.
