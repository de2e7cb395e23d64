# Z36: reading a large write's headers made it look new

Area: Old copies of the catalog, and late calls

The fix of [Z32](z32-a-large-write-at-a-paused-node.md) left it, and took it for a rare accident. A write that a proxy kept open at a paused node could bring deleted points back.

## How it showed

A second reader left a request of 8 MiB in the socket of a server that stood still for a second, with four sizes of packet, and after a small and a large request. With TLS, its handler took it for 4 ms old in four of the eight cases. Without TLS it did in one, with packets of 536 bytes.
That was the node's listener on real sockets, and no whole node. A write of that age is not refused for a deletion that was called during the pause.

## The cause

The kernel dates only a connection's last bytes. The intake asked before it read the body, but the headers had been read by then, and TLS reads a whole record with them. That made room in the socket, and the sender sent more.

## The fix

Before a connection reads any of a request's headers, it asks how much waits in its socket. If that is 16 KiB or more, it notes the date of the last bytes, and the intake goes by that. A sender is never stopped by less, so nothing else needs a date.

Asking for the date alone would save a call, but a request that came between the call and the read would get the date of the one before it.

## The tests

`TestALargeRequestThatHasFilledItsSocketKeepsItsAgeWhenItsHeadersAreRead` in `internal/api/conntrack` failed five times of five without the fix, and passed 30 times with it. It also guards that the next request does not inherit the date. The real processes of Z32's test still pass, and have no TLS.

## What it cost

One more system call for each try to read headers, which is usually two for a request of any kind. We did not measure it.

## What failed first

Nothing.

## How it was attacked

A second reader left 90 writes at a paused node of three real ones, over TLS, and deleted their point through another. They had from 50 bytes to 2 MiB, plain or chunked, with three sizes of packet, on connections that had carried nothing, a small write or a large one.
With the fix each got 503, and the next write on its connection got 204. With the new check taken out, four got 204, and the deleted point was back.

The node offers no HTTP/2. The package builds for macOS, where no write has a date. Pipelined requests and connections that are half closed or reset they only read: the date is dropped between requests, and a failed call gives none.
