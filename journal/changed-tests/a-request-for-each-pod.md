# A host that sends a request for each pod

The case "the same, by instance" of `TestASourceOfOneMachineIsKnownAsSuch` wanted `memory{instance="a", pod="web", image="x"}` and `memory{instance="a", pod="db", image="y"}`, in two requests, to be one machine.

Two hosts that share an `instance`, each with a pod and a label of its own, send the same. Taking those for one pages falsely ([T860](../bugs/t860-hosts-with-pods-pass-for-one.md)). The case now also has the host's `up`, which shows that neither label is on all its series. Without it, the shape is a case of `TestHostsThatShareTheNameInInstanceAreSeveral`.

## The second reader's verdict

Someone who did not write the change has read it. The old case asked for a verdict that its labels cannot give, and both shapes are still asserted.
