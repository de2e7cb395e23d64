# E255: at a standby, one tenant's burst stops the copying of other tenants

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (neighbours suffer, and that outlasts its cause)
- **Takes:** plain use: a burst within the default limits, and a standby with less memory
- **Promise:** A standby "copies the tenants of the first, a few seconds behind" (docs/regions.md). "One tenant's burst does not slow the others" (docs/guarantees.md; B2).

128 tenants write one sample every two seconds, and a standby of 256 MiB follows them all. Another tenant makes 800,000 series, and stops. The standby rightly has no room for those.

From then on it copies **nothing** of some quiet tenants, though their series exist there already. They were 105 s behind when the run ended, 90 s after the burst, and falling further. A takeover would lack all their samples since.

## The cause

As the code was at f5a61808:

All tenants are hashed into eight *shares*, each with one loop. In `share.play`, in `internal/regions/share.go`, an error from `storePages` ends the round before any cursor moves. One refused write of one tenant is such an error. So the same page is refused again and again, and all that lies behind it in that partition waits. The share's tenants in other partitions get their samples, but by the code their *as of* stands still too.

## The fix

A tenant whose points cannot be stored leaves the taps, and the round goes on. History, catching up and deletions are jobs beside the rounds. See [Copying beside the rounds](../copying-beside-the-rounds.md).

## The tests

`TestATenantThatDoesNotFitHoldsUpNoOtherAtAStandby`.
