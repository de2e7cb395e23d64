# N7: forty seconds after a start, a backlog shut the window for writes

Area: Tenants, strangers and overload

## How it showed

In a model of a saturated node with a backlog of 30 s, throughput fell from 250% of the usual rate to 16%, and stayed there. On real processes it was milder.

## The cause

A surging tenant gets a quarter of the window for writes, except in the first 40 s, when nobody has a usual rate yet. But a tenant that is kept waiting on a saturated node learns no usual rate. So when those 40 s were over, everyone counted as surging. The window follows what the node has lately finished, and shrank to its floor.

## The fix

The 40 s begin only once writes have stopped waiting: each delay in the first 20 s starts them again. Letting a saturated node learn usual rates instead would make any flood usual.

## The tests

`TestABacklogAfterAStartIsWorkedOff` in `scheduler` is the first case. It failed without the fix, and now works the backlog off in 40 s.

## What it cost

A flood that begins within 20 s of a start has the whole window for as long as it keeps writes waiting. Other tenants' writes may then take a second, and not a quarter of one.

## What failed first

Nothing.

## How it was attacked

The existing tests of floods that begin later, and of one that lasts half an hour, pass unchanged.

A second reader ran the first case again in the model, and it passed. By reading, what the fix leaves makes writes slow, and a refused write still holds its watermark.

Later the case on real processes was run again: three nodes on one core, with 30,000 agents that return after a minute. The backlog was gone 45 s after the start, with no point lost and no false page.
In an earlier run, compilers and tests shared that core. The backlog was then not gone after 200 s, though nothing was lost either. The case asks for a core of its own.
