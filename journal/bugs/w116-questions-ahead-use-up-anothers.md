# W116: the questions about one late page used up those of another

Area: Rules and the pager

The fix of [W23](w23-a-long-group-interval-outside.md) caused this, and that of [W107](w107-questions-ahead-cut-a-late-page-short.md) had left it. It broke promise R11.

## How it showed

In an attack on those fixes, in simulation. An Alertmanager with a `group_interval` of 15 minutes answered 503 for its status, and the questions about a page that still fired had been given up.
Another page, which was over before it was sent, came due half a minute before the status was back. It was resolved after one question, before its turn, and so could page nobody. Before the questions ahead it was shown for the 15 minutes.

## The cause

Both kinds of question shared one count of failures.

## The fix

The questions ahead have their own count and their own pause. Their failures only lead to the mark `checked` on pages that still fire, and change nothing for any other page.

## The tests

`TestALatePageGetsItsOwnQuestionsThoughThoseAboutAnotherWereGivenUp`, in `internal/ruler/notify`, fails without the fix. It passes with the dispatcher from before the questions ahead.

## What it cost

The mark needs cluster version 8. Until then, a late page whose Alertmanager never answers is resolved up to a minute and a half after its end, as it was before the questions ahead.

## How it was attacked

A second reader read the fix and found no fault in it. Their comparison with the dispatcher from before the questions ahead had only one page in each history, and is on [W23's page](w23-a-long-group-interval-outside.md#how-it-was-attacked).
