# The simulation's truth, before a recording group's first window

Date: 2027-01-10. Status: current.

`TestSimulation` with seed 91138 reported a false page, on 9bd76629 too. The page was true: the load rose at 70.182 s, the recording group's window at 70.189 s saw it, and the alert was due at 82.456 s, when it began.

The truth of `Busy` takes the recording group's phase from its first evaluated window. The tenant was held before that, and an early pass paged, so the truth took a phase of 0 and missed the point by 182 ms.
It now takes the group's next window until there is a first, as the truth of every other alert does. No limit, seed or story has changed, and a group that has evaluated a window is judged as before.

## The second reader's verdict

Agreed. The old truth was wrong: a group's windows have one phase, and 0 was not it. The next window has that phase, and it says nothing of any alert, so the oracle takes no more from Tidemark than it did. The change can make a page due as well as excuse one.
