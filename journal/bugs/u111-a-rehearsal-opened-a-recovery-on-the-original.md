# U111: a rehearsal opened a recovery on the original

Area: Joining, replacing and recovering

## How it showed

A copy ran for a minute beside the original, on the same bucket, and made a tenant. At the original's next restart, a recovery opened there for all tenants.

## The cause

A copy that met its original wrote no head, but still saved its catalog over the original's.

## What fixed it

The catalog is saved only by a node that may write a head. `TestARehearsalBesideTheOriginalOpensNoRecoveryThere` plays it. A copy that runs for over 40 s while the original is stopped still looks like a move.
