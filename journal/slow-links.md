# A leader on a bad link

Date: 2027-01-01. Status: current. [A later rule](a-zone-at-full-load.md) keeps a leader whose group has no majority without it.

**Problem.** The fault test gave one node 222 ms of delay and 28% loss, and writes at the *sound* nodes took over 10 s. Nearly every write touches a partition that the bad node leads.
Nothing was lost, but one failed node had stopped everyone.

    tidemark verify --seed 167 --duration 1m --faults lossy --nodes 4 --partitions 512 --scale 0.01

All runs were on a shared machine, at load averages between 45 and 900.

## The wrong guesses

Most refusals said "no leader that a majority follows", so we suspected flapping: a leader that loses its quorum and is handed its groups back, or an intake that gives up and sends again onto a choked connection.
Counters read every second showed neither. In the 14 s of the fault there was no election, no lost quorum and no hand-back, and each intake's retries came in one burst. The message names only the *last retry's* cause, which can be a follower's redirection.

The node simply stayed leader. It was never silent for long enough, and every timeout in the log asks only whether something has been heard. A write crosses the leader's link three times (entry, commit, answer),
and after a retry the intake sends one trial write through all that before the rest. No tuning of the intake would make that quick. The node has to stop leading.

## Who is the slow one?

A round trip is as long from both ends, so it doesn't say whose fault it is. A node's *distance* does: the round trip to its **nearest** neighbour. That is long only if all its links are bad.
The log's messages carry their sender's time and echo the receiver's, so measuring takes 24 bytes each and no messages. The core gets a monotonic clock for this alone, since ticks of 100 ms are too coarse and are dropped under load.

| | When |
|---|---|
| A leader hands over, and as a follower stands last | its distance is over twice a voter's, and 100 ms more |
| It is not handed its groups back | until it has been under one and a half times the leader's, and 50 ms more, for 5 s |
| Its followers depose it | their round trip to it has been over 1 s for 0.6 s, and their own distance is under half that |

The rules compare nodes with each other, so where all links are slow nothing moves. A node that has not timed its links yet says "unknown", and not zero, or every restart in a wide-area cluster would draw all groups to it.

Handing over had two faults of its own on slow links. A successor had to know of a commit 200 ms old, which under steady writes nobody a long round trip away does; now it is enough to be as far on as a majority.
And a handover was given up after 1 s, less than it takes to finish the proposals under way; now it gets four round trips more.

The third rule came from a test, not from a run. A link that carries less than is sent falls ever further behind without falling silent, and the order to take over waits behind all the entries.
The first version had followers go by the distance that the leader reports, but that report is stuck in the same queue.

## Results

| The command above | `writes-stalled` | Slowest write that succeeded |
|---|---|---|
| Before, two runs | 144, 99 | 7.3 s in the second |
| Handing over alone | 0 | 4.9 s |
| With deposing, as kept | 0 | 3.2 s |

The bad node led nothing 2 to 3 s after the fault began, and had its groups back 8 s after it ended. With a build that deposed 0.8 s later, the same seed at ten times the load passed, and so did seeds 1 and 2 on three and five nodes. Seed 5 passed on the last build, as did 2,000 seeds of the [simulation](simulation.md), which now has this fault too.

With 100 ms added to all that each of three nodes sent, for 45 s, no leader changed and the slowest write took 1.05 s.

Four nodes confined to one core, which other programs also used, took 80,000 points a second for 95 s without a change of leader. Then one of them stopped answering for some seconds, and lost two thirds of its groups. Within 20 s all were back, and stayed.
Two writes took over 10 s meanwhile and alerts fell a minute behind, so that run failed its checks; the old code was not run that way, so we don't know whether it would have done better. With twice that load and the load generator on the same core, the run broke down at once, and says nothing but that one node gave up its groups once.

## What remains

- Writes that arrive *at* the bad node are still slow, and it stays ready.
- With one or two nodes, or one replica, there is nobody nearer to hand over to.
- A leader with one good link keeps its groups, unless the links to its followers take over a second.
- A node less than 100 ms away keeps them too.
- The injector delays and stalls whole writes to a connection. Real packet loss, with TCP's growing timeouts, was not tried.
