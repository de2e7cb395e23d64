# Ports of a name that may be a gateway's

`TestAddressesTellHostsOfOneNameFromOneHostsExporters` wanted `x:9101` and `x:9102` from one address to be one host, while the marked test of T722 wanted them to be two. They are [now two](../one-host-or-many.md), which `TestPortsAreOneMachineOnlyIfTheirNameIsKnownAsOnes` asserts.

Both cases with those ports now have node_exporter's in place of the first, so they still differ in nothing but the address. The marked test has what is left of T722.

## The second reader's verdict

Nobody has read it yet.
