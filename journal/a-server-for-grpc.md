# A server of our own for gRPC's port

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
The cluster's tests use the OpenTelemetry SDK for Go. gRPC's C core, from Python, made 400 calls of up to 10,000 points on one connection, 100 at a time, and all 65,246 series were stored. `make check-agents` was not run.
