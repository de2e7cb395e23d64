# X19: work that crashed one node crashed the next, and the next start

Area: Tenants, strangers and overload

## How it showed

[N1](n1-rocket-chat-templates.md) and [S1](s1-long-labels-in-blocks.md) each took node after node down, and each was mended where it arose. Nothing kept the next such bug from doing the same. With a panic put into one tenant's rule, its delivery, its pager, a seal or a snapshot, the tests below ended with their process. And three real nodes, built with a panic in one rule and restarted whenever they died, died 12 times in 25 s. The healthy rule beside it was never evaluated.

## The cause

All this work is tried until it succeeds, by every leader and after every start, and its input is replicated. Only queries and the pager's integrations recovered from a panic, and a node remembered nothing of why it had died.

## The fix

Such work now runs through `crashguard`, under a name that has its tenant.

**A panic fails only that work,** and the node goes on. The failure takes the way that others of its kind take already:

| Work | When it crashes |
|---|---|
| A rule | It is set aside for that window, and its alerts stay as they were. Its group goes on, and the tenant gets `TidemarkRuleSetAside` |
| An early pass | Its alerts wait for their own windows |
| The rest of a group's step | The group waits, with the reason `bug`, and passes over no window. `TidemarkAlertsDelayed` follows |
| A delivery, a pager's plan, a notification | It is tried again, and the alerts stay in the log |
| A seal, a merge, the writing of a snapshot's files | It is tried again, and the points stay where they were |

**Some crashes cannot be recovered from,** such as a stack overflow, or a panic in a goroutine that the work has started. The Go runtime now writes its last words into the data folder, and they have the name of the work as a label of the goroutine. The next start sets that work aside for 5 minutes, and for four times as long each time that it happens again, up to a day.

**The kernel kills without last words.** So while a node is over its `--memory`, it notes the seals and merges that are under way. If it dies with such a note on its disk, they are set aside in the same way.

A `kill -9` or a power cut leaves no last words, and those of a `SIGQUIT` are ignored. So neither can set a rule or a notification aside. Failures are logged with their tenant, once in ten minutes for each kind, and counted in `tidemark_crashed_work_total`. One that repeats raises [`TidemarkWorkCrashes`](../../docs/runbook.md#tidemarkworkcrashes).

## What it leaves

- A crash that cannot be recovered from takes each node that tries the work once, and again after each pause. A dying node cannot tell the others.
- A rule, a notification or a snapshot is not set aside when the kernel kills a node for its memory. Hundreds of rules are under way at any moment, and nothing tells the guilty one. A snapshot is what frees memory. Their memory is bounded instead.
- A goroutine keeps the label of the work that started it. If one that outlives its work crashes the node for another reason, that work is put off once, and says so. A rule then [loses no window](x25-a-bystander-loses-its-windows.md).
- An early pass and a group's shared query are work of their own, and still run a rule that is set aside. So such a rule can crash a node up to three times before each pause.
- The part of a rule's query that another node runs is [work of its own](x29-another-nodes-rule-crashes-again.md) there.
- Applying an entry of the log is not guarded, nor are the short parts of a snapshot that hold the shard's lock. Going on after a panic there could give wrong answers.
- A seal is for a whole partition, so the other tenants' points wait with it, in the replicas' own files. While a partition's snapshots fail, its nodes cannot trim their log, and refuse writes once that is full.

## The tests

The scenario `crashes` in `ruler`, `TestAPageIsSentThoughItsPlanAndItsFirstAttemptPanic` in `pager`, and `TestASnapshotSealOrMergeThatPanicsNamesTheTenantAndKeepsThePoints` in `shard` each ended with the panic when the guard was taken out.
The tests of `crashguard` let real processes die of a stack overflow, a helper's panic, and signals, with other work under way, and look at what the next start sets aside. The kernel's kill is a `SIGKILL` there, of a process that says that it is over its memory.

The three real nodes were run again. With the panic none died, and the healthy rule fired. With a stack overflow in its place, two nodes died once each in 130 s, where there had been 80 deaths. The rule stayed set aside through a `kill -9` of all, and the healthy one did not join it.

## What it cost

The data folder has two more files, which earlier releases ignore. Naming a rule's evaluation and setting its label took 0.48 to 0.62 µs and 8 allocations in three runs, which for 400,000 rules every 30 s is under a hundredth of a core. A seal or merge can be five minutes late if a node that is over its memory is killed for another reason.

## What failed first

On paper, a note on the disk before each piece of work. It cannot tell a crash from a `kill -9`, so a node that is killed often would have set healthy rules aside.

## How it was attacked

A second reader found four bugs in it, all fixed: [X23](x23-first-rule-blamed-for-the-batch.md), [X24](x24-crashed-recording-rule-pages.md), [X25](x25-a-bystander-loses-its-windows.md) and [X26](x26-a-panic-keeps-a-lock.md). They used scenarios, processes that die, and panics under locks.
They read how a snapshot, a seal and a delivery end after a panic, and found no way to a short answer or a replica that differs. They did not run the three real nodes again, and nobody has yet had the kernel kill a node for its memory.
