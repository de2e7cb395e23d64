# What undoes a resolution that arrives after its request was given up?

**Problem.** Alertmanager keeps the last word about a label set. A resolution that timed out can arrive after a later page, and end it until the next repeat, up to 80 s later ([W27](bugs/w27-a-renamed-group-resolves-its-successor.md)).
The bug was filed for a rule that moves. The new test showed it first with no move at all, for an alert that simply fires again.

**Invariant.** Five seconds after such a resolution arrives, Alertmanager has the later page as firing again. That holds for ten minutes after the request was given up.

| Option | Result |
|---|---|
| One sender: every group forwards its spells to the tenant's first partition, which alone posts | Not built. It would need the same fast repeats, and would then replace about 600 lines about namesakes. But version 8 needs those lines, open pages would have to change hands when an upgrade is finalized, and each page would depend on a second log. |
| Repeat all of a tenant's alerts every 5 s after a timeout | Not built. That is twelve times the load, on an Alertmanager that has just been too slow. |
| **The sender of the resolution has only the pages with its labels repeated** | 60 of 60 random histories held, and without it the first failed. It needs no entry and no state at the successor, so a new leader there changes nothing. |

The sender does that every 4 s. It posts nothing unless such a page exists, and calls another partition only while a rule moves.

A new leader cannot know which requests its predecessor gave up. It assumes that of every resolution whose rule has left its group. For a rule that has stayed, the usual repeat is left to mend it, since every election would otherwise speed up all flapping alerts.

The oracle is `TestAResolutionThatArrivesLateEndsALaterPageForFiveSecondsAtMost`, in `internal/ruler`. One sender remains the simpler design, once no cluster writes version 8.
