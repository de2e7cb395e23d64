# What undoes a resolution that arrives after its request was given up?

Date: 2027-01-08. Status: current.

**Problem.** Alertmanager keeps the last word about a label set. A resolution that timed out can arrive after a later page, and end it until the next repeat, up to 80 s later ([W27](bugs/w27-a-renamed-group-resolves-its-successor.md)).
The bug was filed for a rule that moves. The new test showed it first with no move at all, for an alert that simply fires again.

**Invariant.** Five seconds after such a resolution arrives, Alertmanager has the later page as firing again. That holds for ten minutes after the request was given up.

| Option | Result |
|---|---|
| One sender: every group forwards its spells to the tenant's first partition, which alone posts | Not built. It would need the same fast repeats, and would then replace about 600 lines about namesakes. But version 8 needs those lines, open pages would have to change hands when an upgrade is finalized, and each page would depend on a second log. |
| Repeat all of a tenant's alerts every 5 s after a timeout | Not built. That is twelve times the load, on an Alertmanager that has just been too slow. |
| **The sender of the resolution has only the pages with its labels repeated** | 60 of 60 random histories held, and without it the first failed. It needs no entry and no state at the successor, so a new leader there changes nothing. |

The sender does that every 4 s. It posts nothing unless such a page exists, and calls another partition only while a rule moves.

A new leader cannot know which requests its predecessor gave up. It assumes that of every ended page that it finds.

The oracle is `TestAResolutionThatArrivesLateEndsALaterPageForFiveSecondsAtMost`, in `internal/ruler`. One sender remains the simpler design, once no cluster writes version 8.

## How it was attacked

At first a new leader did that only for rules that had moved, so that an election would not speed up the repeats of flapping alerts. The others stayed ended for up to 80 s.

So did the moved ones, it turned out. A page was discarded once a second try had resolved it, and then nothing told a new leader of the first. The oracle missed that. `TestANewLeaderMendsWhatItsPredecessorsResolutionEnds` failed in all four cases.

Such a page is now kept while its resolution may arrive. The cost is that for ten minutes after an election, an alert that had lately ended and fires again is repeated every 4 s. A mark in the log would confine that to real timeouts, but version 8 could not write it. The load was not measured.
