# W1001: each stalled gRPC stream kept the memory of a window

Area: Tenants, strangers and overload

**This bug is fixed.** It came with [the server of gRPC's port](../a-server-for-grpc.md), and was in no release.

The window bounds a connection's unread bytes at 256 KiB. But a stream's buffer kept its room once those had been read, until the body ended. So 64 streams that each sent 128 KiB in turn and then stalled held 9 MB, for which their connection was charged 1.1.
The bodies of refused requests are drained, so no budget counted those either.

A buffer is now dropped whenever it is empty. The test is `TestStreamsThatStallKeepNoMemoryForWhatHasBeenRead` in `internal/api/h2`.
