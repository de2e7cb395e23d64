# D3: a late PUT set the bucket's catalog or dashboards back

Area: Storage, backups and imports

## How it showed

A gateway answered a PUT with 504 and carried it out after the next save. A restore from the bucket then exited with 0, without a tenant and its 100 sealed points.

## The cause

The catalog and the documents were written to one name again and again.

## The fix

From cluster version 3 each save also goes to a name of its own, a rising number, and readers take the highest. The next save deletes the lower ones. The fixed name is still written, and stands in when no numbered one can be read. Saving again from time to time would only have bounded the harm.

## The tests

`TestALatePutDoesNotSetTheBucketsCopyBack` is the first case, on real processes. It fails with the program from before the fix. Its proxy now holds back the first PUT of the numbered names as well.

## What it cost

Each save makes two listings, one more PUT and GET, and a DELETE. Below cluster version 3 nothing has changed. What a late PUT leaves stays in the bucket until the next save.

## What failed first

Nothing.

## How it was attacked

By reading, a number comes from the clock and from the listing, so a wrong clock alone cannot put an old save on top. A late PUT from a former leader whose clock is ahead could.

A second reader ran the first case again as it was written, and it passed. The late PUT from a clock that is ahead was then shown by a test, as [D12](d12-late-put-with-a-clock-ahead.md), and is fixed. The numbers no longer come from the clock.
