# P47: a list of rules that began late in a short stall was marked

Area: Checking the fixes

## How it showed

In an attack on the fix of [P34](p34-an-election-marks-a-list-of-rules.md). Of three real processes one was killed, and another paused for 3.9 s, which promise Q1 says marks no answer. Lists that began 0, 1.1 and 3.3 s into the pause were complete. One that began after 2.8 s was marked, in two runs of two. That build already had the 0.9 s of [P46](p46-the-waits-of-a-marked-list-added-up.md), but a whole second would have ended before the pause too.

## The cause

The list asked the network whether it had given the replicas up. That happens after 2.5 s if no node can relay, and from then on a list waited only as briefly as in a long outage. If a silent node might relay it happens after 4.5 s, so the first lists of such an outage waited longer than promise Q2 allows.

## The fix

The network also counts for how long each peer has been silent, and the list waits until a majority has been silent for 4 s. The list that began after 2.8 s was then complete in three runs of three.

## The tests

`TestAnAnswerIsNotMarkedBeforeASilenceHasLastedFourSeconds` in `internal/cluster/catalog` fails without the fix.

## What it cost

After a kill, a list that is asked for in the next four seconds is marked up to 5.3 s after that kill, though never more than 4 s after it was asked for. It used to take a second, once the first second was over.

## What failed first

We counted the silence from the first message that got no answer. Not every message gets one, so a list gave up after 3.75 s. The second before a peer is pinged is now left out.

## How it was attacked

A second reader saw the test fail without the fix, and pass 100 times under the race detector on crowded cores. They read how the count is reset, and found nothing. They did not repeat the pause of 3.9 s on real processes.

In one of the fix's own three runs, on crowded cores, the list that began with the pause was marked after 4.0 s. The count was reset only at the network's next tick then, and now ends as soon as the peer is heard.
