# A crash in the race detector that was not bad luck

Date: 2027-01-01. Status: current.

**Problem.** The intake's tests once died with a segmentation fault inside the race detector. It did not recur, no frame of the trace was ours, and it was
written off as a fluke. That was the mistake. Its next appearance failed a whole CI run.

**Finding it.** One run at a time never showed it. Sixteen copies of the test program side by side did: three died, two of them with a failed check in the detector and not a fault.
The registers of the first pointed at a timer being fired, on a thread that was in a `testing/synctest` bubble.

Go's runtime gives each processor a context in the race detector for firing timers, but gives a bubble one for all its timers. That is sound while only the bubble's own loop
fires them. A timer that is *already due* is instead fired by the goroutine that waits for it, so two goroutines can be in that one context at once. Under fake time, anything that waits for a
common beat often waits for no time at all. Sixteen goroutines that do nothing but `<-time.After(0)` crash in a tenth of a second, three times out of three. Go's tracker has the same symptom as issue 78156.

| Option | Why not, or what it costs |
|---|---|
| Run a failed package again | Hides our own rare failures too |
| Never wait for a timer that is due | Bends the program around a test tool, and nothing would hold us to it |
| No race detector for tests on fake time | Those are the tests with the most goroutines |
| **One core while a bubble exists, under the detector only** | The heartbeat's fault scenarios no longer run side by side there, and take two minutes |

Timers are fired without preemption, so one core rules the overlap out. The detector loses little, since it looks for accesses that nothing orders, whether or not they overlap.
`bubble.Test` does this, its own test is the sixteen goroutines, and `test/layout` fails if a test starts a bubble in any other way.

The same hunt found a second way for CI to fail with nothing wrong. The tests that compare answers with Prometheus's ran on real time and required every answer to be complete, but on a machine with a load of 90 a healthy
majority can take longer than a query waits. They now ask again, as a client would. When an answer is to be marked is checked on fake time.
