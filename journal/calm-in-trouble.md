# Trouble makes less work

Area: Tenants, strangers and overload

To come.
