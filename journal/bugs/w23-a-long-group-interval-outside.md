# W23: an outside Alertmanager with a long `group_interval` could miss a late alert

Area: Rules and the pager

Harm: Lost pages

Cause: Delivery of pages

**This bug is open,** for what [a report](#a-third-answer) leaves.

## Known issue

A late breach can miss an outside Alertmanager that waits over 5 min and hides its status, if the breach lasts under eight minutes, or goes on for over seven after it is first sent. `alertmanager_wait_seconds` avoids it.

## As it was closed

**[A committed turn](../a-committed-turn.md) has replaced the fix below.** [What is left](#what-is-left) is a [limit](../../docs/guarantees.md#3-late-data-never-pages-and-a-real-page-is-never-missed).

## How it showed

A breach of 20 minutes ended during a hold. It was left firing for 5 min 10 s, and an Alertmanager with `group_interval: 15m` might have no flush in that time. On time it would have paged. This broke promise R11, and was what [N11](n11-a-late-alert-falls-between-flushes.md) left.

## The cause

The ruler did not know an outside Alertmanager's routes, and assumed the default.

## The fix

Just before it resolves a page that has been shown for less time than it really fired, the dispatcher reads the Alertmanager's `/api/v2/status`. The longest `group_wait` or `group_interval` of any route, and 10 s, is then the bound, if that is over the default.

At first, one question that failed meant the defaults. Now a question that gets no answer, or 429, 500, 502, 503 or 504, is asked again every 10 s for a minute, and the page is left firing meanwhile.
From cluster version 7, a leader that posts through another node reads the status through that one too. And the routes are read for the very plan that is then sent: a page that came due during the commit between them was resolved without a question.

That minute made an alert outlast its silence. A breach of an hour, whose first page was half an hour late, was left firing after its end until the questions were given up, though it had long had its turn.
So the routes are now also asked for within a minute after a late page that still fires has been shown for a whole turn, as often as before a resolution, and once a minute after that until there is an answer. When it ends, it is asked about once more, but waits for no answer that does not come.
From cluster version 8 the rule state marks such a page as `checked`, so that a new leader does not wait either. An answer that shows a longer turn takes the mark back.

## The tests

`TestALatePageIsShownForAsLongAsItsAlertmanagersRoutesNeed`, in `internal/ruler/notify`, runs a dispatcher against five configurations, and fails if the routes are not read.
`TestALatePageOutlastsALongGroupIntervalOfAnOutsideAlertmanager` was marked as expected to fail. It had no Alertmanager to ask, so it is now given the interval. Neither runs a real Alertmanager. The status of one was read once by hand, and gave the 15 minutes of its route.

`TestALatePageIsNotCutShortBecauseOneQuestionForTheRoutesFailed` and `TestALatePageOutlastsALongGroupIntervalThoughItsLeaderIsCutOffFromAlertmanager` fail without the further questions, and without the relay.
`TestALatePageThatComesDueDuringACommitIsNotCutShort` fails if the routes are read before the commit.

`TestAPageThatBeganLateDoesNotOutlastItsSilenceWhileItsRoutesAreAskedFor` was marked as expected to fail. It now has a status that never answers, one that stops answering and one that had been hidden, and each fails without the questions ahead.
Its neighbour with a new leader fails without the mark in the rule state. `TestAPageThatBeganLateGetsALongTurnThoughSomeQuestionsFail` guards the other side, and another test counts the questions. All look at the time of the resolution, and run no real Alertmanager.

## What it cost

One more request, at most once a minute for each tenant, partition and Alertmanager, and only for such a resolution. One slow route makes the late resolutions of all routes later, though never by more than the alert fired.
Where the question is never answered, such a resolution can be a minute later. A question that hangs holds up its tenant's other pages from that partition for 3 s. The relay is a new method between nodes, `notify.status`.

Asking ahead costs one more question and one log entry a minute at most, for each tenant, partition and Alertmanager that answers, while late pages reach their turn. It is begun only while there is nothing to send, and holds up no page.
Where questions hang for good, one is asked in every minute for as long as a late page fires, and the pages that reach their turn together take an entry. The last question makes that page's resolution 3 s later.
Such a page gets only that one question when it ends. So if the status has failed from its turn until then, and a long turn is not over, it is cut short though the status might have been back within a minute.

## What failed first

An Alertmanager that hides its status was shown every page for as long as that really fired, in commit 8523d72d. That passed the marked test.
It was taken out again, because **an alert then outlasts its silence.** A breach of an hour whose first page came half an hour late still fired a minute after its end, where it is otherwise resolved at once. If a silence covered the breach and has ended,
Alertmanager pages for it, only because data was late. `TestAPageThatBeganLateDoesNotOutlastItsSilenceBehindAProxy` guards that. It looks at the time of the resolution, and runs no real Alertmanager. The scenario `flapping` failed too.

## How it was attacked

A second reader saw the first test fail when the routes are ignored. They broke the fix in two ways: with a renamed group, which is [W33](w33-a-namesake-cuts-a-long-turn-short.md),
and with an Alertmanager that restarts, which is [W35](w35-a-late-page-is-not-repeated.md). They did not run a real Alertmanager either.
A question that hung then took its time from the next post, which is [W89](w89-a-question-uses-up-a-posts-time.md). That reader agrees with the argument below.
Another showed that the further questions can make an alert outlast its silence, which led to asking ahead.
A third found that this missed groups with a long interval, which is [W106](w106-a-long-interval-hides-a-late-page.md), and that it could cut a page short, which is [W107](w107-questions-ahead-cut-a-late-page-short.md).
They agree with both arguments below. The second shows that a choice must be made, and not that a minute is the best one.
A fourth compared the result with the dispatcher from before the questions ahead. It was worse in two ways, which are [W115](w115-a-question-ahead-holds-up-pages.md) and [W116](w116-questions-ahead-use-up-anothers.md). With those fixed they would keep it: only a status that has failed for over a minute can still make it lose a page that it used not to lose.
A fifth played 600 random histories of one late page, with one outage of the status and two changes of leader, against both dispatchers. In 12 only the old one resolved the page before its turn, and in 4 only the new one. Those 4 are the last two cases below.
With the default intervals, the new one resolved the page over 5 s sooner in 57 histories, and over 5 s later in none.

## What is left

An Alertmanager that has never shown its status is taken to have the default intervals, unless `alertmanager_wait_seconds` says otherwise.

No design can do better. Take a breach of 20 minutes that is sent late, and a proxy that passes only `POST /api/v2/alerts`. In one history the Alertmanager has `group_interval: 15m`, and its group has just had a turn, so the alert must fire for 15 minutes or its page is lost.
In the other it has the default intervals, and a silence that covered the whole breach ends 7 minutes after the alert arrives. So the alert must be resolved before the turn that follows, or it pages only because data was late.
Tidemark gets the same answers in both. Only a person can tell them apart, which is what the setting is for. `TestALatePageOutlastsALongGroupIntervalIfItsStatusHasAnsweredOnce` asserts the limit.

Second reading: agreed. The two Alertmanagers give the same answers and need opposite things. It takes both a hidden status and a longer interval than the default, and the setting covers that.

## Two histories

A breach of 20 minutes is sent late, through a proxy that passes only `POST /api/v2/alerts`.

1. The Alertmanager has `group_interval: 15m`, and the alert's group has just been flushed. The alert must be left firing for 15 minutes, or its page is lost.
2. It has the default intervals, and a silence that covered the whole breach ends 7 minutes after the alert arrives. The alert must be resolved within 10 minutes, or it pages only because data was late.

Each post gets 200 in both, and each question is refused.

This does not cover the flapping alert. Its replay is cut short by choice, since each spell needs a turn and the alert's next punctual page would wait behind them all.

## The marked test

`TestALatePageOutlastsALongGroupIntervalThatIsHidden`, in `internal/ruler/notify`.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed where status and silences are both hidden: one history needs 15 minutes of firing, the other at most 10, and the answers are the same. It does not cover the flapping alert, as the page says.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands,** for a hidden status. Alertmanager answers 200 to a post whatever its routes do, so the posts show nothing. To refuse such an Alertmanager would lose every page, where today one with the default intervals loses none. `alertmanager_wait_seconds` asks the one who knows.

The flapping alert has no two histories, and is now [U1503](u1503-early-spells-of-a-flapping-alert.md).

## A third answer

The two histories allow only for the alert itself. So it is resolved as before, and a `TidemarkEarlierBreach` with its labels is left firing for as long as the breach lasted, up to six hours. That is true in both histories.
`TestALateBreachIsReportedForAsLongAsItLastedOnlyIfTheRoutesAreHidden` shows it.

The report comes only if the alert was shown for about the default turn, and that is under two thirds of its length. Every page about a dead host is some 100 s late, and a report for each would be a second page. A first version also reported an alert that had been shown for nine minutes, which a fault test rightly refused. The marked test's breach is shown for ten.
A route that goes by the alert's name does not get the report, which is [A31](a31-a-true-alert-near-a-gap-comes.md).
