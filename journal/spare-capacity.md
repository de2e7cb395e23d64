# What does a flood get, and what do dashboards keep?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** After [the bounds on six loops](overloads-that-end.md), a flood by 50 tenants got more of the fleet's writes refused than on 9bd76629, seemed to store 5 to 13% less, and left dashboards at their timeout.
With two slow machines their p99 was 0.9 to 4.8 s.

## The regression

Six nodes of one core had half of that page's load, and a flood of 1.25 million points a second for 75 s. Four such clusters ran side by side on 32 cores, three times.

    tidemark-lab bench --scale 0.9 --tenants 15000 --rules 200000 --qps 60 --nodes 6 --zones 3 --partitions 256 --probes --fill 2m --range 2m \
        --interval 14999ms --mix host=600,service=295,tenant=100 --serve-arg=--memory=4GiB --write-requests 12000 --cpus 0/1/2/3/4/5 \
        --warmup 25s --duration 15s --incidents 0 --scenario ingest=1250000 --scenario-duration 75s

In the first run the host withheld so much that the flood had barely begun when it was stopped. In the second the cores waited 640 s for the host, and in the third 1 s.

| Third run, and the second in brackets | 9bd76629 | 375ddd35 | The same without early refusals |
|---|---|---|---|
| Million points stored a second | 1.27 (0.65) | 1.23 (0.54) | 1.26 (0.56) |
| The fleet's writes refused | 0 (2,617) | 3,713 (27,417) | 0 (37,423) |

So on a quiet host the refusals were the standing queue's, and it cost 3% at most. On a busy host the loss is real, and is not that queue's. We did not trace that part further.

## Three causes

We sampled every node's queues and delay every 5 s, and took profiles.

1. **The window of surges had no memory.** It was 4 MiB a core at a delay of 100 ms, and the whole room of 240 MiB at 8 ms. Writes cost little until the next flush, so each quiet moment let in a second of work. The median node's delay was 40 to 180 ms, and the worst 670.
   Those bytes then counted against the fleet's own window, whose writes queued, and were turned away because the *flood's* had waited in vain.
2. **A newcomer's first request counted as usual.** Fifty of 4.5 MB filled the room at once.
3. **Dashboards were guaranteed a number under way, and not a rate.** A small query mostly waits. At a delay of 100 ms a node passed about two a second, and the others queued for 5 s to save a few hundredths of a core.

## What we built

| Option | Verdict |
|---|---|
| A small fixed window for surges | On paper: the right size depends on round trips and disks, so idle processors would stay idle |
| The same window, by a slower average of the delay | On paper: it is still wide open when a flood begins |
| A window that grows and shrinks gradually towards a delay of 12 ms | Built, and lost: 0.90 and 0.98 million points a second, with a dashboard p99 of 1.2 to 1.7 s |
| **The same towards 24 ms** | Kept: 1.04 and 1.14 million, with 1.3 to 2.0 s |
| More places for dashboards as the delay grows | On paper: it guesses how often a query waits |
| **40 starts a second for each core** | Kept |

A surging tenant now keeps its usual rate and a quarter more. Without that, a large tenant that had merely fallen behind got only the surges' guarantee for 20 s at a time.
Our first rule for newcomers went by a usual rate of 0. A saturated node learns none, so four floods of eight passed for newcomers for good and shut out the others. `TestASurgeIsStillOneAfterHalfAnHour` found that.
