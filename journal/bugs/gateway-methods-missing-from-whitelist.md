# Seven of the gateway's methods failed under the guide's whitelist (N77)

**Found by** an independent tester (a model), with `gateway_methods_missing_from_whitelist.py`.

**Cause.** The gateway had its own list of methods, and the test that compares the sources with the guide did not read its crate.

**Fix.** The list is beside the driver's, the guide has a row for it, and the test reads the gateway's sources.

**Rejected.** Checking these methods at the start. A pool whose software calls none of them would stop at its upgrade.

**Cost.** None.

**Test.** `list_of_methods_equals_those_of_the_sources_and_the_manual`.
