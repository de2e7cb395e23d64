# N21: a redirect to a login counted as a notification

Area: Rules and the pager

## How it showed

A webhook answered 302. The POST became a GET without a body, and the login page's 200 was recorded as success.

## The cause

Alertmanager follows redirects by default, and the pager kept that.

## The fix

An integration follows redirects only if its `http_config`, or else the global one, says `follow_redirects: true`. Otherwise the redirect is a failure, which is shown and tried again. The parsed configuration cannot tell a default from a choice, so the text is consulted.

## The tests

`TestARedirectToALoginIsNoNotification`, in `internal/pager/receiver`, is the case that showed the bug. It and `TestRedirectsAreFollowedOnlyWhereTheConfigurationSaysSo` failed on the code from before the fix.

## What it cost

A receiver that relies on a redirect, even a 307 or 308, fails until its configuration says so. The changelog warns of that.

## What failed first

Nothing.

## How it was attacked

A second reader ran the case that showed the bug again, and it passed. Nothing else was tried.
