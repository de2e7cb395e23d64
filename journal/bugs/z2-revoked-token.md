# Z2: a revoked token changed the catalog through a node that was cut off

Area: Old copies of the catalog, and late calls

## How it showed

An administrator's token was revoked, and then sent to a cut-off node to make a new one. The node retried until its link was back, and answered 201.

## The cause

The token was checked once, against the node's own copy.

## The fix

Each change of the catalog names the token that made it, and the log refuses it if that is gone. Catching up and checking again would have left a gap between the check and the change, so that is only what a node does before cluster version 3. A deletion of series checks again after it has caught up.

## The tests

`TestARevokedTokenChangesNothingOnceTheNodeIsBack`. It is the case that first showed the bug. It failed with the binary of 18c2b0d, and passes now. `TestTheLogRefusesAChangeWhoseCallerIsGone` tries the log alone.

## What it cost

A field in the catalog's entries, from cluster version 3.

## What failed first

Nothing: the first version passed.

## How it was attacked

By reading, a cut-off node still takes a revoked token for queries, writes, dashboards, silences and releases, which must work without the catalog. [Security](../../docs/security.md) says so.

A second reader ran the original case against the fixed program, and it passed. The rest of the fix was only read.
