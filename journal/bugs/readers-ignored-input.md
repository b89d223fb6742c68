# Four readers ignored or misread a part of their file (N26, N32, N33, N34)

**Found by** an independent tester (a model).

| Id | How it showed | Cause | Now | Test |
|---|---|---|---|---|
| N26 | Of an `importmulti` request, 1 coin of 3 was credited. | Objects without a known member were skipped, and so was `change_descriptor`. | Each element must yield a descriptor, and an unknown member with a key or an address is an error. `change_descriptor` is read. | `export_is_read_whole_or_refused` |
| N32 | `compare` said to book everything again. | Any first line with `transaction_hash` was a header, and only LF ended a line. | A header has no hash, and CR ends a line. | `keys_are_read_as_database_clients_print_them` |
| N33 | Rows of `txid,vout` in `--own-addresses` registered the hash as an address. | 64 hexadecimal digits are an address, and other columns are skipped. | In a list of own addresses, they are an error beside a number, unless they have `0x` and the header `address`. | `own_output_in_two_columns_is_an_error` |
| N34 | A commented line of the token file was a token. | That reader had no comments. | Tokens, webhook keys and descriptors share `iter_content_lines`. | The check of the token file in `http_api.rs` |

**Invariant.** A reader skips text only if it cannot hold what the file is for. Otherwise the file is refused.

**Rejected.** Reading `txid,vout` as an output would misread `address,balance` on the built-in chain. Registering the address of a `scriptPubKey` would guess its role.

**Cost.** A token that starts with `#`, and an own list of hexadecimal addresses with a numeric column and no header, are refused.

**A regression of the first fix (N154).** Another independent tester (a model) showed that a member such as `"name": "Trezor (vault)"` passed for a descriptor, and stopped the service. Only a key or an address counts now.
