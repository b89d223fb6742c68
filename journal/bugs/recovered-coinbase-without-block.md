# A coinbase that matured after a recovery was credited without its block (N53)

**Found by** an independent tester (a model), with `recovered_coinbase_credit_has_no_block.py`. The credit's `block_height` and `block_hash` were null at protocol version 5.

**Cause.** The ledger adds the block to a coinbase receipt when it executes that block. For blocks up to the anchor the receipts come from the genesis, and `read_immature_receipts` set no block.

**Fix.** It sets the block if the genesis has version 5 or later. The genesis format already had the field, and a node emits those receipts unchanged, so no version changes. `genesis check` also accepts a genesis in which no receipt has a block, as earlier releases built it.

**Cost.** `genesis new` of earlier releases gives another chain id for the same inputs, and their `genesis check` refuses the new file. A network that is already recovered keeps its receipts, which its chain id covers.

**Test.** `recover_network` in `crates/pawl/tests/testnet/work_chain/recovery.rs`.
