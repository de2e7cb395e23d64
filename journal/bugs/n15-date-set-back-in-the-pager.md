# N15: when a wrong date was set back, resolved alerts paged again and expired silences muted

Area: Clocks

## How it showed

The date was a day ahead, and was then set right. An alert that had been resolved paged again and again, though it was not listed. A silence that had been expired muted a real alert.

## The cause

Both had their end in what was now the future. The API knew from their last change that they had ended, but the plan compared only with the time.

## The fix

The plan takes an alert for ended if it was stored as resolved, and that moment is over 5 s in the future. A silence that was stored as expired mutes nothing while its end is in the future. What the log stores has not changed.

## The tests

`TestAResolvedAlertStaysResolvedWhenTheDateIsSetBack` and `TestAnExpiredSilenceMutesNothingWhenTheDateIsSetBack` are the two cases that showed the bug in the plan. Both fail without the fix.

## What it cost

Such an alert is kept until its date comes, because the log refuses to forget it sooner.

## What failed first

Nothing.

## How it was attacked

By letting the same alert fire again after the correction, which must page.

A second reader ran the first cases again. Those in the plan passed. So did the one on a real process, in which only the real alert paged. But its pagers first waited for ten minutes, which is [K21](k21-pagers-wait-after-a-correction.md), and is fixed.
