# T1220: one slow node keeps two right ones out of service

Area: Clocks

## How it showed

An outside test of the fixes to the clocks found it. No release had it.

Three nodes and a sender are an hour slow, and each node gets one request. Two nodes are restarted with the true time, and the sender is set right. Both right nodes stayed not ready, and the slow one answered 503. No write was taken in 160 s, against 33 by 1a1dfa2e. Six minutes did the same.

## The cause

`agreement.resistLeap`, of commit ed9b8002, disputed a majority's leap while senders had agreed with an earlier clock. That word never aged. The right nodes were out of service, so no sender could speak for them.

## The fix

The rule that was broken: a correction of most clocks must be followed. The dispute is undone, and a majority of clocks moves the time forwards at once, as in 1a1dfa2e. Letting the senders' word lapse would only have shortened the outage. The fixes of T601 and T602 do not need the dispute, and stay.

`TestOneSlowNodeDoesNotShutOutTwoThatWereSetRight` shows it. The earlier test of a correction had no senders under the slow clocks.

## What it cost

Most nodes that restart with a fast clock move the time again. Rules follow the senders, but queries that name no time find no data. That is part of [A33](a33-a-cluster-that-starts-with-its-clocks.md).
