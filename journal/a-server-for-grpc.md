# A server of our own for gRPC's port

Date: 2027-01-10. Status: current.

**Problem.** A small request over gRPC cost twice what the same did over HTTP/1, and was the dearest way to send a point ([the lane](the-lane.md#formats)). `net/http` gives each frame to a reader, a serving loop, a writer and the handler.
Our gate below it added a fifth hand-over, since the reader slept until the handler had been seen.

## Options

| | For | Against |
|---|---|---|
| Keep `net/http` and the gate | Flow control is a library's job, which is why [it was chosen](agents.md#grpc) | Nothing in it can be tuned |
| gRPC's own server | Well kept | It has three goroutines too, and reads each message whole outside the memory budget |
| **A reader and a handler, on `x/net`'s frames and HPACK** | One write for an answer, and the reader never sleeps for a handler. The gate and its second scanner of frames go | About 700 lines of streams and windows are ours |
| The same in the lane, with parked connections | The only way to the cost of HTTP/1, and to connections without goroutines | Not built. A parked connection is taken to have no request under way: `CatchUp` skips it, and a write that must wait takes it out of its set. With streams neither holds |

**The invariant changed.** The reader now goes back to the socket while a request is unseen, and leaves that request with the connection. `CatchUp` waits for it unless its headers were whole only after the round began.
The reader starts no second request, and does not close the connection, before the first is seen. Three tests in `conntrack/http2_test.go` each fail without their part of that.

## What it gained

One node with one copy took 75,000 points a second in requests of 63, with gzip, TLS and tokens. The builds ran side by side on a busy machine. These are cores, in one run:

| | 9bd76629 | Before this change | After |
|---|---|---|---|
| OTLP over gRPC | 1.48 | 1.27 | **0.97** |
| OTLP over HTTP/1, which it does not touch | 0.65 | 0.49 | 0.46 |

[The table of formats](the-cost-of-a-request.md#formats) has further runs. **gRPC still costs about twice what HTTP/1 does.** Of 705 µs a request, reading and parsing its frames took 150, Go's scheduler 65 and the answer 33.
Each request still wakes a thread twice and finds its caches cold, so the intake's own steps cost more too. Sweeps are what spare HTTP/1 that.

## How it was tried

Go's client sends seeded bodies of up to 1 MiB on one connection, of which some are broken off and some never read, so a window that leaked would stop it. A fuzzer checks that the window adds up, whatever frames come.
The cluster's tests use the OpenTelemetry SDK for Go. gRPC's C core, from Python, made 400 calls of up to 10,000 points on one connection, 100 at a time, and all 65,246 series were stored.

## A second reader tried to break it

**It stays.** The rule was set beforehand: if it broke in more than two places, `net/http` would come back. It broke in two, and `net/http` had the worse of them too.

| Bug | With `net/http` |
|---|---|
| [W1000](bugs/w1000-grpc-requests-behind-a-failed-write.md): requests behind a failed write were never seen | The same |
| [W1001](bugs/w1001-a-stalled-stream-keeps-a-window.md): a stalled stream kept a window's memory | Not tried. It frees a body's chunks as they are read |

Both were found by reading. These found nothing more, in one run each:

| Trial | Outcome |
|---|---|
| Python's client at one node: directly, through HAProxy by TCP and by HTTP/2, and through a Collector with gzip and zstd, with and without TLS. Each run had 200 calls at once, 50,000 points in one, pings, deadlines from 2 ms, wrong tokens, a pause of 3 s and a restart. One node had 128 MiB | Every acknowledged call was read back whole, and none hung |
| `TestANodeIsKilled` and `TestNodesAreRestartedInTurn/prompt` of `make check-agents`, without Telegraf, before the fixes | Passed. The watermarks stayed 16 s behind |
| Four clients that split their frames anywhere, ping, reset and hang up, with handlers that are slow to be seen, with and without TLS. Each round of `CatchUp` was compared with what the kernel had sent before it | None of 2,429 rounds passed a request. Without `hasUnseenStream`, the same check failed 100 times. It was a throwaway test |
| 314,000 runs of the fuzzer | Passed |

One node was then sent bad frames, beside one with `net/http` (c8a3432e). These are its goroutines and its MB of heap and stacks, from about 95 and 7 at rest:

| Clients | Ours | `net/http` |
|---|---|---|
| Floods of pings, settings, empty `CONTINUATION` frames or endless headers, at most | 103, 8 | 104, 8 |
| 300 idle | 398, 11 | 694, 18 |
| 20, each with 64 calls and no window for the answers | 1,397, 31 | 1,415, 33 |
| 20 that send beyond their window | 97, 15 | 134, 19 |
| 20, each with 100 calls that stall | 1,397, 46 | 1,415, 55 |
| 4, each with 3,000 calls that it resets | 103, 10 | 104, 12 |

The goroutines went with their clients. Under the floods the watermark stayed within 17 s, and for broken calls it waited alike in both.

One difference is left: headers for a stream below the client's highest are ignored, where HTTP/2 wants the connection ended. No lawful client sends them.

Behind HAProxy 2.6.12 in `mode http`, about 60 of 2,000 calls got `REFUSED_STREAM` in nearly every run with the pause, and in one of five with `net/http`. We suspected the limit on streams, and then that on handlers. Neither was reached.
HAProxy had sent `RST_STREAM` for stream 0, for which HTTP/2 demands that the connection end. We did not find out why `net/http` meets that less often. Senders retry such calls, and the manual says to balance by TCP.
