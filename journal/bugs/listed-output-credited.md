# A `TXID:INDEX` line had no effect on an ordinary output

**Found by** an independent tester (a model).

**How it showed.** Sweeps of listed bech32, P2SH-SegWit and legacy outputs were credited, unless their addresses were listed too.

**Cause.** `sender` is the outpoint only if the input shows no script.

**Fix.** From protocol version 4 the memo always names the spent output; see [own-coins-credited.md](own-coins-credited.md), which also has the cost.
Making the outpoint the `sender` of every old output would have been smaller, but would credit the sweeps of exchanges that list only addresses.

**Tests.** `spent_output_is_a_sender_whatever_its_script`, and `payment_from_a_listed_output_or_key_is_internal` for the service.

## Still open: unlisted change, and MWEB coins

No rule over the chain's data can recognize these two.

- A withdrawal has two outputs to unlisted addresses: the customer's, and the wallet's change. Either may later pay a watched address. The two cases have the same blocks, and one is a deposit. Treating both as internal would lose that deposit.
- A payment out of MWEB names no input, by that extension's design. The exchange's own and a customer's look alike.

Only the exchange's wallet knows. The guide shows how to keep change listed. The service could instead ask the wallet about each transaction, which would make crediting depend on a connection that it does not have.
`open_defect_sweep_of_unlisted_change_is_no_credit` shows the first.
