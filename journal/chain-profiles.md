# A network is a profile that the chain id covers

## Problem

`Network` was an enum of six chains, with `match`es in five crates. A trial beside DigiByte needed three constants changed in the source, and then passed 22 of 25 tests.

## Decision

A `Profile` holds the constants, and the six built-in networks are TOML files that the same parser reads. The enum keeps its six variants and their one-byte encodings, and gains `Custom`, whose encoding is the byte 6 and the profile. So no released chain id changes, and the preimage still has the network at a fixed position, from which `pawl verify` reads addresses and units.

| Question | Choice | Rejected, and why |
|---|---|---|
| How does a genesis name a file? | It contains the profile. | A path: the genesis would no longer be one file, and could silently change its meaning. |
| Does the chain id cover all fields? | Not those of `[node]`. | Covering all: a soft fork adds a template rule, as MWEB did, and an upgrade raises the least peer version. Either would have needed a new genesis. |
| Where does an exchange get the profile? | From its own `--profile`. Nodes report only a hash, which must match. | From `pawl_getWorkChain`: a node that swaps the two Base58 versions makes the service watch P2SH scripts for P2PKH addresses. A payment to such a script is unspendable, and would be credited. |
| How does it reach the address parser? | `--profile` selects one network for the process. | A parameter: it would pass through the spreadsheet reader, the registry and each subcommand, for a value that cannot vary within a process. |
| `Arc` or `&'static`? | A leaked reference, so `Network` stays `Copy`. | `Arc` would have changed every function that copies one. Only an operator's file or a verified preimage creates one. |

A profile is compared with a node, because most mistakes are well-formed. `validateaddress` shows each prefix, and 32 headers show the work hash: on regtest one header meets the target by chance half of the time. A wrong magic and an old peer version both look like a closed connection, so the check retries with the node's own version.

## What has run

Neither Debian 12 nor conda-forge has `bitcoind` or another fork. The guide's test therefore replaces the Bech32 prefix and the magic in a copy of Debian's `litecoind`. That is a chain which no built-in profile can serve, but it shares Litecoin's block 0, Base58 versions and consensus. Bitcoin's three profiles are compared with the constants of the `bitcoin` crate, and have not run beside a node since this change. `work_hash = "other"` has not relayed a block.

Coinbase maturity stayed a constant. A longer one only delays spending, and a field would have reached the ledger, the recovery and the node's page for no known chain.
