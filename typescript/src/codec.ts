/** Each codec reads one type from JSON (rule F3) and writes it as Borsh (rule F1). */
import { createHash } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import { assertValid, UnreadableError } from "./errors.js";
import { getField, getNumberText, isObject } from "./json.js";

/** `0x` and lower-case hexadecimal digits. */
export type Hex = `0x${string}`;

export interface Codec<T> {
  /** Reads a JSON value. `path` names it in an `UnreadableError`. */
  decode(json: unknown, path: string): T;
  /** Returns the Borsh encoding in protocol `version`, by default the newest. */
  encode(value: T, version?: number): Uint8Array;
  /** The value of a structure's field that the JSON omits. */
  defaultValue?: T;
  /** The first protocol version that encodes a structure's field. */
  firstVersion?: number;
}

export type Decoded<C> = C extends Codec<infer T> ? T : never;

export const MAX_SEAT_COUNT = 1024;
const NEWEST_VERSION = 5;

export const toBytes = (hex: Hex): Uint8Array => Buffer.from(hex.slice(2), "hex");

function throwUnreadable(path: string, expected: string): never {
  throw new UnreadableError(`${path}: expected ${expected}`);
}

function createUnsignedCodec(byteCount: number, getText: (json: unknown) => unknown, notation: string): Codec<bigint> {
  const limit = 1n << BigInt(8 * byteCount);
  return {
    decode(json, path) {
      const text = getText(json);
      if (typeof text === "string" && /^0*\d{1,20}$/.test(text) && BigInt(text) < limit) return BigInt(text);
      return throwUnreadable(path, `${notation} from 0 to ${limit - 1n}`);
    },
    encode(value) {
      const bytes = Buffer.alloc(8);
      bytes.writeBigUInt64LE(value);
      return bytes.subarray(0, byteCount);
    },
  };
}

function createNumberCodec(byteCount: 2 | 4): Codec<number> {
  const codec = createUnsignedCodec(byteCount, getNumberText, "an integer");
  return { decode: (json, path) => Number(codec.decode(json, path)), encode: (value) => codec.encode(BigInt(value)) };
}

/** Returns the codec of `byteCount` bytes without a length. */
export function createBytesCodec(byteCount: number): Codec<Hex> {
  const pattern = new RegExp(`^(?:0x)?([0-9a-f]{${2 * byteCount}})$`, "i");
  return {
    decode(json, path) {
      const digits = typeof json === "string" ? pattern.exec(json)?.[1] : undefined;
      return digits ? `0x${digits.toLowerCase()}` : throwUnreadable(path, `0x and ${2 * byteCount} hexadecimal digits`);
    },
    encode: toBytes,
  };
}

export const u16 = createNumberCodec(2);
export const u32 = createNumberCodec(4);
export const u64 = createUnsignedCodec(8, getNumberText, "an integer");
export const amount = createUnsignedCodec(8, (json) => json, "a decimal string");
export const hash = createBytesCodec(32);
export const publicKey = createBytesCodec(48);
export const signature = createBytesCodec(96);

/** An address with letters of both cases must have the checksum of docs/wallet.md. */
export const address: Codec<Hex> = {
  ...hash,
  decode(json, path) {
    const value = hash.decode(json, path);
    const digits = String(json).slice(-64);
    if (!/[a-f]/.test(digits) || !/[A-F]/.test(digits)) return value;
    const checksum = hashWithDomain("pawl/address-checksum", toBytes(value)).slice(2);
    const expected = value
      .slice(2)
      .replace(/[a-f]/g, (letter, index: number) => (checksum.charAt(index) >= "8" ? letter.toUpperCase() : letter));
    return digits === expected ? value : throwUnreadable(path, "an address whose letter case matches its checksum");
  },
};

export const boolean: Codec<boolean> = {
  decode: (json, path) => (typeof json === "boolean" ? json : throwUnreadable(path, "true or false")),
  encode: (value) => Uint8Array.of(Number(value)),
};

/** Returns the codec of a `u8` that JSON writes as the name with that index in `names`. */
export function createEnumCodec<const T extends string>(names: T[]): Codec<T> {
  return {
    decode: (json, path) => names.find((name) => name === json) ?? throwUnreadable(path, names.join(" or ")),
    encode: (value) => Uint8Array.of(names.indexOf(value)),
  };
}

const prefixLength = (bytes: Uint8Array): Uint8Array => Buffer.concat([u32.encode(bytes.length), bytes]);

export const string: Codec<string> = {
  decode: (json, path) =>
    typeof json === "string" && json.isWellFormed()
      ? json
      : throwUnreadable(path, "a string without unpaired surrogates"),
  encode: (value) => prefixLength(Buffer.from(value)),
};

/** Returns the codec of `Vec<T>`. */
export function createVectorCodec<T>(element: Codec<T>): Codec<T[]> {
  return {
    decode: (json, path) =>
      Array.isArray(json)
        ? json.map((item, index) => element.decode(item, `${path}[${index}]`))
        : throwUnreadable(path, "an array"),
    encode: (values, version) =>
      Buffer.concat([u32.encode(values.length), ...values.map((value) => element.encode(value, version))]),
  };
}

/** Returns the codec of `Option<T>`. */
export function createOptionCodec<T>(inner: Codec<T>): Codec<T | null> {
  return {
    decode: (json, path) => (json === null ? null : inner.decode(json, path)),
    encode: (value, version) =>
      value === null ? Uint8Array.of(0) : Buffer.concat([Uint8Array.of(1), inner.encode(value, version)]),
  };
}

/** Returns `codec` for a field that the JSON may omit. */
export const addDefault = <T>(codec: Codec<T>, defaultValue: T): Codec<T> => ({ ...codec, defaultValue });

/** Returns `codec` for a field that versions before `firstVersion` do not encode, and that the JSON may omit. */
export const addFirstVersion = <T>(firstVersion: number, codec: Codec<T>, defaultValue: T): Codec<T> => ({
  ...addDefault(codec, defaultValue),
  firstVersion,
});

type FieldCodecs<T> = { [K in keyof T]: Codec<T[K]> };

/**
 * Returns the codec of a structure with `fields` in the order written. `encode` throws an `InvalidError` for a value
 * that the version does not encode, because no hash would cover it.
 */
export function createStructCodec<T extends object>(fields: FieldCodecs<T>): Codec<T> {
  const names = Object.keys(fields) as (keyof T & string)[];
  return {
    decode(json, path) {
      if (!isObject(json)) return throwUnreadable(path, "an object");
      const decodeField = (name: keyof T & string) =>
        (Object.hasOwn(json, name) ? undefined : structuredClone(fields[name].defaultValue)) ??
        fields[name].decode(getField(json, name), `${path}.${name}`);
      return Object.fromEntries(names.map((name) => [name, decodeField(name)])) as T;
    },
    encode(value, version = NEWEST_VERSION) {
      const encodeField = (name: keyof T & string) => {
        const { firstVersion = 1, defaultValue } = fields[name];
        if (version >= firstVersion) return fields[name].encode(value[name], version);
        assertValid(
          isDeepStrictEqual(value[name], defaultValue),
          `${name} is set, but version ${version} does not encode it`,
        );
        return [];
      };
      return Buffer.concat(names.flatMap(encodeField));
    },
  };
}

/** Returns the codec of a structure that is unreadable with a field outside `fields`. */
export function createStrictStructCodec<T extends object>(fields: FieldCodecs<T>): Codec<T> {
  const codec = createStructCodec(fields);
  return {
    ...codec,
    decode(json, path) {
      const unknownName = Object.keys(isObject(json) ? json : {}).find((name) => !Object.hasOwn(fields, name));
      if (unknownName !== undefined)
        throw new UnreadableError(`${path}: unknown field ${JSON.stringify(unknownName.slice(0, 64))}`);
      return codec.decode(json, path);
    },
  };
}

/** Rules F6 and F7. Returns the codec of a structure whose `version` selects its fields, also the nested ones. */
export function createVersionedCodec<T extends { version: number }>(fields: FieldCodecs<T>): Codec<T> {
  const codec = createStructCodec(fields);
  return {
    ...codec,
    encode(value) {
      const { version } = value;
      assertValid(version >= 1 && version <= NEWEST_VERSION, `version is ${version}, expected 1 to ${NEWEST_VERSION}`);
      return codec.encode(value, version);
    },
  };
}

/** Throws an `InvalidError` unless `signers` holds distinct member indexes below `memberCount`. */
export function verifySignerIndexes(signers: number[], memberCount: number): void {
  for (const index of signers) {
    assertValid(
      Number.isInteger(index) && index >= 0 && index < memberCount,
      `signer index ${index} is outside 0 to ${memberCount - 1}`,
    );
  }
  assertValid(new Set(signers).size === signers.length, "a signer index is repeated");
}

/** Any number is readable as an index; one that is not a plain non-negative integer becomes NaN, which is invalid. */
const signerIndexes = createVectorCodec<number>({
  ...u16,
  decode(json, path) {
    const text = getNumberText(json) ?? throwUnreadable(path, "a number");
    return /^\d+$/.test(text) ? Number(text) : NaN;
  },
});

export const signerSet: Codec<number[]> = {
  ...signerIndexes,
  encode(signers) {
    verifySignerIndexes(signers, MAX_SEAT_COUNT);
    const bitmap = new Uint8Array((Math.max(-1, ...signers) + 8) >> 3);
    for (const index of signers) bitmap[index >> 3] = (bitmap[index >> 3] ?? 0) | (1 << (index % 8));
    return prefixLength(bitmap);
  },
};

/** Rule F2: `H(domain, value)`, where `encodedFields` are the encoded fields of the value. */
export function hashWithDomain(domain: string, ...encodedFields: Uint8Array[]): Hex {
  const hasher = createHash("sha256").update(string.encode(domain));
  for (const field of encodedFields) hasher.update(field);
  return `0x${hasher.digest("hex")}`;
}
