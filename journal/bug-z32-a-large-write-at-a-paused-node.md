# Z32: a large write that a proxy kept open at a paused node brought a deleted point back

## How it showed

The page of [Z19](bug-z19-abandoned-write.md) said that a write whose end reaches a paused node after a deletion's call cannot be told from a later one. A second reader tried it with a write of a megabyte on real processes. It got 204, and the deleted point was back.

## The cause

The intake asked the kernel for the age of a request's last bytes only once it had read the body. A socket that nobody reads takes only so much, so the rest of a large body arrives when the node goes on, and looks new.

## The fix

For a body of over 16 KiB, or of unknown length, the intake also asks before it reads any, and goes by the earlier time.

This rests on the sender not having been let go on yet. The headers have been read by then, and if that happens to open the socket's window, the write looks new as before. So does one whose sender was still sending when the node went on. The kernel dates only the last bytes, so neither can be told from a later write.

## The tests

`TestALargeWriteThatAProxyKeepsOpenBringsNoDeletedPointBack` in `test/cluster` fails without the fix. With it, it passed 30 times of 30 on busy cores.

## What it cost

One more system call for such a write. We did not measure it.

## What failed first

Nothing.

## How it was attacked

A second reader left 56 writes at a paused real node, three times over. They had 10 KB to 4 MB, plain or chunked, on connections that were not yet accepted, idle, or had carried a small or a large write. Each got 503 after the deletion. They did not try TLS.
