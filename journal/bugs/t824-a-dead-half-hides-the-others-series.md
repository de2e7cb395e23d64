# T824: a half that had just died hid a series of the other

Area: Queries, the UI and the commands

## How it showed

In an outside test of the fix of [T201](t201-a-pair-shows-both-labels.md), both halves scraped each minute, and the preferred one died. Five seconds after its last scrape, the other saw `db_fault` for one scrape. That half showed it for 60 s. The pair never did, so the page was lost.

## The cause

The first point waited for [the speaking half](../one-half-speaks-for-a-target.md), or else for the reporter's next scrape. That was the stale marker.

The broken rule: only a speaker that has had its turn can overrule what another half saw.

## The fix

Such a series is *owed*. `Pair.owedUntil` shows its last point for one interval from the takeover on. Nothing looks ahead, so a rule sees what a later graph shows. The other options were reasoned through, and not built.

| Option | Why not |
|---|---|
| Show it from when the speaker is due until its marker | That is 5 s here, which most rules would miss. |
| Put off all the new speaker's changes too | That delays other pages, and the lag never ends. |
| Wait only if the series replaces another | The node may not hold the other. |

It has two costs. If another series replaces the owed one, both are shown for that interval, which is a case of [T730](t730-a-change-of-label-without-witnesses.md). And the point has the takeover's timestamp.

## The test

`TestASeriesThatWaitedForAFailedHalfIsShownForAnInterval` has three intervals and three offsets. The speaker is healthy, misses or fails one scrape, or stays away. It checks graphs and single steps.
