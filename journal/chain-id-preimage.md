# A new feed hashes the genesis to the chain id

Replaces the check of `feed-asked-one-node-for-recovery.md`.

**Problem.** A new feed asked its nodes whether the chain continues a halted one. A link proves that it does, but "no link" proved nothing, so nodes without an honest one among them could make it skip every deposit before a recovery.
The delay of a version 1 chain is in no record, so it was also the nodes' word. The Rust stream and the TypeScript feed did not ask for it at all, and accepted an upgrade that shortened it.

**Invariant.** Both facts come from bytes that hash to the trusted chain id. The domain at their start tells a recovered chain from a first one.

| Option | Result |
|---|---|
| The node sends the genesis as JSON | Each verifier would need the encoding of every genesis version, and memory for a million accounts. |
| The node sends only the first fields and a SHA-256 midstate | Proves nothing: a midstate replaces a prefix, and the fields are in the prefix. |
| A flag in the records of version 5 | Short, but no help for the chains that exist. |
| The node sends the hashed bytes in pages | Chosen. A verifier hashes them in constant memory, and parses four fields. It is about 150 bytes for a recovered chain, and otherwise 40 bytes per account, once per new feed (calculated). |

A node drops the accounts of its genesis from memory, and parsing the file takes seconds. A client must not be able to cause that, so a node with RPC stores the pages at its first start.

Every node is asked concurrently. One that sends pages forever then delays nobody.

## The TypeScript feed's timeout

One timeout of 12 s covered all receipts of a checkpoint, up to 32 pages of 1.2 MB. Below about 3 MB/s (calculated), the feed would start that checkpoint again forever.
A timeout per request alone would let a node send one receipt every 11 s, so the feed also requires full pages, as the Rust stream does.
