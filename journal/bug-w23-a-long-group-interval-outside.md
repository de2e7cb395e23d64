# W23: an outside Alertmanager with a long `group_interval` could miss a late alert

**Part of this bug is [open](#what-is-left).**

## How it showed

A breach of 20 minutes ended during a hold. It was left firing for 5 min 10 s, and an Alertmanager with `group_interval: 15m` might have no flush in that time. On time it would have paged. This broke promise R11, and was what [N11](bug-n11-a-late-alert-falls-between-flushes.md) left.

## The cause

The ruler did not know an outside Alertmanager's routes, and assumed the default.

## The fix

Just before it resolves a page that has been shown for less time than it really fired, the dispatcher reads the Alertmanager's `/api/v2/status`. The longest `group_wait` or `group_interval` of any route, and 10 s, is then the bound, if that is over the default.

At first, one question that failed meant the defaults. Now a question that gets no answer, or 429, 500, 502, 503 or 504, is asked again every 10 s for a minute, and the page is left firing meanwhile.
From cluster version 7, a leader that posts through another node reads the status through that one too. And the routes are read for the very plan that is then sent: a page that came due during the commit between them was resolved without a question.

## The tests

`TestALatePageIsShownForAsLongAsItsAlertmanagersRoutesNeed`, in `internal/ruler/notify`, runs a dispatcher against five configurations, and fails if the routes are not read.
`TestALatePageOutlastsALongGroupIntervalOfAnOutsideAlertmanager` was marked as expected to fail. It had no Alertmanager to ask, so it is now given the interval. Neither runs a real Alertmanager. The status of one was read once by hand, and gave the 15 minutes of its route.

`TestALatePageIsNotCutShortBecauseOneQuestionForTheRoutesFailed` and `TestALatePageOutlastsALongGroupIntervalThoughItsLeaderIsCutOffFromAlertmanager` fail without the further questions, and without the relay.
`TestALatePageThatComesDueDuringACommitIsNotCutShort` fails if the routes are read before the commit.

## What it cost

One more request, at most once a minute for each tenant, partition and Alertmanager, and only for such a resolution. One slow route makes the late resolutions of all routes later, though never by more than the alert fired.
Where the question is never answered, such a resolution can be a minute later. A question that hangs holds up its tenant's other pages from that partition for 3 s. The relay is a new method between nodes, `notify.status`.

## What failed first

An Alertmanager that hides its status was shown every page for as long as that really fired, in commit 8523d72d. That passed the marked test.
It was taken out again, because **an alert then outlasts its silence.** A breach of an hour whose first page came half an hour late still fired a minute after its end, where it is otherwise resolved at once. If a silence covered the breach and has ended,
Alertmanager pages for it, only because data was late. `TestAPageThatBeganLateDoesNotOutlastItsSilenceBehindAProxy` guards that. It looks at the time of the resolution, and runs no real Alertmanager. The scenario `flapping` failed too.

## How it was attacked

A second reader saw the first test fail when the routes are ignored. They broke the fix in two ways: with a renamed group, which is [W33](bug-w33-a-namesake-cuts-a-long-turn-short.md),
and with an Alertmanager that restarts, which is [W35](bug-w35-a-late-page-is-not-repeated.md). They did not run a real Alertmanager either.
A question that hung then took its time from the next post, which is [W89](bug-w89-a-question-uses-up-a-posts-time.md). That reader agrees with the argument below.
Another showed that the further questions can make an alert outlast its silence, as told below.

## What is left

`TestALatePageOutlastsALongGroupIntervalBehindAProxy` in `internal/ruler/notify` is marked as expected to fail. An Alertmanager that hides its status is shown a breach of 20 minutes for 5 min 10 s, which is too short for a `group_interval` of 15 minutes.

No fix is possible for that. Take the test's breach, and a proxy that passes only `POST /api/v2/alerts`. In one history the Alertmanager has `group_interval: 15m`, and its group has just had a turn, so the alert must fire for 15 minutes or its page is lost.
In the other it has the default intervals, and a silence that covered the whole breach ends 7 minutes after the alert arrives. So the alert must be resolved before the turn that follows within 5 minutes, or it pages falsely.
Tidemark gets the same answers in both. Only whoever runs the proxy can tell them apart, by letting `/api/v2/status` through, or by answering it with `{"config": {"original": "route: {group_interval: 15m}"}}`.

The minute of further questions is the same choice on a smaller scale. A breach of an hour, whose first page was half an hour late, ends while the status is unanswered. It is left firing until the questions are given up, and pages if its silence ends meanwhile.
`TestAPageThatBeganLateDoesNotOutlastItsSilenceWhileItsRoutesAreAskedFor` is marked as expected to fail. It looks at the time of the resolution, and runs no real Alertmanager.
The questions were kept: without them one failed question loses a page for good, while this needs a silence that ends in that very time as well.
Asking while the late page still fires would have the answer, or its lack, at hand when it ends. That has not been built. It would not help a status that has only just stopped answering, and each question that hangs holds up the tenant's other pages.
