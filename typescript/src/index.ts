export { auditObjects, type AuditResult } from "./audit.js";
export type { Codec, Hex } from "./codec.js";
export { Committee, verifyParentLink } from "./committee.js";
export { verifyDraw } from "./draw.js";
export {
  ConfirmationDelayError,
  ConflictError,
  ExpiredError,
  InvalidError,
  RecoveryError,
  UnreadableError,
} from "./errors.js";
export { type DepositBatch, type FeedOptions, streamDeposits } from "./feed.js";
export * from "./formats.js";
export { type AuditObject, parseObjects, parseRecord } from "./input.js";
export { parseJson } from "./json.js";
export { ChainParameters } from "./parameters.js";
export { RpcError } from "./rpc.js";
