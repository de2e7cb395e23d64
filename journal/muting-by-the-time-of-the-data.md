# Muting by the time of the data

Date: 2027-01-09. Status: current.

**Problem.** Rules judge by the time of the data, but silences, time intervals and inhibition went by when an alert arrived. So a cut lost pages ([T313](bugs/t313-a-later-silence-swallows-a-late-page.md), [T312](bugs/t312-inhibition-loses-late-pages.md)), and sent others that were muted.
Of twelve random histories with silences, intervals, inhibition, twins and a deleted rule, nine paged differently with cuts than without. With this design none of sixty does at a pager.

## What the pager knows

Each post of a rule's alert names its *spell*: the page, its true start and end, and how long after its time punctual news comes. The spells that are queued behind it come along, since they may inhibit. The pager keeps an alert's last 32.

Punctual alerts are flushed as in Alertmanager. Where a start, an end or the end of a source came over five seconds late, `plan/late.go` plays the flushes that there would have been, against the silences, intervals and sources of that time. The notification log lists the alerts that were left out, how far each is judged, and whether it is owed a page.

## A page that is owed, and muted now

| Option | |
|---|---|
| Send it anyway | Our first design. It needs no memory, but it breaks "a silenced alert does not page", and wakes people outside their hours |
| Send it when the mute is over | Chosen. The page may come days late, and takes room until then. So a pager that is half full sends it at once |

## A mute that ends while an alert's end is awaited

| Option | |
|---|---|
| The dispatcher tells the pager when a page becomes uncertain | After an outage the pager flushes before any dispatcher has spoken |
| Wait while the tenant is held | One silent site would hold the alerts of the others for two hours |
| The pager asks the rule before it pages | Chosen. The answer is by the alert's own series, or by those of them that are complete, from the last early pass, and no answer means not known. It costs one call, only after a mute |

## An outside Alertmanager

It cannot be told to judge by another time, so the only means is to leave a page firing for longer. While pages or rules are late, the dispatcher reads its configuration and silences, and has the same planner judge the tenant's pages.

| Option | |
|---|---|
| Ask it which alerts it suppresses | That does not show time intervals in older versions, nor what was muted at the page's own time |
| Resolve on time, and send again if a page turns out to be owed | It needs a new operation in the log, and pages twice on the routes that were not muted |
| Leave it firing | Chosen. A source whose end was late must then outlast its targets, or they would page in between |

At first every such page was left firing. That held up the routes that had heard it ([T800](bugs/t800-a-muted-route-blocks-the-next-page.md)) and the alerts that it inhibits ([T801](bugs/t801-a-page-left-firing-inhibits-live-alerts.md)). Making up for a late page may never cost a punctual one, so those two kinds are [no longer kept](bugs/t712-a-late-page-that-cannot-be-left-firing.md).

At first no resolution waited for a survey. Two of twelve seeds then still lost a page, since a late end was sent before any survey had seen it. Now it waits for one, for four seconds at most.
One seed of sixty lost another, when a survey fell between two spells of a source. So a page that is muted again during its turn goes back to waiting.

## What is not exact

The beat of a group's flushes depends on its other alerts, and is known only if a punctual one has kept it open. Otherwise the alert is taken to have opened its group, which errs towards paging. Two spells within one cut may make one notification. The seeded test therefore keeps its edges a minute apart, and compares who was paged for what.
