# C2: losses piled up until working out watermarks stopped all writes

Area: Late data

## How it showed

Nodes with slow handshakes started an epoch every 4 s. At 150 losses, working out watermarks took up to 44% of a node, and a tiny tenant stored nothing for 53 s.

## The cause

Every hold and every reading compared each loss with every later one.

## The fix

Later losses that are alike extend the same earlier ones, so only the earliest of each sort is compared. No result changes.

## The tests

`TestAWatermarkCostsNoMoreThanInProportionToTheLosses` has 450 losses of three nodes, and counts what each is compared with. Its first form took the time instead, and fails on 18c2b0d.
`TestLeavingOutLikeLossesChangesNoResult` compares with the plain way on random histories.

The flood that first showed it was run again at half its size: 21,500 agents with TLS, on three nodes of one core each where it had two. The backlog was gone 40 s after the start, and the watermark was back after 110 s. No write of the tiny tenant failed, no point was lost, and nobody was paged falsely.
But since the fix of C1 the nodes began only one epoch for missed senders, so that run did not pile up losses.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

The random histories mix every kind of loss.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
