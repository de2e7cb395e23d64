# Z32: a large write that a proxy kept open at a paused node brought a deleted point back

Area: Old copies of the catalog, and late calls

## How it showed

The page of [Z19](z19-abandoned-write.md) said that a write whose end reaches a paused node after a deletion's call cannot be told from a later one. A second reader tried it with a write of a megabyte on real processes. It got 204, and the deleted point was back.

## The cause

The intake asked the kernel for the age of a request's last bytes only once it had read the body. A socket that nobody reads takes only so much, so the rest of a large body arrives when the node goes on, and looks new.

## The fix

For a body of over 16 KiB, or of unknown length, the intake also asks before it reads any, and goes by the earlier time.

The headers have been read by then, which can let the sender go on. That was [Z36](z36-reading-the-headers-lost-a-writes-date.md), and the kernel is now asked before that read too.

## A write that is still being sent

A sender may go on sending after a deletion's call, though the paused node's socket had room for its bytes before. That write is kept, and this is no bug. It was the sender or its proxy that held the bytes back, and the request did not exist as a whole until after the call.
So it is a [later write](z19-abandoned-write.md#what-cannot-be-told-apart), like one of which the proxy has held back every byte. The socket then shows the same bytes and the same date as for a request that began after the 204, which promise D2 says is kept.

A node could refuse whatever has come during a pause. That would promise nothing more, since no client can know whether its proxy had passed on the first byte.

A second reader agrees with this and with the argument about proxies. They took a clause out of the page on deleting again, which said that every write that is still being sent is a later one. A running node dates such a write by its headers and refuses it, and the promise needs no exception for a write that has not yet reached a node.

## The tests

`TestALargeWriteThatAProxyKeepsOpenBringsNoDeletedPointBack` in `test/cluster` fails without the fix. With it, it passed 30 times of 30 on busy cores.

## What it cost

One more system call for such a write. We did not measure it.

## What failed first

Nothing.

## How it was attacked

A second reader left 56 writes at a paused real node, three times over. They had 10 KB to 4 MB, plain or chunked, on connections that were not yet accepted, idle, or had carried a small or a large write. Each got 503 after the deletion. They did not try TLS. Another reader did, and found Z36.
