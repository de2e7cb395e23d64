# C9: a silence that was made after a step of all clocks muted nothing

Area: Clocks

Harm: Lost pages

Cause: Wrong clocks

**This bug is open** for a client whose clock differs from its node's machine. A start within a step is now refused.

## Known issue

If amtool's clock differs from that of the node's machine, its silence begins early or late. If one node's machine is ahead, a silence that is planned there for the time that machine shows, to within 5 s, mutes at once.

## The refusal

While a node's machine and the cluster's time differ, a silence whose start lies between the two, and over 5 s from both, gets 503. The message says to leave out the start, or to try again when the clocks agree.
That settles the first row of [the table below](#what-is-left), for steps in both directions. An edit that keeps a stored silence's start is taken, or nobody could extend a silence meanwhile.

A machine that stays wrong refuses such starts for as long as it does. Other nodes take them.

A start at what the machine shows still begins at once, which is the third row. Refusing it too would settle that row. It would also refuse every `amtool silence add` for up to ten minutes after a step of all clocks, to spare a silence that
is planned for the very seconds that one wrong machine shows. So that guess was kept, and it is a choice, not a case of two histories.

`TestASilenceThatIsMadeAfterAStepOfAllClocksMutesAtOnce` has the refusal and the edit, with real processes.

## Two histories

No node's machine has stepped, and a silence arrives that begins in an hour. In the first history the client's clock has stepped an hour ahead, and it means the present: it must mute at once. In the second the client plans a silence for then: it must not.
The request says nothing of the client's clock, so the two are alike byte for byte, and refusing would refuse every planned silence. `TestASilenceFromAClientThatAloneHasSteppedIsNotLeftPending` is the marked test.

**The second reader's verdict,** by reading: the refusal and the two histories stand. The known issue left out the third row, which is a guess that can lose a page, and now has it. That row has a fix, so the page does not get `Fix: none`. A silence that begins late pages falsely too.

## As it was closed

**[What is left](#what-is-left) is a [limit](../../docs/guarantees.md#3-late-data-never-pages-and-a-real-page-is-never-missed).**

## How it showed

`tidemark-lab verify --items` once gave false pages when the machine's own clock stepped. [K28](k28-restart-after-a-step-of-all-clocks.md) could not reproduce them, since it stepped the nodes' clocks and not the client's.

We built both programs with a `time.Now` that steps forwards by 95 s, at the same moment in every process, and leaves monotonic time alone. `--items --faults none --seed 25` then had 25 false pages with no fault at all. Each was a silence that did not mute its alert.
We do not have the record of the first case, so we cannot say that its pages were of this kind.

## The cause

The UI, amtool and `verify` begin a silence at once by naming their own time. After a step forwards, a node keeps the old time until senders have agreed with the new for 30 s, or for 10 minutes if there are none. To the pagers such a silence began in the future.
It was acknowledged and listed as `pending`, and its alerts paged. The senders of `verify` never agree with a step, so there it lasted.

## The fix

While a node's machine is over 5 s ahead of the node's time, a silence that begins within 5 s of what the machine shows begins at once. The client has made the same step, so it means the present. The silence ends when it says.
The machine's clock is also taken as it was when the request's headers arrived, so it does not matter how long the request waits for its body, or for its turn at the node. And the UI no longer names a start, just as `tidemark silence` names none.

Beginning every silence at once that the machine takes to have begun would let one wrong clock start tomorrow's maintenance window today.

## The tests

`TestASilenceThatIsMadeAfterAStepOfAllClocksMutesAtOnce` in `test/cluster` fails without the fix. It also demands that silences for other times do not begin. The run above had no false page with the fix.
`TestASilenceThatWaitsAtItsNodeAfterAStepOfAllClocksBeginsAtOnce`, beside it, sends the body 8 s after the headers, and fails if the start is compared with the clock only then. The UI's form is tested in a browser, but not across a step.

That run still had 600 of `stray-item`, which were the checker's own. It ended alerts by the stepped clock, and judged them by the run's time. [It now dates its items by the run's time too](../changed-fault-tests.md#items-go-by-the-runs-time).

## What it cost

If the step turns out to be wrong, such a silence lasts longer by the step. It used to mute for as long as was asked, but that much later.

An alert that a client ends by the stepped time still resolves only when the node's time gets there. A silence that is posted to a node whose machine has not stepped is still `pending`, as any from a client whose clock is ahead.

## What failed first

K28 guessed that the silences had ended early. They last two days.

## How it was attacked

A second reader took the fix out, and its test failed because the silenced alert paged. With the fix it passed under the race detector. The run with a stepped `time.Now` was not repeated, and the rest is by reading.

`tidemark silence` names no start, and never had the bug. The start is only ever moved back to the present, so no silence is refused or expires sooner for it.
Two narrow cases remain. A request that is over 5 s on its way is `pending` as before. And if one machine alone is an hour ahead, a silence that it is sent for an hour from now, to within 5 s, mutes at once.

Going by the headers alone failed a client that reads its clock after it has sent them, which is [C49](c49-a-silence-whose-start-follows-its-headers.md). That reader agrees with the argument below, and only read the UI's change.

## What is left

Three tests in `internal/heartbeat/nodetime_test.go` assert the limit, one for each row below.
They post no silence, and put the question by which the API decides whether a start means the present.

No fix is possible for a client that names a start, as amtool does. The request has only that time, and says neither what the client's clock showed nor when it was sent. In each of these pairs, every node sees the same clocks and the same request:

| The nodes see | It must mute at once, or there is a false page | It must not mute yet, or a page is lost |
|---|---|---|
| Machines that are an hour ahead, and a start 6 s before what they show | The client shares the step, and its request took 6 s | The client's clock is right, and it plans a silence for 59 min 54 s from now |
| No step, and a start in an hour | The client's clock has stepped before the machines' | The client plans a silence for then |
| One machine that is an hour ahead, and a start at what it shows | The client has stepped with it, before the other machines | That machine is wrong, and the client plans a silence for then |

So the 5 s only choose which of the two is served. A longer bound would pass the marked test, and start more planned silences early by the whole step.
Holding the pages back until the nodes follow the step, or give it up, would not do either. A machine can stay wrong for good, and the alerts would then be held for the whole step, which is what muting them does.

Second reading: agreed. The request says nothing of the client's clock, so each pair is one history to the nodes. The UI and `tidemark silence` name no start, so ordinary use is safe.
