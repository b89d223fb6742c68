# A second verifier, from the specification alone

**Problem.** `pawl verify` shares its encoding and hashing code with the node, so a mistake in that code, or a rule that the
specification omits, passes every Rust test. An exchange that writes its own verifier would find it first.

**Method.** `typescript/` was written from docs/protocol.md and docs/rpc.md, without reading any Rust source. Its BLS library
(@noble/curves) is not the node's. The first run agreed on all 60 vectors and on a live network's history: certificates, proofs, headers, draws and
handoffs. Changing each field of a proof, a handoff and a stake table in turn also gave no difference. The binary formats were specified exactly.

All differences came from 24 handwritten JSON notations (`test/notation.test.ts`); the vectors had none, being written by the Rust serializer.

| Where | Finding | Resolution |
|---|---|---|
| F3, repeated field | Unspecified. `pawl verify` printed `valid` for `"amount":"999999","amount":"1031"`. A caller whose parser keeps the first value would credit 999,999. | Unreadable, in the rule and in `pawl verify`. |
| F3, `Amount` | `pawl verify` accepted `"+1031"`, against the rule. | Fixed. The rule now also says that leading zeros are allowed. |
| F3, structures | `pawl verify` accepted a receipt written as an array, as serde does, against the rule. | Fixed. |
| F3, results | No precedence for an input that is both invalid and unreadable: Rust said 1, TypeScript 2. | Either is allowed. Both are refusals. |
| F3, `SignerSet` | "Fractional" did not say whether `0.0` and `-0` count. Both verifiers refused them. | Stated by notation. |
| F3, hexadecimal | `0X` was unspecified. Both accepted it. | Stated. |
| F17 | C2 needs `cohort_count`, which no record has. "Draws no seat" did not say what remains to check. | Stated. |
| F18 | The encoding, a byte order mark, and the content of the trusted record's file were unspecified. Both agreed. | Stated. |

**Choices.**
- `JSON.parse` rounds a header's `nonce`, and Node.js 20 gives a reviver no source text. lossless-json keeps the digits and detects repeated fields.
- One codec per type both reads JSON and writes Borsh, so each structure's field list is written once, and its TypeScript type is derived from it.
- The feed reads `pawl_getCheckpoints`, not `pawl_getDeposits`: only a complete receipt list shows that nothing was omitted.
- The feed asks one node at a time, and moves on after an empty page too. Otherwise a node that answers "nothing new" forever would stall it.

**Speed.** One proof with 6 signers takes 33 to 47 ms (3 runs of 20, on a machine at three times its core count in load). That is enough for 2 checkpoints/s.

## Version 2

The same method. The first run agreed on all 100 vectors and on a live network, including a change to each field of `handoffs` and `history`.
18 more handwritten notations gave no difference between the verifiers. The findings were all in the text.

| Where | Finding | Resolution |
|---|---|---|
| F6, `cohort_size` | An error: it had to be at least 1, but C5 gives 0. A literal verifier would refuse every record that version 2 draws. | 0 is valid in version 2 only, as in `pawl verify`. |
| F6, F7, F20 | "May be missing" did not say whether `null` is allowed for `time_ms`, the accumulator and `handoffs`. Both verifiers refuse it. | Stated. |
| F20, `handoffs` | No order. An audit needs none, but a verifier of one proof does. | Writers use ascending order. |
| L1 | The table gives `difficulty` to `minimum_stake` a default, but both verifiers require them in a record. | Stated. |
| F21, anchor | F16 stops at a wrong `parent_hash`, and F21 did not say which check is first. With F16 first, old keys could stop any stream that catches up. | The history proof is first. |
| F22 | "Before the first checkpoint of a record" would let a stream that resumes within that term continue. Version 1 records have no delay. | Any checkpoint of a version 2 record. |

The last two rows are this implementation's reading, and were not compared with `pawl deposits`.

**Choices.**
- The encoder refuses a version 1 value that has a version 2 field. A check in `verifyCertificate` would not suffice: an audit skips a second copy of a certificate by its hash, which does not cover that field.
- The cursor keeps its format version. Its two new fields are optional, and their absence is exactly a version 1 position.
- A trusted record with a time is the anchor of every earlier cursor, expired or not. That also protects a version 1 cursor, which never expires, for one more request per page.
- A pin also applies to the anchor. Otherwise an old cursor could not use the newest record after a long pause.
- The proof of the handoff before the anchor needs a certificate of the anchor's term (F20). If finality pauses exactly there, the last page waits for it.

**An upgrade on processes** (one manual run). Four nodes of 626f18d took 40 transfers, and that commit's feed stored a cursor at checkpoint 2. The binaries were replaced, and term 3 had version 2.
From that cursor the new feed delivered checkpoints 3 to 30 with 40 receipts, both with the genesis record and with the record of term 6 as its anchor. All seven draws verified, and so did a version 1 deposit from term 6.

## Version 3

The same method. The first run agreed on every vector, and on live networks of both work chains. The findings were in the text.

| Where | Finding | Resolution |
|---|---|---|
| F18 | It allowed only UTF-8, but `pawl verify` also reads UTF-16. | Stated, and read by both. |
| F21 | "Relies on signatures" was undefined. | Any offered certificate. Both verifiers agree on every valid vector. |
| F21 | The vectors' records expire a week after their fixed time. | The tests pass `--trusted-at`. |
| F22 | "Its first record with parameters" would stop a new stream at a change that precedes its trusted record. `pawl deposits` does not stop there. | The minimum starts at the trusted record's term. |

**Choices.**
- Each field names the first version that encodes it, and the encoder passes the version down. An announcement's parameters depend on the enclosing checkpoint's version, which appended field lists could not express.
- A history file is read twice: once to verify it, and once to deliver it. Only its hashes stay in memory, and the second pass compares them.
