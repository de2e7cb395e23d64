# P73: during an upgrade, a busy replica of an earlier build had a list marked needlessly

Area: Checking the fixes

The fix of [P72](p72-an-earlier-builds-answer-confirms-a-list.md) caused this. It broke promise Q1.

## How it showed

In an attack on that fix, with fake replicas. One node had long been dead, and a second ran an earlier build and was slow to apply its log. Lists of rules and alerts were marked within a second, though a stall of under 4 s must not do that.

## The cause

Such a replica had 300 ms in which to apply what it knew to be committed. It then counted as starting, and beside a dead node a list does not wait for one that is starting.

## The fix

It has 1.5 s at each try. If it is still behind, it does not count towards the majority, but the list asks it again for up to 4 s, as it does a node that has not replied.

## The tests

`TestAnEarlierBuildThatIsSlowToApplyMarksNoList`, in `internal/api/rulesapi`, has a replica that stalls for 3 s and one that is always a second behind. It fails without the fix.

## What it cost

Beside a dead node, a list takes 4 s to be marked while an earlier build replays a long log, or stays over 1.5 s behind. One of its replicas that is behind holds up that node's answer for up to 1.5 s.

## How it was attacked

A second reader found nothing by reading. Only lists use it, so it holds back no page, and a replica that is applying never counts towards a majority.
