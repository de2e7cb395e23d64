# P12: a deletion that its client had given up was carried out on the name's next tenant

Area: Old copies of the catalog, and late calls

## How it showed

A deletion timed out at a paused node, and was repeated at another. The name was used again. The first node woke, read its request, and deleted the later tenant. A dashboard went the same way.

## The cause

A node acted on a request although the end of its connection lay just behind it, and a tenant was deleted by name.

## The fix

Before a change is served, and again when its body has been read, the node looks whether the client has hung up. A tenant's deletion also catches up with the catalog, binds itself to the generation that it finds, and looks once more. Detecting the pause would have needed a threshold, and refused clients that still wait.

## The tests

`TestAChangeThatItsClientGaveUpUndoesNoLaterOne` is the first story, with eight such requests of each kind to make the race likely. It failed with the binary of 18c2b0d, and passes now. The second checker's story `stale-request`, which first showed it, held when we ran it once more.

## What it cost

A system call or two for each change, and one call to the catalog for a deletion of a tenant.

## What failed first

Nothing: the first version passed.

## How it was attacked

Only by reading. A proxy that keeps its connection open after its own client has gone looks like a client that still waits, and so does one whose hanging up is lost in a cut link.

A second reader left other changes at a paused node of three: an edit and a deletion of a rule group, settings, a pager's configuration, and a dashboard with a small body and one of 20 kB.
Each came with a length and, if it had a body, in chunks, and the connections were closed or reset. In three rounds none undid the later change. They did not try TLS, or the proxy above.
