# Y7: one frozen node hung an export

Area: Storage, backups and imports

## How it showed

A load balancer sent one request of an export to a frozen node. The command was still waiting after three minutes, though a retry would have worked.

## The cause

Remote reads had no deadline.

## The fix

`client.UnlessStalled` ends a request when nothing arrives for a while. The time that the destination takes does not count, so there is no limit on a whole answer. An export waits for the tenant's `max_query_seconds` and half a minute, and an import for five minutes. A request that got no answer is sent again. One that stalls halfway ends the command, and the same command carries on.

## The tests

`TestAnExportOutlivesAFrozenNode` is the first case, with a lower `max_query_seconds` to keep it short. Without the fix it had not ended after three minutes.

## What it cost

A source that needs over five minutes to begin an answer cannot be imported.

## What failed first

Nothing.

## How it was attacked

Only by that test, which now demands success and not merely an end.

A second reader ran the first case again as it was written, and it passed. Nothing else was tried.
