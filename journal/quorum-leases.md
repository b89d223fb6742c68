# Leases that need 199 seats

Replaces the threshold of [signed-leases.md](signed-leases.md).
