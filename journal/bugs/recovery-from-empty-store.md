# `pawl genesis recover` opened an empty store

**Suspected by** an independent tester (a model). The command refused a directory without a store, but initialized a store without rows and took it for a chain that halted at its genesis. Only a guard export that recorded a checkpoint made it fail.

**Fix.** It refuses a store without the genesis stake table, which every node writes at its first start. It has no cost.

**Limit.** A node that has started, but has no checkpoint, is still accepted, because a chain can halt at its genesis.

**Test.** `recovery_refuses_an_empty_store`.
