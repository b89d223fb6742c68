/** A chain with one signer and two checkpoints per term, and a mock node that serves it. */
import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hashWithDomain, type Hex, string, toBytes, u16, u64 } from "../src/codec.js";
import {
  type Certificate,
  type Checkpoint,
  Committee,
  type CommitteeRecord,
  hashCheckpoint,
  hashRecord,
  parseRecord,
} from "../src/index.js";
import { startNode } from "./mock-node.js";
import { readVector } from "./support.js";

const { longSignatures } = bls12_381;
const SECRET_KEY = new Uint8Array(32).fill(1);
const template = parseRecord(readVector("committees/v2-term-0.json"));

export interface TermOptions {
  /** The time of the term's checkpoints. A term with time 0 has version 1. */
  timeMs: number;
  delayMs?: number;
  /** Distinguishes the checkpoints of two chains. */
  round?: number;
}

export function signCheckpoint(checkpoint: Checkpoint): Certificate {
  const checkpoint_hash = hashCheckpoint(checkpoint);
  const message = longSignatures.hash(toBytes(checkpoint_hash), "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_");
  return {
    checkpoint,
    checkpoint_hash,
    signers: [0],
    signature: `0x${longSignatures.sign(message, SECRET_KEY).toHex()}`,
  };
}

export class MockChain {
  readonly certificates: Certificate[] = [];
  readonly chainIdPreimage: Buffer;
  readonly #chainId: Hex;

  constructor(private readonly terms: TermOptions[]) {
    const { timeMs, delayMs = 1000 } = terms[0] ?? { timeMs: 0 };
    // The fields of a genesis up to its confirmation delay.
    const fields = [
      u16.encode(timeMs === 0 ? 1 : 2),
      string.encode("mock"),
      u64.encode(1n),
      u64.encode(BigInt(delayMs)),
    ];
    this.chainIdPreimage = Buffer.concat([string.encode("pawl/genesis"), ...fields]);
    this.#chainId = hashWithDomain("pawl/genesis", ...fields);
    let parent = new Committee(this.getRecord(0)).getGenesisCheckpoint();
    terms.forEach(({ timeMs, round = 0 }, term) => {
      const record = this.getRecord(term);
      for (const nextRecord of [record, this.getRecord(term + 1)]) {
        assert.ok(parent);
        parent = {
          ...parent,
          version: record.version,
          height: parent.height + 1n,
          parent_hash: hashCheckpoint(parent),
          committee_hash: hashRecord(record),
          next_committee_hash: hashRecord(nextRecord),
          round,
          time_ms: BigInt(timeMs),
        };
        this.certificates.push(signCheckpoint(parent));
      }
    });
  }

  getRecord(term: number): CommitteeRecord {
    const options = this.terms[term] ?? this.terms.at(-1);
    assert.ok(options && template.parameters);
    const { timeMs, delayMs = 1000 } = options;
    return {
      ...template,
      chain_id: this.#chainId,
      version: timeMs === 0 ? 1 : 2,
      term: BigInt(term),
      first_height: BigInt(2 * term + 1),
      last_height: BigInt(2 * term + 2),
      members: [{ public_key: `0x${longSignatures.getPublicKey(SECRET_KEY).toHex()}`, seats: 1 }],
      seat_holders: [0],
      cohort_size: 1,
      time_ms: BigInt(this.terms[term - 1]?.timeMs ?? timeMs),
      parameters: timeMs === 0 ? null : { ...template.parameters, confirmation_delay_ms: BigInt(delayMs) },
    };
  }

  /** Returns the node's URL. Its history proofs use descendants. */
  startNode(context: TestContext, preimage = this.chainIdPreimage): Promise<string> {
    const getTerm = (height: number | null) => Math.floor((Number(height) - 1) / 2);
    return startNode(context, {
      pawl_getCheckpoints: ({ height }) => ({
        checkpoints: this.certificates
          .slice(Number(height) - 1, 2 * getTerm(height) + 2)
          .map((certificate) => ({ certificate, receipts: [] })),
        committee: this.getRecord(getTerm(height)),
      }),
      pawl_getCertificate: ({ height }) => this.certificates[Number(height) - 1],
      pawl_getChainIdPreimage: ({ page_index }) => ({
        data: `0x${preimage.toString("hex", 20 * page_index, 20 * (page_index + 1))}`,
        page_count: Math.ceil(preimage.length / 20),
      }),
      pawl_getHistoryProof: ({ height, trusted_term }) => ({
        committee: this.getRecord(getTerm(height)),
        accumulator_path: [],
        descendants: this.certificates.slice(Number(height), 2 * trusted_term).map(({ checkpoint }) => checkpoint),
        certificate: this.certificates[2 * trusted_term],
      }),
    });
  }
}
