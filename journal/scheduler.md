# One scheduler and one budget for memory

**Problem.** Writes had four semaphores, three ranks and three windows, and queries had five kinds of queue, a concurrency limit and rests. Each had been added for a measured reason ([writes](overload.md), [queries](query-floods.md)),
but together they sensed a shortage of processors in four ways, and nobody could say what they would do. An overload in small requests still collapsed a cluster.

[The design](../docs/limits.md#the-scheduler) now has one kind of queue, one signal and one rule for memory.
