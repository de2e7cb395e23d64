# How long a notification may take

Date: 2027-01-10. Status: current.

Every attempt ended after 15 s. A mail relay that greets after 20 s got no mail, and one that answers after 20 s got five in 80 s (E340, E400). Alertmanager sent each one.

| Option | A receiver that takes 20 s | One that takes 90 s | One request that is never answered |
|---|---|---|---|
| 15 s, as before | No page, or pages without end | The same | The page is 16 s late |
| 15 s, doubled after each timeout | Two messages | Four | 16 s |
| A whole `group_interval`, as in Alertmanager | One | One | Five minutes |
| A minute, doubled up to the `group_interval` | One | Two, with one ID | A minute |

The figures are by arithmetic, for the default `group_interval`. The last option won. A webhook's own `timeout` counts from the first attempt. A peer that dies while it owes an answer is found by TCP's probes within 20 s.

The 15 s had a second job. They ran from before the log confirmed the leadership, so a node that had been paused sent nothing stale. That is now a lease of 15 s, which every write to the receiver checks, and which the log renews.

## The cost

A receiver that hangs holds its attempts' memory and its eight places four times as long, or more. That first kept other receivers' pages back (G202), and outlasted an edit (G204). A new leader still waits only 20 s for the old one's attempts, so a slower receiver can get a message twice when the leadership moves, with the same ID.
