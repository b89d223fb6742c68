# A final payment from MWEB coins was unknown

**Found by** an independent tester (a model). The hash of a paid withdrawal went from `pending` to 1004, like that of a double-spent one.

**Cause.** A block has no transaction with that hash. It merges such payments into its extension block, which pawl did not read.

**Fix.** Litecoin Core 0.21.2 to 0.21.5.8 identify such a payment by the BLAKE3 hash of its first kernel, and the extension block keeps the kernels. The mirror indexes their hashes beside those of transactions, so the payment is `mined` and then `final`.
Nothing that is certified reads them, and an extension block that cannot be decoded stops nothing.

**Limits.** Blocks that became final under an earlier release are [indexed later](mined-peg-out-unknown-after-an-upgrade.md). The source of Litecoin Core 24 hashes the whole MWEB transaction, which no block keeps; that version was not run.

**Cost.** The `blake3` crate, one index row per kernel, and two more decodings of each block.

**Tests.** `payment_from_mweb_coins_becomes_final_and_is_never_unknown` with `litecoind`, and `optional_fields_are_skipped_and_a_truncated_block_has_no_result`.
