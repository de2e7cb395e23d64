# H18: senders that a flood of connections kept out were not awaited

Area: Late data

## How it showed

This is the part of [exception X1](../exceptions-for-senders.md) that has a sign. Anonymous clients kept a listener's accept queue full, so that the kernel had no room for a sender, and the node reported nothing. We saw that in a test of the listener, and did not go on to a false page.

## The cause

A queue that strangers or one tenant had filled held no other tenant, [so that a stranger could not stop alerts](../connections.md). But the kernel drops anyone's attempts to connect.

## The fix

If the queue is seven eighths full at three heartbeats in a row, the node reports that it may have missed senders, as it does when TLS handshakes wait. A shorter burst harms nobody, since a sender's kernel tries again after one second, and after three.

## The test

`TestAnAcceptQueueThatStaysFullIsReportedAsMissed`. It fails without the fix.

## What it cost

A stranger who keeps the queue full delays every tenant's alerts about missing data, for as long as that lasts, which is [H20](h20-a-flood-of-connections-holds-all.md). Alerts whose series arrive page on time. It is the cost that [X6](x6-handshake-flood-holds-all.md) describes for handshakes, and for the same reason: nothing in a dropped packet says whose it was.

## What failed first

Nothing.

## How it was attacked

A second reader played a flood of five minutes in the simulation. A dead host did not page during it, where this page had said that it would be a horizon late.
