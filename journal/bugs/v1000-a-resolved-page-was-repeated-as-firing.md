# V1000: a resolved page was repeated as firing

Area: Rules and the pager

## How it showed

CI failed once in `TestFaultsChangeOnlyWhenThingsHappen`, seed 3: an Alertmanager heard an alert fire, resolve, fire again from the same time, and resolve. The same code had passed twice.
The test's seeds fix the faults, but not the order of goroutines. Seed 3 then passed 100 times of 100. Of about 400 other histories two failed so, with seeds 7 and 31, and only now and then.

## The cause

A late page is left firing for as long as it really fired, and is repeated meanwhile, in case the Alertmanager restarts. Its resolution also waits up to 4 s for a survey of silences, which is made afresh after any failure and by each new leader.
If the log failed just after the resolution had been taken, the page looked unresolved, waited for the new survey, and was repeated during that wait.

The first guess was that a new leader reckons the time shown by a clock that has stood still. A print at each such repeat showed otherwise: all four had been shown long enough, and were held only by the survey. The cluster's time runs on by itself.

## The options

- **Log the intent before each resolution,** and never send the page as firing after that. It needs a format, and loses a page: if the Alertmanager comes back empty and the page is muted, it must be shown again.
- **Repeat an ended page only for a known reason.** That is time still owed, or a mute that a survey has found. An open question holds the resolution, and repeats nothing. This was built.

`TestAResolutionThatWasNotRecordedDoesNotPageAgain` fails the log at that moment, for several lengths, with the same leader and with a new one. Without the fix it fails on every run.
