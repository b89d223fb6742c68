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
