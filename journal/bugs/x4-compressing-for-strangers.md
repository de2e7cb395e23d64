# X4: a stranger who loaded the UI's script froze every watermark

Area: Tenants, strangers and overload

## How it showed

1,000 clients with no token asked one node of three for the UI's script. That node sent no heartbeat, and a tenant that used only the other two had its watermark frozen for all 30 s of the flood.

## The cause

The script of 610 kB was compressed afresh for each request, outside the scheduler, and at nobody's expense.

## The fix

Each of the UI's files is read and compressed once, and those bytes are served. No public route is compressed on the fly. A `Range` header is ignored, since it lets a small request ask for thousands of parts.

## The tests

`TestAnAssetIsCompressedOnlyOnce` in `api/ui`, which failed without the fix. The slow test `TestAStrangerWhoLoadsTheUIHoldsNoTenant` floods a real node. The first case, whose clients never pause, was run again. The other tenant's watermark stayed within 1.8 s, and none of its 60 writes failed.

## What it cost

A node keeps the files that have been asked for in memory, which is about a megabyte. They are no longer offered with zstd.

## What failed first

Nothing.

## How it was attacked

We read the other public routes. Their answers are a few bytes.

A second reader ran the first case again on real processes, and it passed, with clients that never pause. They tried no other route.
