# H11: a release also voided the next outage

Area: Late data

## How it showed

Probes failed while the only tenant wrote as usual, so an operator released it. Two minutes later its senders really were cut off, and nothing waited for them.

## The cause

It was all one loss, and the release had voided that.

## The fix

Heartbeats say how long ago the latest sign began, which includes a tenant that is newly missed. A fresh sign starts a new loss if the present one has been released, or has begun to spare tenants. That one goes on only while a sign as young as itself does.

## The tests

`TestAReleaseDoesNotCoverTheNextOutage` in the simulation. It fails on 18c2b0d, and passes now.

## What it cost

A field of the heartbeat, at cluster version 3. A release in the first minute of a real outage may have to be repeated.

## What failed first

Nothing.

## How it was attacked

The scenario `unreachable` also tries a tenant that was spared, and then stops.

A second reader ran its first test again, and then looked at what counts as a newer sign. Any silent tenant did, which is the second half of [H12](h12-old-sign-cut-an-outage-short.md).
