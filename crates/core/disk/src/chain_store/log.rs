//! The log: one record per batch, in consecutively numbered files.
//!
//! A record is a checksum (8 bytes), the payload's length (4 bytes) and the payload. Each checksum is
//! seeded with the previous one, also across files, so only a prefix of the batches can verify. For
//! each write the payload has the table's id, the row, and the value to which the row points, if any.
//!
//! A sync is followed by a sync record, which states the position that is durable. It verifies
//! without the preceding records, so it shows that an invalid one before that position is damage,
//! and not the torn end that a power loss leaves.

use std::{
    fs::File,
    io::{self, BufReader, Read},
    iter, mem,
    os::unix::fs::FileExt,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{Batch, StoreResult, Write};
use rustix::fs::OFlags;
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    files::{Directory, Extent, FileId},
    memtable::Memtable,
    row::{
        self, KeyHasher, MAX_INLINE_VALUE_BYTES, Row, TableId, Value, ValuePointer, append_encoding,
    },
};

const CHECKSUM_BYTES: usize = 8;
const HEADER_BYTES: usize = CHECKSUM_BYTES + 4;
/// Starts the payload of a sync record. Its first byte is no table's id.
const SYNC_RECORD_TAG: &[u8] = b"\xffsync";
/// The tag, a `LogPosition` and a hash of both.
const SYNC_PAYLOAD_BYTES: usize = SYNC_RECORD_TAG.len() + 24 + 8;

/// The end of a record, or the start of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LogPosition {
    pub file_number: u64,
    pub offset: u64,
    /// The checksum of the preceding record.
    pub checksum: u64,
}

impl LogPosition {
    pub fn get_file_id(self) -> FileId {
        FileId::Log(self.file_number)
    }

    pub fn get_next_file_start(self) -> Self {
        Self { file_number: self.file_number + 1, offset: 0, ..self }
    }

    pub fn is_before(self, other: Self) -> bool {
        (self.file_number, self.offset) < (other.file_number, other.offset)
    }

    /// Returns the position after `record`, which starts at `self`.
    fn skip_record(self, record: &[u8]) -> Self {
        let checksum = xxh3_64_with_seed(&record[CHECKSUM_BYTES..], self.checksum);
        Self { offset: self.offset + record.len() as u64, checksum, ..self }
    }
}

/// The seed of `hasher` is secret, so no stored value passes for a sync record.
fn decode_sync_payload(payload: &[u8], hasher: KeyHasher) -> Option<LogPosition> {
    let (content, hash) = payload.split_last_chunk()?;
    let position = content.strip_prefix(SYNC_RECORD_TAG)?;
    borsh::from_slice(position).ok().filter(|_| hasher.hash_key(content).to_le_bytes() == *hash)
}

fn decode_rows(record: &[u8]) -> impl Iterator<Item = (TableId, Row<'_>)> {
    let mut payload = &record[HEADER_BYTES..];
    iter::from_fn(move || {
        let table = *payload.split_off_first().filter(|id| **id != SYNC_RECORD_TAG[0])?;
        let row = Row::decode(payload);
        payload = &payload[row.count_encoded_bytes() + row.count_external_bytes() as usize..];
        Some((table, row))
    })
}

/// One file of the log, open for appending.
#[derive(Clone)]
pub(super) struct LogFile {
    file: Arc<File>,
    pub end: LogPosition,
    /// Whether the next sync has work to do. A sync record alone causes none.
    pub needs_sync: bool,
}

impl LogFile {
    pub fn create(directory: &Directory, start: LogPosition) -> StoreResult<Self> {
        let file = Arc::new(directory.create_file(start.get_file_id())?);
        Ok(Self { file, end: start, needs_sync: false })
    }

    /// Opens the file at `start`, and inserts its records into `memtable` up to the first invalid one.
    pub fn replay(
        directory: &Directory,
        start: LogPosition,
        synced_end: LogPosition,
        memtable: &Memtable,
    ) -> StoreResult<Self> {
        let file = directory.open_file(start.get_file_id(), OFlags::RDWR)?;
        directory.access_file(start.get_file_id(), |_| {
            let file_bytes = file.metadata()?.len();
            let (mut reader, mut end) = (BufReader::new(&file), start);
            while let Some(record) = read_record(&mut reader, file_bytes - end.offset)? {
                let next = end.skip_record(&record);
                if record[..CHECKSUM_BYTES] != next.checksum.to_le_bytes() {
                    break;
                }
                // After a failed sync, Linux keeps pages readable that no later sync writes.
                if synced_end.is_before(next) {
                    file.write_all_at(&record, end.offset)?;
                }
                memtable.insert_rows(decode_rows(&record));
                end = next;
            }
            io::Result::Ok(Self { file: Arc::new(file), end, needs_sync: false })
        })
    }

    fn count_invalid_bytes(&self, directory: &Directory) -> StoreResult<u64> {
        Ok(directory.read_file_size(self.end.get_file_id())? - self.end.offset)
    }

    /// Returns the positions that the sync records after the last valid record state.
    pub fn find_later_syncs(
        &self,
        directory: &Directory,
        hasher: KeyHasher,
    ) -> StoreResult<Vec<LogPosition>> {
        let mut bytes = vec![0; self.count_invalid_bytes(directory)? as usize];
        self.convert_result(directory, self.file.read_exact_at(&mut bytes, self.end.offset))?;
        let payloads = bytes.windows(SYNC_PAYLOAD_BYTES);
        Ok(payloads.filter_map(|payload| decode_sync_payload(payload, hasher)).collect())
    }

    /// Discards the bytes after the last valid record.
    pub fn truncate_file(&self, directory: &Directory) -> StoreResult<()> {
        if let byte_count @ 1.. = self.count_invalid_bytes(directory)? {
            let (file, offset) = (self.end.get_file_id(), self.end.offset);
            warn!(%file, offset, byte_count, "discarding the incomplete end of the store's log");
        }
        self.convert_result(directory, self.file.set_len(self.end.offset))
    }

    /// Returns a handle with which to sync the file, and clears `needs_sync`, if that is set.
    pub fn take_unsynced_file(&mut self) -> Option<Self> {
        mem::take(&mut self.needs_sync).then(|| self.clone())
    }

    pub fn sync_file(&self, directory: &Directory) -> StoreResult<()> {
        self.convert_result(directory, self.file.sync_data())
    }

    /// Appends `batch` to the file and to `memtable`. `table_ids` is indexed by `Table`.
    pub fn append_batch(
        &mut self,
        directory: &Directory,
        batch: &Batch,
        table_ids: &[TableId],
        memtable: &Memtable,
    ) -> StoreResult<()> {
        let mut record = self.encode_record(batch, table_ids);
        self.append_record(directory, &mut record)?;
        self.needs_sync = true;
        memtable.insert_rows(decode_rows(&record));
        Ok(())
    }

    /// Records that the log is durable up to `synced_end`.
    pub fn append_sync_record(
        &mut self,
        directory: &Directory,
        synced_end: LogPosition,
        hasher: KeyHasher,
    ) -> StoreResult<()> {
        let mut record = [&[0; HEADER_BYTES], SYNC_RECORD_TAG].concat();
        append_encoding(&mut record, &synced_end);
        record.extend(hasher.hash_key(&record[HEADER_BYTES..]).to_le_bytes());
        self.append_record(directory, &mut record)
    }

    /// Fills in the header of `record`, and writes it.
    fn append_record(&mut self, directory: &Directory, record: &mut [u8]) -> StoreResult<()> {
        let length = u32::try_from(record.len() - HEADER_BYTES).expect("a batch is below 4 GiB");
        record[CHECKSUM_BYTES..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        let next = self.end.skip_record(record);
        record[..CHECKSUM_BYTES].copy_from_slice(&next.checksum.to_le_bytes());
        self.convert_result(directory, self.file.write_all_at(record, self.end.offset))?;
        self.end = next;
        Ok(())
    }

    /// Returns the record of `batch` with a zero header.
    fn encode_record(&self, batch: &Batch, table_ids: &[TableId]) -> Vec<u8> {
        let measure_pointer_row =
            |key: &[u8]| row::HEADER_BYTES + key.len() + ValuePointer::ENCODED_BYTES;
        let measure_write = |write: &Write| {
            1 + measure_pointer_row(&write.key) + write.value.as_deref().map_or(0, <[u8]>::len)
        };
        let mut record = Vec::with_capacity(
            HEADER_BYTES + batch.writes.iter().map(measure_write).sum::<usize>(),
        );
        record.resize(HEADER_BYTES, 0);
        for Write { table, key, value } in &batch.writes {
            record.push(table_ids[*table as usize]);
            match value.as_deref() {
                Some(bytes) if bytes.len() > MAX_INLINE_VALUE_BYTES => {
                    let offset = self.end.offset + (record.len() + measure_pointer_row(key)) as u64;
                    let pointer = ValuePointer {
                        file: self.end.get_file_id(),
                        extent: Extent::new(offset, bytes),
                    };
                    Row { key, value: Value::Pointer(pointer) }.encode(&mut record);
                    record.extend_from_slice(bytes);
                }
                value => Row { key, value: value.map_or(Value::Tombstone, Value::Inline) }
                    .encode(&mut record),
            }
        }
        record
    }

    fn convert_result(&self, directory: &Directory, result: io::Result<()>) -> StoreResult<()> {
        result.map_err(|error| directory.convert_error(self.end.get_file_id(), error))
    }
}

/// Returns `None` if the `remaining_bytes` of the file hold no complete record.
fn read_record(reader: &mut impl Read, remaining_bytes: u64) -> io::Result<Option<Vec<u8>>> {
    let Some(max_length) = remaining_bytes.checked_sub(HEADER_BYTES as u64) else {
        return Ok(None);
    };
    let mut record = vec![0; HEADER_BYTES];
    reader.read_exact(&mut record)?;
    let length = u32::try_from_slice(&record[CHECKSUM_BYTES..])?;
    if u64::from(length) > max_length {
        return Ok(None);
    }
    record.resize(HEADER_BYTES + length as usize, 0);
    reader.read_exact(&mut record[HEADER_BYTES..])?;
    Ok(Some(record))
}
