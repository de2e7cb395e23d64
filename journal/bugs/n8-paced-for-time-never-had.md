# N8: after a start, the largest tenant's queries were paced for time that they never had

Area: Tenants, strangers and overload

## How it showed

On nodes of two threads on busy cores, a run of the fault test found acknowledged points not visible in time, 135 times. Pacing was 36% of the largest tenant's long waits.

## The cause

Small turns and parsing are charged by the wall clock, which also runs while the kernel has given the core to others, or the process is paused. And large queries are also paced all together, so other tenants used up the part that the largest has for its series.

## The fix

A small turn is charged two turns at most. If it really took longer, its job counts as large from then on, and is timed exactly. Parsing is charged 100 ms at most. A tenant that is within its part by series is not paced together with the others. Timing every small turn exactly would take two system calls and a locked thread.

## The tests

`TestTheLargestTenantKeepsItsPartBesideOtherDashboards`, `TestAPauseIsNotChargedToTheTenantThatWasParsing` and `TestTimeOffTheProcessorIsNotChargedToSmallQueries` in `scheduler`. All failed without the fix. In the first, half a second of work took 54 s, and now takes 3.5. The run of the fault test was repeated later, with the same seed and flags, on three cores of a busy machine. It kept all six promises through 7 kills of all nodes and 8 pauses, and no point was visible too late. Its outcome depends on how crowded the machine is, so one run proves little.

## What it cost

A flood of queries whose first turn overruns is charged too little for that turn.

## What failed first

Nothing.

## How it was attacked

We looked for work that could hide in a first turn. The sort of [Q11](q11-sorting-cannot-pause.md) was such work, and now pauses. Nothing here mends a real shortage of processors.

A second reader ran the three first cases in `scheduler` again, and they passed.
