# A sweep with a pay-to-pubkey first input was credited

**Found by** an independent tester (a model).

**How it showed.** An outsider paid a little to `<key> OP_CHECKSIG`, with the key of a deposit address. The wallet lists that output under the address and sweeps it. When it was input 0, the whole sweep became a credit.

**Cause.** Only outputs with a receipt were recorded. For any other, the last push of the input was taken for a redeem script, and here that is the signature.
The same mistake has a second form, which needs no public key: the node's wallet spends from the P2PKH, P2WPKH and P2SH-P2WPKH addresses of each of its keys, and the exchange lists only one of them.

**Options.**

- In the service: fetch each transaction and its parent, and check them against their hashes. That needs a new RPC method and two calls per deposit, and a node could still deny a parent, since nothing proves that it precedes the anchor.
- Another `sender`: one value cannot be both the output and each address of its key.
- A new field of the receipt: every verifier and client would need a new format.

**Fix.** Receipts are certified, so the rule changes with protocol version 4, and earlier terms execute as before. P2PK outputs are recorded. The memo, which was empty on these chains, names the spent output and the hash of its key.
`list_senders` turns that into the entries of an address list that identify the payer, and the service calls a transfer internal if any is watched. The key must be one of which `sender` is an address, so a miner cannot hide a customer's deposit by adding the exchange's key to an input.
A bare multisig output belongs to no single key, and no stock wallet selects it. It is recognized by its `TXID:INDEX` line.
So is a P2PK output that became final before version 4: nodes that executed it then have no record of it. An independent tester (a model) showed that case, and listing the wallet's outputs is now a step of the upgrade.

**Cost.** Up to 107 more bytes per receipt beside a Bitcoin-family chain, with a one-digit index, and a `memo` that is no longer empty. An existing network must approve version 4, and its verifiers must be upgraded first.

**Tests.** `each_address_of_a_key_is_a_sender_of_each_of_its_outputs`, and `version_3_takes_the_signature_of_a_p2pk_input_for_a_script` for the old history.
