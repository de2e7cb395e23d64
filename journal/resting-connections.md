# Connections that wait

Date: 2027-01-10. Status: current.

**Problem.** An agent's connection is idle for all but a thousandth of its life. Each kept a goroutine and two buffers, was charged 32 KiB or 64 with TLS, and was polled by `CatchUp` every second.
Harborlight's 2.5 million would have been charged 76 to 153 GiB.

## The design

A parked connection keeps only its records. Its goroutine ends, and its buffers are borrowed for each request. A sweep serves it on a crowded node. On a calm one the sweeper waits for the set, and starts a goroutine.

`CatchUp` looks only at the connections that have stirred lately, and asks the set's `epoll` for the rest. The proof is in `conntrack/resting.go`: a connection is listed before it reads or leaves the set, and only `CatchUp` unlists it.

| Option | Why not |
|---|---|
| Wake all parked connections when the node turns calm, as before | A second without writes would start 100,000 goroutines |
| Take the list of awake connections before and after asking the poller | One that wakes and rests again in between is in neither |
| Drop the buffer that TLS keeps for a record | `crypto/tls` does not allow it. It is charged by the largest read, so a sender of 16 KiB records is charged about 27 KiB |

## What it gained

One node was sent two writes of 60 lines on each connection, which then fell silent. Bytes are the live heap and the stacks, over the number of connections.

| | Before | After |
|---|---|---|
| Bytes for each | 23,500, twice | 2,600, 2,550 and 4,230 |
| With TLS | 30,000 | 10,050, 10,350 and 11,360 |
| Goroutines, with 10,000 | 10,091 | 92 |
| Cores that 10,000 idle ones add | 0.014 | 0.002 |

The last figure in each of the first two rows is from a machine of 32 cores, with 800 senders at once in place of 200. We did not find out how much of it is left over from those.
**The runs had 6,000 to 11,000 connections, not the 100,000 of the target**, since a process here may open only 20,000 files. The kernel's memory for a socket is not counted.

### What each further connection costs

Those figures divide all growth by the connections, and so include what the senders' burst left behind. So one node of 16 GiB was given ever more connections, with two writes of 60 lines on each, and its live heap and stacks were read at each step. This is one run of each.

| Connections | MiB | Bytes for each further one | MiB with TLS | Bytes for each further one |
|---|---|---|---|---|
| 2,000 | 51.6 | | 57.0 | |
| 7,000 | 62.2 | 2,220 | 109.8 | 11,070 |
| 11,000 | 71.5 | 2,440 | 150.3 | 10,620 |

The goroutines did not grow. At that rate 100,000 would take 220 MiB, or 1.0 GiB with TLS, which is within the target of 4 and 12 KiB. **That is an extrapolation.** The hard limit here is 20,000 files, and cannot be raised.
Offered 14,000, the node kept 11,900, or 11,550 with TLS, and answered the rest with `Connection: close`, as it should at four fifths of its share of the descriptors.

Connections of gRPC, those whose last request was no small write, and a proxy's that also bring queries, still keep their goroutines.

## What went wrong

- A woken connection first waited until a second after its last answer. That had passed, so it parked again unread, and the sweeper woke it a million times.
- **The calm sweeper blocked in `poll`** (86805d67), ten times a second. Each such call keeps the runtime's monitor thread awake for 10 ms, and an idle node went from 0.010 cores to 0.020.
  It showed as remote write from relays being an eighth dearer. The sweeper now waits in Go's poller, through a second `epoll` that is armed only meanwhile.
- A calm node parks idle connections only if it has 1,000. With fewer, the ten system calls for each request would buy 23 MiB at most.
