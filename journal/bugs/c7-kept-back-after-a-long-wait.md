# C7: a refusal was kept back from a sender that had already waited in the kernel

Area: Tenants, strangers and overload

## How it showed

A second reader found this in the fix of [C4](c4-senders-that-ignore-retry-after.md), before any release had it. In fake time, a write that had lain unread in the kernel was still kept back for 4 s. After 8 s there, that is an answer after 12 s, where 10 are promised, and most senders have given up.

## The cause

The 4 s were counted from when the handler began. A node that keeps refusals back is short of processor time, which is just when requests lie unread.

## The fix

They count from the request's arrival, as a write's 9 s do.

## The tests

`TestARefusalIsNotKeptBackFromASenderThatHasWaitedInTheKernel` in `intake` is the first case, and failed without the fix.

## What it cost

One more system call for each refusal that may be kept back.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix, and found nothing more by reading. The age is that of the request's latest bytes, so it is never too great, and at worst a refusal is kept back as before.
