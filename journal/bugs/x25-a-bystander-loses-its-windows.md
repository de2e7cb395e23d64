# X25: a healthy rule could lose its windows for a crash that was not its own

Area: Tenants, strangers and overload

## How it showed

A second reader of [X19](x19-a-crash-repeats-itself.md) let a process run out of memory in a rule, so that the Go runtime ended it. The next start set the rule aside, though the package promised that memory never does that. So did a crash in any goroutine that a rule had once started, such as that of a connection to another node, which then serves everyone. In a scenario, a breach of 30 s during the pause never paged. No release had this.

## The cause

The label of the goroutine that crashed was taken for proof, and a rule that is set aside passes over its windows for good.

## The fix

Only an overflow of the work's own stack is proof, or a second crash with no success between. After any other, the work is left alone for the same 5 minutes, but its error says that the blame is doubtful. A rule's group then waits, with the reason `bug`, and evaluates every window afterwards. All other work was only ever put off.

## The tests

`TestACrashThatMayBeAnothersIsDoubtfulUntilItRepeats` in `crashguard` lets real processes die in all three ways. The last part of the scenario `crashes-beside` in `ruler` has the breach. Both failed without the fix.

## What it cost

The other rules of that group wait too, for up to 5 minutes on each node that has crashed so.

## What failed first

Looking for `out of memory` in the last words. The runtime prints its message only to the standard error, and the file has just the stacks.

## How it was attacked

A second reader saw the test of `crashguard` fail without the fix, and read how the last words are parsed. That test uses the runtime's real words, so a Go release that changes them fails it, and words that are not recognized count as doubtful, which loses no window. They found nothing, and let no further kind of process die.
