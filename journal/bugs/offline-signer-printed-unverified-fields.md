# `pawl stake sign` printed a key and a fee that it did not sign (N90, N91)

**Found by** an independent tester (a model). With another lock's witness in input 0, the offline machine printed that lock's signing key. With a lower `witness_utxo`, it printed a fee of 1,840 units and signed one of 40 coins.

**Cause.** The summary came from PSBT fields that no signature covers. The wallet signs for the amount in `non_witness_utxo`, and the registration is fixed only by the script of the spent output.

**Invariant.** Everything printed follows from the unsigned transaction by hashes. `summarize_psbt` is the only source of the fee, the key and the lock.

- An input's amount comes from its parent, whose hash must be the outpoint's. A parent may be absent only where the signature covers every amount: one SegWit input, or only Taproot inputs.
- A wallet that has the parent completes the input and signs for the true amount, so its result is compared with the summary too. The test found this with a wallet that has the blocks.
- The script of input 0 is rebuilt from the registration, and must be the one that the input spends.

**The same mistake elsewhere,** all fixed with it:

- A `lock_time` below 500,000,000 is a block height. It was printed as a date before 1986, and would have locked the coins for good.
- A registration for another owner was printed as the stake's key, although that stake never counts.
- A later output with the lock's script was called stake, and only output 0 is.
- A `sighash_type` other than `ALL` is refused. Litecoin Core 0.21 refuses it itself.

**Cost.** A file with several inputs, from which a tool has stripped the parents, is refused.

**Test.** `altered_psbt_is_refused_or_changes_neither_the_summary_nor_the_signature` alters each input of the three files in ten ways, for a wallet with and without blocks. fac1b692 accepts 15 of these with a changed result.
