# Why were dashboards slow while a zone was dark?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** All of Harborlight ran once on 24 machines with 9ed40367, and eight went dark for three minutes. Nothing was lost or wrong. But dashboards' p99 was 2.6 s, against an aim of 200 ms, and writes' 5.5 s, with a quarter of the cores idle.
This page has what that run's samples, taken every 2 s, say of leaders, admission and placement. **None of the changes has run on those machines.**

With two replicas left, every commit and every read needs both. So the slowest node decides, and whatever loads it further hurts everyone.

## A healthy leader gave everything to the slowest node

Twenty seconds in, a node's host withheld 3.7 of its 8 cores. Its only remaining peer had a delay of 1 ms and 3.3 idle cores, and handed it all 24 of its groups within two seconds, as `leader_latency_high`.
The slow node then led 63, and its delay reached a second. The other campaigned 63 times, in vain. Writes' p99 was 6 s for half a minute, and 4,872 failed.

A node's latency is its round trip to its *nearest* peer, so that one bad peer does not count against it. With [sets of three](replica-sets.md) and a zone gone, the nearest is the only one. And the slow node's last figure was from before its trouble.

| Option | Verdict |
|---|---|
| Charge these moves to the budget of moves for processor time | On paper: they would be slower and just as wrong, and a node with a bad link must give up everything at once |
| Measure round trips to nodes that share no group | Not built. It needs new messages, and the move would still gain nothing |
| **Move a leader for its link, or campaign against it, only if the others are a majority without it** | Kept |

`TestALeaderKeepsItsGroupsFromASlowNodeThatIsItsOnlyPeer` fails without that.

## The fullest nodes got a full share of the requests

| From 65 to 155 s into the fault | Idle cores | Pressure | Delay, ms | Speed | Weight |
|---|---|---|---|---|---|
| The five fullest nodes | 1.1 to 1.7 | 0.75 to 0.81 | 6 to 30 | 0.65 to 0.80 | 0.93 to 1 |
| The other eleven | 1.9 to 2.6 | 0.43 to 0.64 | 1 to 7 | 0.72 to 0.92 | 0.69 to 1 |

A weight came of comparing speeds with one or two peers, which were about as slow. Taking requests is over a third of a node's work, and the only part that any other node can do. So `/-/weight` now also falls with the pressure.
It compares nothing, since HAProxy goes by ratios. A median of nine samples, as the speed has, was dropped on paper: its lag would make requests swing. `TestRequestsMoveFromAFullNodeAndThenStayPut` has a model.

The second checker's story of a slow machine takes any weight under 100% for "found to be slow". A full node now meets that too, so the story should read `tidemark_weight`.

## The slowest 1% waited for admission, and for turns

A second went to admission, which [an assured rate of starts](spare-capacity.md) is meant to remove. Another 1.2 s went to waiting for turns, mostly by the largest tenants, on nodes with idle cores. So they were probably paced as floods.
We guessed that a replica which takes over the reading of two others looks like one, and let a tenant's entitlement grow with the others' usage. But on simulated time three times the reading was not paced even without that, so we dropped it.
The likelier cause is that dashboards checked their series for gaps meanwhile, which took 13 of 68 cores. **That wait is not fixed here.**

## Snapshots fell due together

Every five minutes the nodes used 13 more cores for 20 s. A bulk load had made all replicas take a snapshot at about the same time, and each then kept its interval.
Those that are due by age now begin a little apart, which spreads them over half of the interval. Drawing a new phase after each early snapshot was dropped on paper: on a node whose log sets the pace, it would double their number.
