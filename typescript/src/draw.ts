/** Repeats the draw of a committee record from its stake table. */
import { hashWithDomain, type Hex, toBytes, u32, u64 } from "./codec.js";
import { assertEqual, assertValid } from "./errors.js";
import { type CommitteeRecord, hashStakeTable, type StakeTable } from "./formats.js";

const MAX_U128 = (1n << 128n) - 1n;

const sumStake = (table: StakeTable): bigint => table.entries.reduce((sum, entry) => sum + entry.amount, 0n);

/** Rule C2. Returns the holder of each seat of term 0. */
function apportionSeats(table: StakeTable, seatCount: number, cohortSize: number): Hex[] {
  const totalStake = sumStake(table);
  const shares = table.entries.map(({ public_key, amount }) => {
    const product = amount * BigInt(seatCount);
    return { public_key, seats: Number(product / totalStake), remainder: product % totalStake };
  });
  const remainingSeatCount = shares.reduce((count, share) => count - share.seats, seatCount);
  // The sort is stable, so equal remainders stay in ascending order of key.
  for (const share of shares.toSorted((a, b) => Number(b.remainder - a.remainder)).slice(0, remainingSeatCount))
    share.seats++;
  const cohortCount = seatCount / cohortSize;
  assertValid(Number.isInteger(cohortCount), `cohort_size ${cohortSize} does not divide the ${seatCount} seats`);
  const holders: Hex[] = [];
  shares
    .flatMap((share) => Array<Hex>(share.seats).fill(share.public_key))
    .forEach((key, index) => (holders[(index % cohortCount) * cohortSize + Math.floor(index / cohortCount)] = key));
  return holders;
}

/** Rule C5. Returns ticket `index`, which is below `totalStake`. */
function drawTicket(seed: Hex, term: bigint, index: number, totalStake: bigint): bigint {
  for (let attempt = 0; ; attempt++) {
    const digest = hashWithDomain("pawl/seat", toBytes(seed), u64.encode(term), u32.encode(index), u32.encode(attempt));
    const sample = BigInt(digest) >> 128n;
    if (sample < MAX_U128 - (MAX_U128 % totalStake)) return sample % totalStake;
  }
}

/** Returns the key of the first of `entries` at which the running sum of amounts exceeds `offset`. */
function findHolder(entries: StakeTable["entries"], offset: bigint): Hex {
  let runningSum = 0n;
  const entry = entries.find(({ amount }) => (runningSum += amount) > offset);
  if (!entry) throw new RangeError(`offset ${offset} is not below the total stake ${runningSum}`);
  return entry.public_key;
}

/** Rule C18. Returns `amount` with all but its three highest significant bits cleared. */
export function getSizeClass(amount: bigint): bigint {
  const clearedBitCount = BigInt(Math.max(amount.toString(2).length - 3, 0));
  return (amount >> clearedBitCount) << clearedBitCount;
}

/** Rules C5 and C18. Returns the holder of each seat of `term`, by systematic sampling. `table` must have stake. */
export function drawCommittee(table: StakeTable, seed: Hex, term: bigint, seatCount: number, version: number): Hex[] {
  const totalStake = sumStake(table);
  const hashOrder = (domain: string, value: Uint8Array) =>
    BigInt(hashWithDomain(domain, toBytes(seed), u64.encode(term), value));
  const entries = table.entries
    .map((entry) => ({
      ...entry,
      classOrder: version >= 3 ? hashOrder("pawl/class", u64.encode(getSizeClass(entry.amount))) : 0n,
      keyOrder: hashOrder("pawl/order", toBytes(entry.public_key)),
    }))
    .sort((a, b) => Number(a.classOrder - b.classOrder || a.keyOrder - b.keyOrder));
  const ticket = drawTicket(seed, term, 0, totalStake);
  return Array.from({ length: seatCount }, (_, seat) =>
    findHolder(entries, (ticket + BigInt(seat) * totalStake) / BigInt(seatCount)),
  );
}

/** Rule C6. Returns the holder of each seat of the cohort that is drawn for `term`. `table` must have stake. */
export function drawCohort(table: StakeTable, seed: Hex, term: bigint, cohortSize: number): Hex[] {
  const totalStake = sumStake(table);
  return Array.from({ length: cohortSize }, (_, seat) =>
    findHolder(table.entries, drawTicket(seed, term, seat, totalStake)),
  );
}

/** Returns the holders of the drawn seats of `record`, which are its last ones. */
function repeatDraw({ version, term, seed, cohort_size, seat_holders }: CommitteeRecord, table: StakeTable): Hex[] {
  if (cohort_size === 0) return drawCommittee(table, seed, term, seat_holders.length, version);
  return term === 0n
    ? apportionSeats(table, seat_holders.length, cohort_size)
    : drawCohort(table, seed, term, cohort_size);
}

/** Rule F17. Throws an `InvalidError` unless the drawn seats of `record` follow from `table`. */
export function verifyDraw(record: CommitteeRecord, table: StakeTable): void {
  const { term, seat_holders, members } = record;
  assertEqual("the hash of the stake table", hashStakeTable(table), record.stake_table_hash);
  if (sumStake(table) === 0n) return;
  const expectedKeys = repeatDraw(record, table);
  const firstSeat = seat_holders.length - expectedKeys.length;
  seat_holders.slice(firstSeat).forEach((holder, index) => {
    assertValid(
      members[holder]?.public_key === expectedKeys[index],
      `seat ${firstSeat + index} of term ${term} does not follow from the draw`,
    );
  });
}
