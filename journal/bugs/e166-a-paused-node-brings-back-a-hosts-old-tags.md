# E166: a node that wakes from a pause gives a Datadog host its former tags again

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** a rare combination: a paused node has a host's announcement, and the host's tags change during the pause
- **Promise:** "A sample has the tags of its own time" (docs/agents.md). The brief: pausing a node "may cost time, but never a right answer".
- **Shown:** 3 of 3 runs. The control, with the pause but no announcement in it, passed 1 of 1.

An Agent announces `team:old` to a node that is paused. It gets no answer, and hangs up. It is restarted with `team:new`, and another node acknowledges that.

The first node wakes, reads the abandoned request, and stores it with the present time. The host's new samples are then answered as `sum by (team)` = `{team="old"}`, complete and without a warning. That lasts until the next announcement, up to half an hour, and those samples keep the wrong tag for good. Alerts that select or route by the tag go to the wrong team.

## The cause

`announce` and `storeAnnouncement` in internal/intake/hosttags.go date an announcement by `in.now()`. They neither call `CancelIfGone` nor look at the request's age, though the client had closed the connection and the kernel knew both. Other changes are guarded against this by `awaited` in internal/api/late.go, which write routes skip. Sure.

## The same mistake elsewhere

`restamp` would rename a stamped host's series in the same way. Undated Influx lines and service checks also get the time of reading. Date all of these by when they reached the machine, which `request.reached` has, and drop an announcement whose sender has gone.

## The fix

An announcement whose sender has hung up is dropped. One that was held up for over a second is dated by when it reached the machine, and changes no stamps if a later one has overtaken it. Undated lines and service checks get that time too.

## The test

`TestAnAnnouncementThatLayInAPausedNodeBringsBackNoTags` in `test/cluster`. It keeps the connection open, as a load balancer may.
