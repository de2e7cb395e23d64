# A slow node, and one that is only busy

The story `slow_machine` claims O17 once a node that shares its core "was found to be slow". It went by `/-/weight`, which falls for a node that is only busy too. Since c0089abf it also demands that `tidemark_weight` is under 1, which only a node that is slow beside its peers has.

## The second reader's verdict

**Stricter,** by reading. The old condition, the load, the faults and the 60 s all stay, and one more condition is added. The old claim could pass with no node found slow, so runs of it before c0089abf do not show O17.

The claim is still less than the promise. Nothing counts the slow node's leaders or reads, so it shows that the node asks for less work, and that the other promises hold meanwhile.
