# Peers choose the keys of the hash tables

## Problem

For speed, the mempool, the ledger and the relay had moved from SipHash to foldhash, hashbrown's default. A sender chooses a recipient's 32 bytes freely, and a peer announces any short id.

foldhash calls itself only minimally resistant to flooding, and makes no claim against an attacker who observes timing or iteration order. Its seed comes from addresses and the clock.
A node answers requests for keys of the peer's choice for months under one seed, and their timing is visible. No argument for its safety was found, so it was not kept.

## Options

| Hash | Argument | Chosen |
|---|---|---|
| foldhash | None against an adaptive attacker | No |
| A universal hash, such as multiply-shift | Holds only while the key is secret, and a few observed collisions reveal it | No |
| SipHash-1-3 with a random key from the operating system | A pseudorandom function; the standard library's default | Yes |

`pawl-chain` and `pawl-dag-sync` no longer depend on hashbrown, so no table can take that default again.

## Cost

The engine thread of the signer, in µs per transfer, by the method of [engine-cost.md](../engine-cost.md):

| Run | foldhash | SipHash |
|---|---|---|
| 1 | 22.9 | 26.6 |
| 2 | 22.0 | 25.9 |
| 3 | 21.1 | 15.0 |

The machine became faster during the last run. The other two put the price at 17%. The largest tables then moved to the `siphasher` crate, which is compiled for the key's length.

The chain store's memtable and filters still use xxh3 with a secret seed. A memtable holds at most 64 MiB and is replaced every 8 s under load.
