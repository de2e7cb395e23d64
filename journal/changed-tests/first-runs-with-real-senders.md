# The first runs of the stories with real senders

These stories were new, and [their first runs](../promise-check-with-real-senders.md) failed where they demanded what was never promised. Their writer changed them as follows. Later runs took new seeds.

| Seeds | Demanded | Demands now |
|---|---|---|
| 961000 and six more | That no series with a label `pod` has points that no sender took. `ALERTS` has such points | The same of all other series |
| 961002, 961023 | That the loss of one of three nodes in three zones brings no notice, and delays no page beyond 150 s. That node is a zone, for which a notice is the design | The same of one of four nodes, which is not a whole zone. The zone's stories keep three nodes |
| The same two | That a pod born after the failure pages within 27 s. [A new series waits](../../docs/rules.md#while-a-tenant-is-held) like one that has never been seen | 27 s without a deploy. `real-node-deploy` keeps the deploy and allows 150 s, which the guarantees now list as a missed target |
| 961007, 961026 | Pages within 150 s of a cut's end, a figure that we had made up. They came after 160 and 168 s | 197 s: a horizon for the sender's next try, one for its backlog, and the usual 17 s |
| 961022, 961030, 961051 | A pod's page within 27 s unless its sender was cut off. Each late page came 60 to 65 s after the fault, as a request that hung at the dark node timed out | 27 s if the pod's points could all be read within the lateness of its window, which a reader now records. That is stricter for a sender that is cut off. Otherwise 150 s |
| 961006 | That a release at the very moment a majority returns ends the wait for a source. It was not yet listed as silent, and the release did nothing | That the notice comes within 150 s, and a release then ends the wait. Pages are also judged beyond a group that is still held, where they had all counted as false |

Nothing changed in what counts as a false page, a lost page or a lost point.
The hub also got a fixed hardware address. Before, a new machine could change it, and the nodes' probes then failed for half a minute.

Second reading: agreed, from this table. Several rows loosen a page's time, and none a promise. The second and third hide missed targets from those stories, so the guarantees list both as missed.
