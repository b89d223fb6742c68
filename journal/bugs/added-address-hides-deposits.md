# An added address hid its earlier deposits

An independent tester (a model) found it. After the promotion of an asynchronous standby, an instance with an older address file passed a deposit. The other instance then added the address
from the new cursor, and the committed credit was lost without a warning. An address that 0.3.0 skipped as a title would have been added in the same way after the upgrade.

**Cause.** An addition applied only from the cursor. The database cannot know whether it once had the address.

**Fix.** Each addition stores a pending rescan in its own transaction. The rescan covers the added addresses over the database's whole range, and starts at the first checkpoint that any node retains.
Rescanning only at a start was rejected: the newer file can also reach a running instance. So was asking the nodes for the address's deposits, since they could omit one.

**Cost.** Each batch of additions downloads and verifies the covered range again, beside crediting, and `--until-height` waits for that. An exchange that adds addresses continuously rescans continuously.
Deposits in checkpoints that every node has pruned, and on halted chains until a start with `--recovery-history`, only get a warning.

**Tests.** `added_addresses.rs`; `a_database_of_version_3_gets_the_deposits_of_a_skipped_address`, on databases that 0.3.0 wrote; `an_added_address_gets_its_deposits_of_the_halted_chain`.
