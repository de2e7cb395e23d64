# One admission controller

Area: Tenants, strangers and overload

The design is in [the docs](../docs/sharing.md#when-the-processors-are-short). Its measurements follow.
