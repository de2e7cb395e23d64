# F691: a flapping uplink held pages for five minutes without any notice

Area: Late data

## How it showed

With real senders, a tenant's uplink was cut four times, for 45 to 75 s each. No page was false or lost. But its ratios, sums and absences paged 290 to 345 s late, and it got neither `TidemarkSourceSilent` nor `TidemarkAlertsDelayed`.

## The cause

Each cut fails the retries that the earlier ones await, so their holds add up. But the notice went by the open doubt alone, which never got 90 s old. And the watchdog took any silence, however short, as proof that the notice had been sent.

## The fix

**Cuts that hold together are told together.** A doubt remembers when its source's earlier cuts began, if one is still awaited, and its wait dates from then. From the second cut on, the wait also lasts through the returns, as "source eu keeps falling silent". No watermark changes.

A cut is a silence that outlasts the lateness, and that no known failure explains. The watchdog now defers only to a silence that is old enough for a notice, so a chain of other silences raises `TidemarkAlertsDelayed`.

| Option, none of them run | Why not |
|---|---|
| Only mend the watchdog | Its alert comes after five minutes, and lacks the rules' labels |
| Date the wait back, and end it at each return | The notice would resolve and page again with each cut |
| Find the first cut among the doubts, without a new field | That doubt ends after three horizons, and the wait would then look like a new sender's |
| Count every silence | A sender that backs off from a limit would be called silent |

With real senders, two flapping runs then got the notice after 127 and 135 s.

One cut of under 90 s still brings no notice, and holds for a horizon after it. A notice needs a second cut that is 8 s old, and a window that is evaluated in it. So after a long return it can take over 150 s: a cut of 75 s and a return of 70 s come to about 160.

## The tests

`TestAFlappingUplinkBringsItsNoticeInTime` in the simulation, `TestCutsInARowAreOneWait`, `TestBackoffsFromKnownFailuresAreNoCuts` and `TestSilencesThatAreTooShortForTheirOwnNoticeDoNotHideADelay`. A second reader went through the change, and found that it moves no watermark.
