# Z1: settings were read from an old copy, and writing them back lowered the retention

Area: Old copies of the catalog, and late calls

## How it showed

A cut-off node answered `GET /admin/tenants/a` with 200 and a retention that had been raised since. A script changed another setting and sent the answer back, and history was lost. `tidemark restore` did the same.

## The cause

The handlers ignored a failure to catch up with the catalog.

## The fix

They answer 503. A header would not have stopped a script that does not look at it. The UI, which only shows settings and is needed during an outage, asks with `allow_stale=true`, and a tenant's view of itself is marked with `X-Tidemark-Stale`.

## The tests

`TestSettingsThatAreReadAndSentBackUndoNoEarlierChange`, `TestARestoreLowersNoRetention` are the first cases. Each failed with the binary of 18c2b0d, and passes now.

## What it cost

Without the catalog's majority these calls wait eight seconds and fail, unless they allow an old copy.

## What failed first

The first version would have broken the UI's cluster page during an outage of the catalog, since that reads the default settings.

## How it was attacked

We went through the callers of these routes. Two scripts that each read and write back at the same time can still undo each other, as with any `PUT`.

A second reader ran the original cases against the fixed program, and they passed. By reading, the interface promises nothing of these routes without the catalog, and their eight seconds outlast an election.
